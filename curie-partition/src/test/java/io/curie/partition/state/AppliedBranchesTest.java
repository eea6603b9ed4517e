package io.curie.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class AppliedBranchesTest {
  private static final int ACTOR = 2;

  @ParameterizedTest
  @EnumSource
  void contextFromBeforeATrimmedHistoryIsRefusedExceptInOldLogs(Mutation.Rules rules) {
    CrdtRecord page =
        createRecord(BranchHistory.EMPTY.append(new BranchHistory.Branch(100, 7)), 100);
    var branches = new AppliedBranches(0, 1, _ -> page);
    ReadContext context =
        createRecord(Mutation.of(Update.builder().set("name", "A").build()), 5)
            .getContext(VersionVector.EMPTY.with(ACTOR, 5), null);
    var delete = new Mutation.Delete(Requirement.NONE, Mutation.Protection.NONE, rules);

    assertThat(branches.hasDivergedFrom(context.withBranches(_ -> 3), delete))
        .isEqualTo(rules != Mutation.Rules.VERSION_2);
    assertThat(branches.hasDivergedFrom(context.withBranches(branches::findBranchId), delete))
        .isFalse();
  }

  private static CrdtRecord createRecord(Mutation mutation, long sequence) {
    return CrdtRecord.EMPTY.apply(
        CrdtRecord.EMPTY.evaluate(mutation, null, new Dot(ACTOR, sequence), 0));
  }
}
