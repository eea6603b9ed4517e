package io.curie.protocol;

/** Runs the {@link Request.Write} {@code request}, whose history entries name an attribution. */
@Encoded.Tag(120)
public record AttributedWrite(Attribution attribution, Request request) implements Request {
  public AttributedWrite {
    if (!(request instanceof Request.Write)) {
      throw CurieException.invalidRequest("only a write can name a user or a job");
    }
  }

  /** Returns the attribution of {@code request}, which may be within an {@link Request.After}. */
  public static Attribution getAttribution(Request request) {
    Request inner = request instanceof Request.After after ? after.request() : request;
    if (inner instanceof RevertJob revert) {
      return new Attribution(revert.user(), revert.job());
    }
    return inner instanceof AttributedWrite write ? write.attribution : Attribution.NONE;
  }

  @Override
  public Request unwrap() {
    return request;
  }

  void encodeFields(ByteWriter writer) {
    AttributionCodec.encode(attribution, writer);
    request.encode(writer);
  }

  static AttributedWrite decodeFields(ByteReader reader) {
    Attribution attribution = AttributionCodec.decode(reader);
    RequestLayouts.checkNoWrapperFollows(reader, "an attributed write");
    return new AttributedWrite(attribution, Request.decode(reader));
  }
}
