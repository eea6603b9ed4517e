package io.curie.codegen;

/**
 * The two Java expressions that encode and decode a type.
 *
 * @param writeTemplate writes {@code $value} to {@code $writer}
 * @param readTemplate reads from {@code $reader}
 */
record Format(String writeTemplate, String readTemplate) {
  /** Uses {@code ByteWriter.writeSUFFIX} and {@code ByteReader.readSUFFIX}. */
  static Format ofPrimitive(String suffix) {
    return new Format("$writer.write" + suffix + "($value)", "$reader.read" + suffix + "()");
  }

  static Format ofCodec(String name) {
    return new Format(name + ".encode($value, $writer)", name + ".decode($reader)");
  }

  String getWrite(String value, String writer) {
    return writeTemplate.replace("$value", value).replace("$writer", writer);
  }

  String getRead(String reader) {
    return readTemplate.replace("$reader", reader);
  }

  /** Returns a lambda. Its parameters differ from those of the shorter lambdas inside it. */
  String getEncoder() {
    int id = writeTemplate.length();
    return "(item%d, out%d) -> %s".formatted(id, id, getWrite("item" + id, "out" + id));
  }

  String getDecoder() {
    int id = readTemplate.length();
    return "in%d -> %s".formatted(id, getRead("in" + id));
  }
}
