package io.curie.codegen;

/**
 * The two Java expressions that encode and decode a type.
 *
 * @param writeTemplate writes {@code $value} to {@code writer}
 * @param read reads from {@code reader}
 */
record Format(String writeTemplate, String read) {
  /** Uses {@code ByteWriter.writeSUFFIX} and {@code ByteReader.readSUFFIX}. */
  static Format ofPrimitive(String suffix) {
    return new Format("writer.write" + suffix + "($value)", "reader.read" + suffix + "()");
  }

  static Format ofCodec(String name) {
    return new Format(name + ".encode($value, writer)", name + ".decode(reader)");
  }

  String getWrite(String value) {
    return writeTemplate.replace("$value", value);
  }
}
