package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class DecoderFuzzTest {
  private static final RecordKey KEY = RecordKey.of("cases", "case-17");

  private final ContextAuthenticator authenticator = new ContextAuthenticator(new byte[] {1, 2, 3});

  @Test
  void corruptInputFailsOnlyWithDeclaredExceptions() {
    Seeds.runEach(
        60,
        seed -> {
          var history = new RandomHistory(seed);
          for (int step = 0; step < 40; step++) {
            history.runStep(history.chooseReplica());
          }
          Replica replica = history.chooseReplica();
          CrdtRecord record = replica.record;
          Random random = history.random;
          fuzz(
              random,
              record.toBytes(),
              bytes -> CrdtRecord.fromBytes(bytes).getContext(VersionVector.EMPTY, null));
          fuzz(
              random,
              record.diff(history.chooseReplica().sequences).toBytes(),
              RecordDiff::fromBytes);
          fuzz(
              random,
              encode(record.getContext(record.getFrontier(), null)::encode),
              bytes -> ReadContext.decode(new ByteReader(bytes)));
          Mutation mutation = history.mutations.createMutation();
          fuzz(
              random,
              encode(writer -> MutationCodec.encode(mutation, writer)),
              bytes -> MutationCodec.decode(new ByteReader(bytes)));
          fuzz(random, new Replica(0).write(mutation, null).toBytes(), Delta::fromBytes);
          fuzz(random, replica.write(Mutation.DELETE, null).toBytes(), Delta::fromBytes);
        });
  }

  @Test
  void truncatedDeltaOrDiffIsRejected() {
    var cases = new CaseRecords(1);
    var replica = new Replica(0);
    byte[] delta = replica.update(cases.createCase()).toBytes();
    VersionVector sequences = replica.sequences;
    replica.update(cases.createEdit());
    assertPrefixesAreRejected(delta, Delta::fromBytes);
    assertPrefixesAreRejected(replica.record.diff(sequences).toBytes(), RecordDiff::fromBytes);
  }

  @Test
  void contextTokenIsValidOnlyUnchangedAndForItsKeyAndSecret() {
    ReadContext context = new CaseRecords(1).replicas.getFirst().getContext();
    byte[] token = authenticator.sign(KEY, context);
    assertThat(encode(authenticator.verify(KEY, token)::encode)).isEqualTo(encode(context::encode));
    assertRejected(authenticator, RecordKey.of("cases", "case-18"), token);
    assertRejected(authenticator, RecordKey.of("other", "case-17"), token);
    assertRejected(new ContextAuthenticator(new byte[] {4}), KEY, token);
    for (int index = 0; index < token.length; index++) {
      byte[] changed = token.clone();
      changed[index] ^= 1;
      assertRejected(authenticator, KEY, changed);
      assertRejected(authenticator, KEY, Arrays.copyOf(token, index));
    }
  }

  private static void assertRejected(ContextAuthenticator verifier, RecordKey key, byte[] token) {
    assertThatThrownBy(() -> verifier.verify(key, token)).isInstanceOf(CurieException.class);
  }

  private static void assertPrefixesAreRejected(byte[] valid, Consumer<byte[]> decoder) {
    for (int length = 0; length < valid.length; length++) {
      byte[] prefix = Arrays.copyOf(valid, length);
      assertThatThrownBy(() -> decoder.accept(prefix)).isInstanceOf(MalformedDataException.class);
    }
  }

  private static byte[] encode(Consumer<ByteWriter> encoder) {
    var writer = new ByteWriter();
    encoder.accept(writer);
    return writer.toByteArray();
  }

  private static void fuzz(Random random, byte[] valid, Consumer<byte[]> decoder) {
    for (int attempt = 0; attempt < 300 && valid.length > 0; attempt++) {
      byte[] bytes =
          Arrays.copyOf(valid, attempt % 4 == 0 ? 1 + random.nextInt(valid.length) : valid.length);
      for (int count = random.nextInt(4); count >= 0; count--) {
        bytes[random.nextInt(bytes.length)] =
            (byte) (random.nextBoolean() ? random.nextInt(8) : random.nextInt());
      }
      Throwable failure = catchThrowable(() -> decoder.accept(bytes));
      if (failure != null) {
        assertThat(failure).isInstanceOfAny(MalformedDataException.class, CurieException.class);
      }
    }
  }
}
