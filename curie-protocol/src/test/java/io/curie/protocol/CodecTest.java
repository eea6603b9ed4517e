package io.curie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class CodecTest {
  private static final long SEED = 20_270_107;

  private record Encoding(String name, byte[] bytes, Function<ByteReader, ?> decoder) {
    @Override
    public String toString() {
      return name;
    }
  }

  static List<Encoding> createEncodings() {
    List<Encoding> encodings = new ArrayList<>();
    for (Request request : Samples.createRequests()) {
      encodings.add(
          new Encoding(request.getClass().getName(), encode(request::encode), Request::decode));
    }
    for (Response response : Samples.createResponses()) {
      encodings.add(
          new Encoding(response.getClass().getName(), encode(response::encode), Response::decode));
    }
    encodings.add(
        new Encoding("body", Samples.createBody(), reader -> RecordBody.fromBytes(reader.array())));
    byte[] hello = encode(new Hello("token", 3)::encode);
    encodings.add(new Encoding("hello", Arrays.copyOfRange(hello, 8, hello.length), Hello::decode));
    return encodings;
  }

  @Test
  void roundTripsEveryRequestType() {
    assertRoundTrips(Request.class, Samples.createRequests(), Request::encode, Request::decode);
  }

  @Test
  void roundTripsEveryResponseType() {
    assertRoundTrips(Response.class, Samples.createResponses(), Response::encode, Response::decode);
  }

  @ParameterizedTest
  @MethodSource("createEncodings")
  void rejectsEveryTruncation(Encoding encoding) {
    for (int length = 0; length < encoding.bytes().length; length++) {
      var reader = new ByteReader(Arrays.copyOf(encoding.bytes(), length));
      assertThatThrownBy(() -> encoding.decoder().apply(reader))
          .isInstanceOfAny(MalformedDataException.class, CurieException.class);
    }
  }

  @ParameterizedTest
  @MethodSource("createEncodings")
  void throwsOnlyDeclaredExceptionsForMutatedInput(Encoding encoding) {
    var random = new Random(SEED);
    for (int iteration = 0; iteration < 3000; iteration++) {
      byte[] bytes = Arrays.copyOf(encoding.bytes(), encoding.bytes().length + random.nextInt(8));
      for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
        bytes[random.nextInt(bytes.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 24 : 256);
      }
      Throwable thrown = catchThrowable(() -> encoding.decoder().apply(new ByteReader(bytes)));
      if (thrown != null) {
        assertThat(thrown)
            .as("seed=%d bytes=%s", SEED, HexFormat.of().formatHex(bytes))
            .isInstanceOfAny(MalformedDataException.class, CurieException.class);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"nested after, '', 1500", "nested bulk, '', 04017401", "nested array, 140161, 06"})
  void rejectsDeepRecursionWithoutStackOverflow(String name, String prefix, String repeated) {
    byte[] bytes = HexFormat.of().parseHex(prefix + repeated.repeat(100_000));
    assertThatThrownBy(() -> Frames.readRequest(new ByteReader(bytes), Limits.MAX_TOKEN_COUNT))
        .as(name)
        .isInstanceOf(CurieException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "invalid UTF-8 in a key, 05017401ff00",
    "trailing byte, 05017401610000",
    "duplicate member, 1401610702610102610100"
  })
  void rejectsInvalidRequests(String name, String hex) {
    assertThatThrownBy(
            () ->
                Frames.readRequest(
                    new ByteReader(HexFormat.of().parseHex(hex)), Limits.MAX_TOKEN_COUNT))
        .as(name)
        .isInstanceOfSatisfying(
            CurieException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST));
  }

  @Test
  void keepsWireFormatStable() {
    var writer = new ByteWriter();
    new Hello("s", 2).encode(writer);
    Frames.writeRequest(1, new Request.Get("t", "a", null), writer);
    assertThat(HexFormat.of().formatHex(writer.toByteArray()))
        .isEqualTo("89435552" + "0000000401017302" + "0000000e0000000000000001050174016100");
  }

  @Test
  void rejectsAnotherProtocolVersion() {
    assertThatThrownBy(() -> Hello.decode(new ByteReader(new byte[] {2, 0, 0})))
        .hasMessageContaining("protocol version is 2");
  }

  @Test
  void rejectsRequestWithTooManyValues() {
    Update update =
        Update.builder().set("a", Collections.nCopies(Limits.MAX_TOKEN_COUNT + 1, true)).build();
    var writer = new ByteWriter();
    new Request.UpdateRecord("cases", "k", update, null).encode(writer);

    assertThatThrownBy(
            () -> Frames.readRequest(new ByteReader(writer.toByteArray()), Limits.MAX_TOKEN_COUNT))
        .isInstanceOf(CurieException.class)
        .hasMessageContaining("values and list items");
  }

  @Test
  void appendsNothingForOversizedRequest() {
    var writer = new ByteWriter().writeByte(1);
    var request = new Request.Admin("status", Value.of("x".repeat(Limits.MAX_BODY_BYTES)));
    assertThatThrownBy(() -> Frames.writeRequest(1, request, writer))
        .hasMessageContaining("maximum");
    assertThat(writer.size()).isOne();
  }

  @Test
  void decodesStreamedRecordBody() {
    assertThat(RecordBody.fromBytes(Samples.createBody()))
        .isEqualTo(
            new RecordBody(
                (Value.ObjectValue)
                    Value.from(Map.of("status", "closed", "lab", Map.of("tags", List.of(1)))),
                Map.of(
                    FieldPath.of("status"),
                    List.of(
                        new RecordBody.Candidate(Value.of("closed"), "site3", 30),
                        new RecordBody.Candidate(Value.of("open"), "site0", 20))),
                true));
  }

  @Test
  void computesDigestFromContentOnly() {
    Update update = Update.builder().set("a", 1).set("b", 2).build();
    byte[] digest =
        new Request.UpdateRecord("t", "k", update, IdempotencyKey.of("first")).computeDigest();
    Update reordered = Update.builder().set("b", 2).set("a", 1).build();
    assertThat(
            new Request.UpdateRecord("t", "k", reordered, IdempotencyKey.of("second"))
                .computeDigest())
        .hasSize(16)
        .isEqualTo(digest);
    assertThat(
            new Request.UpdateRecord("t", "other", update, IdempotencyKey.of("first"))
                .computeDigest())
        .isNotEqualTo(digest);
    assertThat(
            new Request.UpdateRecord(
                    "t", "k", Update.builder().set("a", 1).build(), IdempotencyKey.of("first"))
                .computeDigest())
        .isNotEqualTo(digest);
  }

  private static <T> void assertRoundTrips(
      Class<T> type,
      List<T> samples,
      BiConsumer<T, ByteWriter> encoder,
      Function<ByteReader, T> decoder) {
    assertThat(samples).<Class<?>>map(Object::getClass).containsAll(listLeafTypes(type).toList());
    for (T sample : samples) {
      var reader = new ByteReader(encode(writer -> encoder.accept(sample, writer)));
      assertThat(decoder.apply(reader))
          .hasSameClassAs(sample)
          .usingRecursiveComparison()
          .isEqualTo(sample);
      assertThat(reader.remaining()).isZero();
    }
  }

  private static Stream<Class<?>> listLeafTypes(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(CodecTest::listLeafTypes)
        : Stream.of(type);
  }

  private static byte[] encode(Consumer<ByteWriter> encoder) {
    var writer = new ByteWriter();
    encoder.accept(writer);
    return writer.toByteArray();
  }
}
