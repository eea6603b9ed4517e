package io.curie.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Author;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.Restriction;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BatchWriteCodecTest {
  private static final WriteId ID = new WriteId(new WriteId.Group(1, 1, 0), 0, 0);
  private static final Restriction POSTCODES =
      new Restriction(
          List.of(
              new Restriction.Limit(
                  FieldPath.of("postcode"),
                  IntStream.range(10_000, 12_000)
                      .mapToObj(code -> Value.from("" + code))
                      .toList())),
          List.of(FieldPath.of("name")));
  private static final BatchIntent INTENT =
      new BatchIntent(
          ID,
          0,
          0,
          1,
          IntStream.range(0, 100).mapToObj(BatchWriteCodecTest::createPart).toList(),
          null);

  @Test
  void intentHasItsRestrictionOnce() {
    byte[] bytes = BatchIntentCodec.encode(INTENT, new ByteWriter()).toByteArray();

    assertThat(bytes.length).isLessThan(20_000);
    assertThat(BatchIntentCodec.decode(new ByteReader(bytes))).isEqualTo(INTENT);
  }

  @Test
  void partsOfFormatVersion4RepeatTheirRestriction() {
    var writer = new ByteWriter();
    writer.writeList(
        INTENT.parts(),
        (part, _) -> WriteCommandCodec.encode(part.write(), writer.writeVarInt(part.index())));

    assertThat(BatchWriteCodec.Parts.decode(new ByteReader(writer.toByteArray())))
        .isEqualTo(INTENT.parts());
  }

  @Test
  void decodedWritesShareTheValuesOfTheirRestriction() {
    byte[] bytes = new Command.Write(createPart(1).write(), 0).toBytes();

    assertThat(decodeLimit(bytes)).isSameAs(decodeLimit(bytes));
  }

  private static Restriction.Limit decodeLimit(byte[] command) {
    Mutation mutation = ((Command.Write) Command.fromBytes(command)).write().mutation();
    return ((Mutation.Restricted) mutation).restriction().limits().getFirst();
  }

  private static BatchIntent.Part createPart(int index) {
    Mutation mutation = new Mutation.Restricted(POSTCODES, Mutation.DELETE);
    if (index % 2 == 0) {
      mutation = new Mutation.Recorded(new Author("token", null, null), 30, mutation);
    }
    return new BatchIntent.Part(
        index, new WriteCommand(RecordKey.of("cases", "case-" + index), mutation, null, ID));
  }
}
