package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.LAB;
import static io.curie.crdt.EventTimeTest.assertReadsAgree;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.DiscardedBlankTest.Type;
import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Messages that follow the merge of a timed null with an earlier value of another site. */
final class MergedRetractionTest {
  private final Replica east = new Replica(0);
  private final Replica west = new Replica(1);

  @ParameterizedTest
  @EnumSource
  void editThatReplacesNoValueNeedsNoContext(Type type) {
    send(east, 1, type.createEdit(1));
    send(west, 3, builder().set("lab", null));
    Replica.converge(east, west);
    var hiddenTokens = LiveValuesModel.listTokens(east);

    assertThat(send(east, 2, type.createEdit(2), Protection.VALUES))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(LiveValuesModel.listTokens(east)).isEqualTo(hiddenTokens);
    assertThat(send(east, 3, type.createEdit(3), Protection.VALUES)).isNull();
    assertThat(east.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(3)));
    assertThat(send(west, 4, type.createEdit(4), Protection.VALUES)).isNull();
    assertThat(send(east, 5, type.createEdit(5), Protection.VALUES)).isNull();
    Replica.converge(east, west);

    assertThat(east.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(3, 4, 5)));
    assertThat(east.read().conflicts()).containsKey(LAB);
    assertReadsAgree(east, LAB);
  }

  @Test
  void replacementOfAHiddenMemberNeedsAContext() {
    send(east, 1, builder().set("lab.result", "positive"));
    send(west, 2, builder().set("lab", null));
    Replica.converge(east, west);

    assertThat(send(east, 3, builder().set("lab.result", "negative"), Protection.VALUES))
        .isEqualTo(ErrorCode.CONTEXT_REQUIRED);
  }
}
