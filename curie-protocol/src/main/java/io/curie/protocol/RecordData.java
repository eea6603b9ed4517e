package io.curie.protocol;

/**
 * A record in a response. Nodes forward {@code body} without decoding it.
 *
 * @param body an encoded {@link RecordBody}
 * @param context opaque; limits a later write of this record to replacing what this read saw. It is
 *     empty if the read omitted it.
 * @param version opaque; makes another site wait for what this read saw
 */
@Encoded
public record RecordData(String key, byte[] body, byte[] context, byte[] version) {
  /** Decodes the body anew on each call. */
  public RecordBody decodeBody() {
    return RecordBody.fromBytes(body);
  }

  /** Decodes the body with the types of its fields. */
  public RecordContent decodeContent() {
    return RecordContent.fromBody(body);
  }
}
