package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Random deletes and keeps in two sites. The model of a reverted record is a twin that never had
 * the job's writes: both must have the same fields and mark, also after further writes.
 */
final class MarkRevertTest {
  private static final String JOB = "job";

  @Test
  void revertedRecordEqualsItsTwinWithoutTheJob() {
    Seeds.runEach(4000, seed -> new Run(new Random(seed * 0x9E3779B97F4A7C15L)).checkRevert());
  }

  @Test
  void keepThatIsConcurrentWithTheJobsDeleteLeavesNoMark() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    east.update(null, builder().set("name", "Ann"));
    east.converge(west);
    east.write(JOB, Mutation.DELETE);
    west.update(null, builder().set("phone", "555-0100").keep(true));
    east.converge(west);

    east.revert(JOB);

    assertThat(east.read().fields().members()).containsOnlyKeys("name", "phone");
    assertThat(east.read().deletedConcurrently()).isFalse();
  }

  private static final class Run {
    private final Random random;
    private final List<HistoryReplica> sites =
        List.of(new HistoryReplica(0), new HistoryReplica(1));
    private final List<ReadContext> reads = new ArrayList<>();
    private final List<String> trace = new ArrayList<>();

    Run(Random random) {
      this.random = random;
    }

    void checkRevert() {
      HistoryReplica site = sites.getFirst();
      runWrites(null);
      Replica twin = site.replica.copy();
      runWrites(JOB);
      if (!site.hasWriteOf(JOB)) {
        return;
      }
      site.revert(JOB);
      for (int count = 0; count < 3; count++) {
        assertThat(describe(site.replica)).as("%s", trace).isEqualTo(describe(twin));
        if (twin.record.isPresent()) {
          Update.Builder update =
              random.nextBoolean() ? builder().unset(drawName()) : builder().set(drawName(), 0);
          Mutation mutation = Mutation.of(update.build(), Protection.TYPES);
          trace.add("then " + update.build().edits());
          site.write(null, mutation);
          twin.write(mutation, null);
        }
      }
    }

    private void runWrites(@Nullable String job) {
      for (int count = random.nextInt(1, 9); count > 0; count--) {
        int index = random.nextInt(sites.size());
        HistoryReplica site = sites.get(index);
        if (random.nextBoolean()) {
          site.converge(sites.get(1 - index));
          trace.add("converge");
        }
        if (site.read() != null) {
          reads.add(site.replica.getContext());
        }
        ReadContext read =
            reads.isEmpty() || random.nextBoolean()
                ? null
                : reads.get(random.nextInt(reads.size()));
        if (read == null || site.replica.sequences.covers(read.getSequences())) {
          tryWrite(index, job, read);
        }
      }
      sites.getFirst().converge(sites.getLast());
    }

    private void tryWrite(int index, @Nullable String job, @Nullable ReadContext read) {
      int choice = random.nextInt(6);
      Update.Builder update =
          switch (choice) {
            case 0 -> builder().keep(true);
            case 1 -> builder().unset(drawName());
            default -> builder().set(drawName(), trace.size());
          };
      HistoryReplica site = sites.get(index);
      site.replica.clockMillis += 1000L * trace.size();
      try {
        site.write(
            job,
            choice >= 4 ? Mutation.DELETE : Mutation.of(update.build(), Protection.TYPES),
            read);
        trace.add(
            "site=%d job=%s choice=%d read=%s -> %s"
                .formatted(
                    index,
                    job,
                    choice,
                    read == null ? null : read.getFrontier(),
                    describe(site.replica)));
      } catch (CurieException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
      }
    }

    private String drawName() {
      return random.nextBoolean() ? "name" : "phone";
    }

    private static List<Object> describe(Replica replica) {
      if (!replica.record.isPresent()) {
        return List.of();
      }
      RecordBody body = replica.read();
      return List.of(body.fields(), body.conflicts().keySet(), body.deletedConcurrently());
    }
  }
}
