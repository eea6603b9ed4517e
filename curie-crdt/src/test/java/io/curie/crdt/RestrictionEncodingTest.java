package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPathCodec;
import io.curie.protocol.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RestrictionEncodingTest {
  private static final Restriction NORTH = createRestriction("north");

  private static Restriction createRestriction(String region) {
    return new Restriction(
        List.of(new Restriction.Limit(FieldPath.of("region"), List.of(Value.from(region)))),
        List.of(FieldPath.of("hiv")));
  }

  private static byte[] encodeRestriction(Restriction restriction) {
    var writer = new ByteWriter();
    restriction.encode(writer);
    return writer.toByteArray();
  }

  @Test
  void restrictionWithoutAlternativesHasTheLayoutOfFormatVersion4() {
    ByteWriter expected =
        new ByteWriter()
            .writeList(NORTH.limits(), RestrictionLimitCodec::encode)
            .writeList(NORTH.hiddenFields(), FieldPathCodec::encode);

    assertThat(encodeRestriction(NORTH)).isEqualTo(expected.toByteArray());
  }

  @Test
  void unionIsDecodedWithItsMembersInOrder() {
    List<Restriction> members = List.of(NORTH, createRestriction("west"), Restriction.NONE);
    byte[] bytes = encodeRestriction(Restriction.createUnion(members));

    assertThat(Restriction.decode(new ByteReader(bytes)).listMembers()).isEqualTo(members);
  }
}
