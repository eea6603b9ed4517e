package io.curie.protocol;

/**
 * A record in a response. Nodes forward {@code body} without decoding it.
 *
 * @param body an encoded {@link RecordBody}
 * @param context opaque; limits a later write of this record to replacing what this read saw
 * @param version opaque; makes another site wait for what this read saw
 */
public record RecordData(String key, byte[] body, byte[] context, byte[] version) {
  /** Decodes the body anew on each call. */
  public RecordBody decodeBody() {
    return RecordBody.fromBytes(body);
  }

  /** Decodes the body with the types of its fields. */
  public RecordContent decodeContent() {
    return RecordContent.fromBody(body);
  }

  public void encode(ByteWriter writer) {
    writer.writeString(key).writeBytes(body).writeBytes(context).writeBytes(version);
  }

  public static RecordData decode(ByteReader reader) {
    return new RecordData(
        reader.readString(), reader.readBytes(), reader.readBytes(), reader.readBytes());
  }
}
