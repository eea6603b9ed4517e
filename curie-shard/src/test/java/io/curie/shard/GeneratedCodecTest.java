package io.curie.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;
import static org.junit.platform.commons.support.ReflectionSupport.invokeMethod;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.testing.DecoderFuzzer;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Finds every generated codec, and tests it with each record that it encodes. */
final class GeneratedCodecTest {
  private static final int SAMPLE_COUNT = 20;

  @TestFactory
  List<DynamicTest> codecsRoundTripAndRejectDamagedInput() throws Exception {
    var records = new RandomRecords();
    List<DynamicTest> tests = new ArrayList<>();
    for (Class<?> codec : records.classes) {
      for (Method method : codec.getName().endsWith("Codec") ? codec.getMethods() : new Method[0]) {
        if (method.getName().equals("encode") && method.getReturnType() == ByteWriter.class) {
          for (Class<?> type : records.listRecordTypes(method.getParameterTypes()[0])) {
            tests.add(dynamicTest(type.getName(), () -> checkCodec(records, type, method)));
          }
        }
      }
    }
    assertThat(tests).hasSizeGreaterThan(150);
    return tests;
  }

  private static void checkCodec(RandomRecords records, Class<?> type, Method encoder)
      throws ReflectiveOperationException {
    Method decoder = encoder.getDeclaringClass().getMethod("decode", ByteReader.class);
    byte[] longest = {};
    for (int seed = 0; seed < SAMPLE_COUNT; seed++) {
      byte[] bytes = encodeValue(encoder, records.createRecord(type, seed));
      var reader = new ByteReader(bytes);
      Object decoded = invokeMethod(decoder, null, reader);
      assertThat(decoded).isInstanceOf(type);
      assertThat(reader.remaining()).isZero();
      assertThat(encodeValue(encoder, decoded)).as("%s, seed=%d", type, seed).isEqualTo(bytes);
      longest = bytes.length > longest.length ? bytes : longest;
    }
    byte[] sample = longest;
    DecoderFuzzer.fuzz(
        writer -> writer.writeRaw(sample), reader -> invokeMethod(decoder, null, reader));
  }

  private static byte[] encodeValue(Method encoder, Object value) {
    return ((ByteWriter) invokeMethod(encoder, null, value, new ByteWriter())).toByteArray();
  }
}
