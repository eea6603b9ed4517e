package io.curie.crdt;

import static io.curie.crdt.HistoryChanges.checkChanges;
import static io.curie.crdt.HistoryChanges.readValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.crdt.RevertModel.Kind;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldChange;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Requirement;
import io.curie.protocol.RevertResult;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Random histories in three sites, with old contexts, racing plans and repeated reverts. */
final class RevertPropertyTest {
  private static final String JOB = "job";
  private static final int SITE_COUNT = 3;

  /** The sites of one seed. A failure prints their {@link #trace}. */
  static final class Cluster {
    final Random random;
    final RandomMutations mutations;
    final List<HistoryReplica> sites = new ArrayList<>();
    final List<List<ReadContext>> contexts = new ArrayList<>();
    final List<String> trace = new ArrayList<>();
    final Map<Integer, Mutation> racingPlans = new HashMap<>();
    final List<RecordContent> contents = new ArrayList<>();

    Cluster(long seed) {
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      mutations = new RandomMutations(random, /* isLarge= */ false);
      for (int site = 0; site < SITE_COUNT; site++) {
        sites.add(new HistoryReplica(site));
        contexts.add(new ArrayList<>());
      }
    }

    /** Returns whether the write has changed the record. */
    boolean tryWrite(int site, String job, Mutation mutation, ReadContext context) {
      HistoryReplica replica = sites.get(site);
      int count = replica.listWrites().size();
      // Of two values with one time, the site of the dot decides, and a revert gives a new dot.
      replica.replica.clockMillis = 1000L * random.nextInt(20) + trace.size();
      try {
        replica.write(job, mutation, context);
      } catch (CurieException e) {
        assertThat(e.getCode())
            .isIn(
                ErrorCode.TYPE_MISMATCH, ErrorCode.PRECONDITION_FAILED, ErrorCode.INVALID_REQUEST);
        return false;
      }
      trace.add(
          "site=%d job=%s context=%s %s -> %s"
              .formatted(
                  site,
                  job,
                  context == null ? null : context.getFrontier(),
                  replica.listEntries(Restriction.NONE).stream()
                      .limit(1)
                      .map(e -> e.operation() + " " + e.changes())
                      .toList(),
                  describe(replica.read())));
      return replica.listWrites().size() > count;
    }

    /** Writes any type, with any context, or else discards or imports. */
    void writeRandomly(int site, String job) {
      HistoryReplica replica = sites.get(site);
      RecordBody body = replica.read();
      List<ReadContext> reads = contexts.get(site);
      if (body != null) {
        reads.add(replica.replica.getContext());
        contents.add(replica.replica.record.toContent());
      }
      if (body != null && !body.conflicts().isEmpty() && random.nextInt(3) == 0) {
        FieldPath path = choose(List.copyOf(new TreeMap<>(body.conflicts()).keySet()));
        List<String> ids = List.of(choose(body.conflicts().get(path)).id());
        Update discard = Update.builder().discard(path, ids).context(new byte[0]).build();
        tryWrite(site, job, Mutation.of(discard), reads.getLast());
      } else if (!contents.isEmpty() && random.nextInt(15) == 0) {
        var row = new RecordImport(RecordImport.Mode.REPLACE, choose(contents), List.of(), null);
        tryWrite(site, job, new Mutation.Import(row, Protection.NONE, null), null);
      } else {
        ReadContext context = reads.isEmpty() || random.nextInt(3) > 0 ? null : choose(reads);
        tryWrite(site, job, mutations.createMutation(), context);
      }
    }

    <T> T choose(List<T> values) {
      return values.get(random.nextInt(values.size()));
    }

    void converge(int first, int second) {
      sites.get(first).converge(sites.get(second));
      trace.add("converge " + first + " " + second);
    }

    void convergeAll() {
      converge(0, 1);
      converge(1, 2);
      converge(0, 1);
    }

    /** Makes a plan, or applies the one that the site has made earlier. */
    void advanceRevert(int site) {
      Mutation plan = racingPlans.remove(site);
      if (plan == null && sites.get(site).hasWriteOf(JOB)) {
        plan = sites.get(site).planRevert(JOB).mutation();
        if (plan != null && random.nextBoolean()) {
          racingPlans.put(site, plan);
          trace.add("plan " + site);
          return;
        }
      }
      if (plan != null) {
        tryWrite(site, JOB, plan, null);
      }
    }

    /** Reverts in one or two sites, and checks that a repetition changes nothing. */
    RevertResult revertFinally() {
      convergeAll();
      if (!sites.getFirst().hasWriteOf(JOB)) {
        return new RevertResult("k", List.of(), false, List.of(), null);
      }
      RevertResult result = sites.getFirst().revert(JOB);
      trace.add("final revert " + result + " -> " + describe(sites.getFirst().read()));
      assertThat(result.failure()).isNull();
      if (random.nextBoolean()) {
        sites.get(1).revert(JOB);
      }
      convergeAll();
      assertThat(sites.getLast().planRevert(JOB).mutation()).as("repetition").isNull();
      return result;
    }
  }

  /** Reports the shortest history that fails. */
  private static void runClusters(int seedCount, Consumer<Cluster> test) {
    List<AssertionError> failures = new ArrayList<>();
    Seeds.runEach(
        seedCount,
        seed -> {
          var cluster = new Cluster(seed);
          try {
            test.accept(cluster);
          } catch (AssertionError | RuntimeException e) {
            failures.add(
                new AssertionError("seed=" + seed + "\n" + String.join("\n", cluster.trace), e));
          }
        });
    if (!failures.isEmpty()) {
      throw new AssertionError(
          failures.size() + " seeds failed",
          Collections.min(failures, Comparator.comparing(error -> error.toString().length())));
    }
  }

  /** Omits what names dots, and the order of a conflict. */
  private static List<Object> describe(RecordBody body) {
    if (body == null) {
      return List.of();
    }
    Map<FieldPath, Set<Value>> conflicts = new TreeMap<>();
    body.conflicts()
        .forEach(
            (path, values) ->
                conflicts.put(
                    path, values.stream().map(Candidate::value).collect(Collectors.toSet())));
    return List.of(body.fields(), conflicts, body.deletedConcurrently());
  }

  @Test
  void restoresAnyFormerRecordAfterAnyJob() {
    runClusters(
        4000,
        cluster -> {
          Random random = cluster.random;
          for (int count = random.nextInt(10); count > 0; count--) {
            cluster.writeRandomly(random.nextInt(SITE_COUNT), null);
            if (random.nextInt(3) == 0) {
              cluster.converge(random.nextInt(SITE_COUNT), random.nextInt(SITE_COUNT));
            }
          }
          cluster.convergeAll();
          List<Object> expected = describe(cluster.sites.getFirst().read());
          for (int count = 1 + random.nextInt(12); count > 0; count--) {
            int site = random.nextInt(SITE_COUNT);
            switch (random.nextInt(5)) {
              case 0 -> cluster.converge(site, random.nextInt(SITE_COUNT));
              case 1 -> cluster.advanceRevert(site);
              default -> cluster.writeRandomly(site, JOB);
            }
          }

          RevertResult result = cluster.revertFinally();

          assertThat(describe(cluster.sites.getLast().read())).isEqualTo(expected);
          assertThat(result.keptFields()).isEmpty();
        });
  }

  @Test
  void isIdempotentAmongAnyForeignWrites() {
    runClusters(
        3000,
        cluster -> {
          Random random = cluster.random;
          for (int count = 2 + random.nextInt(20); count > 0; count--) {
            int site = random.nextInt(SITE_COUNT);
            switch (random.nextInt(7)) {
              case 0, 1 -> cluster.converge(site, random.nextInt(SITE_COUNT));
              case 2 -> cluster.advanceRevert(site);
              default -> cluster.writeRandomly(site, random.nextBoolean() ? JOB : null);
            }
          }
          cluster.revertFinally();
        });
  }

  @Test
  void revertsOfTwoJobsMatchTheModel() {
    runClusters(
        3000, cluster -> new ModelRun(cluster, "form").checkTwoJobs(/* hasResets= */ false));
    runClusters(
        1000, cluster -> new ModelRun(cluster, "counter").checkTwoJobs(/* hasResets= */ true));
    runClusters(1000, cluster -> new ModelRun(cluster, "form").checkTwoJobs(/* hasResets= */ true));
  }

  @Test
  void revertsOfTwoJobsAmidResetsCountNothingTwiceAndNeedNoRepetition() {
    runClusters(1000, cluster -> new ModelRun(cluster, "form").checkTwoJobsAmidResets());
  }

  @Test
  void matchesTheModel() {
    runClusters(9000, cluster -> new ModelRun(cluster).checkRevert(/* isRejoined= */ false));
  }

  @Test
  void matchesTheModelAfterARejoin() {
    runClusters(4500, cluster -> new ModelRun(cluster).checkRevert(/* isRejoined= */ true));
  }

  @Test
  void formsAndIncrementsThatAreConcurrentWithARevertNeedNoRepetition() {
    runClusters(3000, cluster -> new ModelRun(cluster, "form").checkConcurrentEdits());
  }

  @Test
  void resetsThatAreConcurrentWithARevertOfManyIncrementsNeedNoRepetition() {
    runClusters(400, cluster -> new ModelRun(cluster, "form").checkConcurrentResets());
  }

  /**
   * Edits a register, an element, an object or a counter, in the sites and in a {@link
   * RevertModel}.
   */
  static final class ModelRun {
    private static final List<String> JOBS = List.of(JOB, "other");
    private static final List<String> MEMBERS = List.of("x", "y");

    private record Read(ReadContext context, BitSet observed, RecordBody body) {}

    private final Cluster cluster;
    private final Random random;
    final RevertModel model = new RevertModel();
    private final List<BitSet> received = new ArrayList<>();
    private final List<List<Read>> reads = new ArrayList<>();
    private final String slot;

    /** The values of the members of whole objects. */
    private final Set<Long> wholeValues = new HashSet<>();

    private String job = JOB;
    private int valueCount;
    private int valueStep = 1;

    /**
     * Whether one of the last two reverts has rightly listed the counter instead of changing it.
     */
    boolean isLeftUnchanged;

    private final List<String> changingJobs = new ArrayList<>();
    private Set<Long> valuesBeforeReverts = Set.of();

    /** The sum of the increments and differences of all jobs. */
    private long jobIncrements;

    ModelRun(Cluster cluster) {
      this(
          cluster,
          cluster.choose(
              List.of(
                  "register", "set", "object", "counter", "counter", "counter", "form", "form")));
    }

    /** The {@code slot} "form" is a counter that forms edit too. */
    ModelRun(Cluster cluster, String slot) {
      this.cluster = cluster;
      this.slot = slot;
      random = cluster.random;
      for (int site = 0; site < SITE_COUNT; site++) {
        received.add(new BitSet());
        reads.add(new ArrayList<>());
      }
    }

    void checkRevert(boolean isRejoined) {
      cluster.sites.getFirst().update(null, Update.builder().set("name", "Ada"));
      convergeAll();
      runSteps(/* hasForeignResets= */ true);
      if (isRejoined) {
        boolean hasEarlyReverts = random.nextBoolean();
        if (hasEarlyReverts) {
          convergeAll();
        }
        for (int count = random.nextInt(8); count > 0; count--) {
          int site = random.nextInt(SITE_COUNT);
          boolean isJob = random.nextBoolean();
          if (hasEarlyReverts && random.nextInt(3) == 0) {
            cluster.advanceRevert(site);
          } else {
            write(site, isJob, isJob || !hasEarlyReverts);
          }
        }
        rejoinLastSite();
      } else {
        convergeAll();
        // A restored value stays beside a foreign reset that is concurrent with its revert.
        runSteps(/* hasForeignResets= */ false);
      }

      cluster.revertFinally();

      RecordBody body = cluster.sites.getFirst().read();
      if (slot.equals("object")) {
        checkObjects(body);
      } else {
        assertThat(listValues(body)).isEqualTo(model.listValues(slot));
      }
    }

    /** Each member has the model's values, and no object has the members of two whole ones. */
    private void checkObjects(RecordBody body) {
      List<Value> objects = readValues(body, FieldPath.of(slot));
      for (String name : MEMBERS) {
        List<Value> values = new ArrayList<>(readValues(body, new FieldPath(List.of(slot, name))));
        objects.forEach(object -> values.add(object.asMap().get(name)));
        assertThat(values.stream().filter(Objects::nonNull).map(Value::asLong))
            .as(name)
            .hasSameElementsAs(model.listValues(name));
      }
      for (Value object : objects) {
        assertThat(
                object.asMap().values().stream()
                    .map(Value::asLong)
                    .filter(wholeValues::contains)
                    .distinct())
            .hasSizeLessThan(2);
      }
    }

    /** Two jobs and the users write anything, and then send increments and forms amid reverts. */
    void checkTwoJobs(boolean hasResets) {
      cluster.sites.getFirst().update(null, Update.builder().set("name", "Ada"));
      convergeAll();
      runStepsOfTwoJobs(random.nextInt(10), /* mayRevert= */ false, hasResets);
      runStepsOfTwoJobs(random.nextInt(24), /* mayRevert= */ true, /* mayReset= */ false);
      Set<Long> expected = model.listValues(slot);
      if (random.nextBoolean()) {
        for (int round = 0; round < 2; round++) {
          revertBothJobs(/* isConcurrent= */ true);
          if (expected.isEmpty() && !isLeftUnchanged) {
            // Neither site could tell that the other cancels the rest of the counter.
            assertThat(listConvergedValues()).isSubsetOf(0L);
          } else {
            checkValues(expected);
          }
        }
      }
      for (int round = 0; round < 2; round++) {
        revertBothJobs(/* isConcurrent= */ false);
        checkValues(expected);
      }
    }

    private void checkValues(Set<Long> expected) {
      Set<Long> values = listConvergedValues();
      if (!isLeftUnchanged) {
        assertThat(values).isEqualTo(expected);
      } else if (changingJobs.isEmpty()) {
        assertThat(values).isEqualTo(valuesBeforeReverts);
      } else {
        long undoneBits = model.sumIncrements(changingJobs.getFirst());
        assertThat(values).allMatch(value -> value >= 0 && (value & undoneBits) == 0);
        long usersBits = model.sumIncrements(null);
        assertThat(combineBits(values) & usersBits)
            .isEqualTo((combineBits(values) | combineBits(valuesBeforeReverts)) & usersBits);
      }
    }

    private static long combineBits(Set<Long> values) {
      return values.stream().reduce(0L, (left, right) -> left | right);
    }

    /** Resets follow reverts too. A restored value may then stay, which the model does not tell. */
    void checkTwoJobsAmidResets() {
      // A value that counts twice or three times sets an odd bit.
      valueStep = 2;
      cluster.sites.getFirst().update(null, Update.builder().set("name", "Ada"));
      convergeAll();
      runStepsOfTwoJobs(random.nextInt(20), /* mayRevert= */ true, /* mayReset= */ true);

      revertBothJobs(/* isConcurrent= */ false);

      Set<Long> values = listConvergedValues();
      assertThat(values).allMatch(value -> (value & ~0x5555555555555555L) == 0, "has even bits");
      assertThat(values)
          .allMatch(
              value -> isLeftUnchanged || (value & jobIncrements) == 0, "has no job's increment");
      revertBothJobs(/* isConcurrent= */ false);
      assertThat(listConvergedValues()).as("repetition").isEqualTo(values);
    }

    private void runStepsOfTwoJobs(int stepCount, boolean mayRevert, boolean mayReset) {
      for (int count = stepCount; count > 0; count--) {
        job = cluster.choose(JOBS);
        int site = random.nextInt(SITE_COUNT);
        if (mayRevert && random.nextInt(4) == 0) {
          revertIfWritten(site, job);
        } else {
          write(site, random.nextInt(3) > 0, mayReset);
        }
        converge(random.nextInt(SITE_COUNT), random.nextInt(SITE_COUNT));
      }
      convergeAll();
    }

    private void revertBothJobs(boolean isConcurrent) {
      isLeftUnchanged = false;
      changingJobs.clear();
      valuesBeforeReverts = listValues(cluster.sites.getFirst().read());
      revertIfWritten(0, JOBS.getFirst());
      revertIfWritten(isConcurrent ? 1 : 0, JOBS.getLast());
    }

    private void revertIfWritten(int site, String name) {
      HistoryReplica replica = cluster.sites.get(site);
      if (replica.hasWriteOf(name)) {
        RevertResult result = replica.revert(name);
        if (result.isChanged()) {
          changingJobs.add(name);
        }
        isLeftUnchanged |=
            model.mixesJobsWithAForm() && !result.keptFields().isEmpty() && !result.isChanged();
        cluster.trace.add(
            "site=%d revert=%s kept=%s -> %s"
                .formatted(site, name, result.keptFields(), describe(replica.read())));
      }
    }

    /** One site reverts the whole job, while the others edit the counter. */
    void checkConcurrentEdits() {
      cluster.sites.getFirst().update(null, Update.builder().set("name", "Ada"));
      convergeAll();
      runSteps(/* hasForeignResets= */ true);
      convergeAll();
      if (cluster.sites.getFirst().hasWriteOf(JOB)
          && cluster.sites.getFirst().revert(JOB).isChanged()) {
        cluster.trace.add("revert -> " + describe(cluster.sites.getFirst().read()));
        if (random.nextBoolean()) {
          cluster.sites.get(1).revert(JOB);
        }
        for (int count = random.nextInt(6); count > 0; count--) {
          write(random.nextInt(SITE_COUNT), /* isJob= */ false, /* mayReset= */ false);
          converge(random.nextInt(SITE_COUNT), random.nextInt(SITE_COUNT));
        }
        assertThat(listConvergedValues()).isEqualTo(model.listValues(slot));
      }
    }

    /** The first site increments and reverts. The others edit after any part of its increments. */
    void checkConcurrentResets() {
      cluster.sites.getFirst().update(null, Update.builder().set("name", "Ada"));
      convergeAll();
      int jobShare = random.nextInt(1, 10);
      int splitIndex = random.nextInt(50);
      for (int index = 0; index < 50; index++) {
        var known = (BitSet) received.getFirst().clone();
        var read = new Read(cluster.sites.getFirst().replica.getContext(), known, null);
        writeKind(0, random.nextInt(10) < jobShare, Kind.INCREMENT, read);
        if (index <= splitIndex) {
          converge(0, 1 + random.nextInt(2));
        }
      }
      for (int site = 1; site < SITE_COUNT; site++) {
        write(site, /* isJob= */ false, /* mayReset= */ true);
      }
      if (cluster.sites.getFirst().hasWriteOf(JOB)) {
        cluster.sites.getFirst().revert(JOB);
        Set<Long> expected = model.listValues(slot);
        if (expected.isEmpty() && listConvergedValues().equals(Set.of(0L))) {
          // The subtraction of a removed counter remains as 0 until the revert is repeated.
          cluster.trace.add("revert " + cluster.sites.getFirst().revert(JOB));
        }
        assertThat(listConvergedValues()).isEqualTo(expected);
      }
    }

    /** Also checks that a site which prunes still agrees with the others. */
    Set<Long> listConvergedValues() {
      convergeAll();
      Replica pruned = cluster.sites.getFirst().replica;
      pruned.record = pruned.record.pruneFloors((_, _) -> true);
      assertThat(pruned.record.hasPruningCandidates()).isFalse();
      assertThat(pruned.record.getDigestWithFlags())
          .isEqualTo(cluster.sites.getLast().replica.record.getDigestWithFlags());
      assertThat(pruned.read()).isEqualTo(cluster.sites.getLast().read());
      return listValues(pruned.read());
    }

    private void rejoinLastSite() {
      HistoryReplica lost = cluster.sites.getLast();
      converge(0, 1);
      cluster.sites.getFirst().rejoin(lost, Actor.getSalvageActor(lost.replica.actor));
      cluster.sites.set(SITE_COUNT - 1, new HistoryReplica(SITE_COUNT));
      cluster.trace.add("rejoin -> " + describe(cluster.sites.getFirst().read()));
    }

    private void runSteps(boolean hasForeignResets) {
      for (int count = random.nextInt(14); count > 0; count--) {
        int site = random.nextInt(SITE_COUNT);
        int choice = random.nextInt(8);
        if (choice < 2) {
          converge(site, random.nextInt(SITE_COUNT));
        } else if (choice < 4 && !hasForeignResets) {
          cluster.advanceRevert(site);
        } else {
          boolean isJob = random.nextBoolean();
          write(site, isJob, isJob || hasForeignResets);
        }
      }
    }

    private void converge(int first, int second) {
      cluster.converge(first, second);
      received.get(first).or(received.get(second));
      received.get(second).or(received.get(first));
    }

    private void convergeAll() {
      converge(0, 1);
      converge(1, 2);
      converge(0, 1);
    }

    private void write(int site, boolean isJob, boolean mayReset) {
      var known = (BitSet) received.get(site).clone();
      HistoryReplica replica = cluster.sites.get(site);
      reads.get(site).add(new Read(replica.replica.getContext(), known, replica.read()));
      Read read =
          random.nextBoolean() ? reads.get(site).getLast() : cluster.choose(reads.get(site));
      if (isCounter() && (!mayReset || random.nextInt(slot.equals("form") ? 3 : 2) > 0)) {
        boolean isForm =
            slot.equals("form") && !listValues(read.body).isEmpty() && random.nextBoolean();
        writeKind(site, isJob, isForm ? Kind.FORM : Kind.INCREMENT, read);
      } else if (mayReset) {
        boolean isRemoval = random.nextInt(slot.equals("form") ? 2 : 3) == 0;
        writeKind(site, isJob, isRemoval ? Kind.REMOVE : Kind.REPLACE, read);
      }
    }

    private boolean isCounter() {
      return slot.equals("counter") || slot.equals("form");
    }

    private void writeKind(int site, boolean isJob, Kind kind, Read read) {
      var known = (BitSet) received.get(site).clone();
      long value = slot.equals("set") ? 1 : 1L << (valueStep * valueCount++);
      jobIncrements += isJob && kind.isIncrement() ? value : 0;
      long readNumber = kind == Kind.FORM ? read.body.fields().get(FieldPath.of(slot)).asLong() : 0;
      List<String> slots = List.of(slot);
      BitSet observed = read.observed;
      List<FieldEdit> edits;
      if (slot.equals("object")) {
        slots = random.nextBoolean() ? MEMBERS : List.of(cluster.choose(MEMBERS));
        edits = createObjectEdits(kind, slots, value);
        if (kind == Kind.REPLACE
            && slots.size() == 1
            && readValues(read.body, new FieldPath(List.of(slot, slots.getFirst()))).isEmpty()) {
          // A member that the read did not display stays in its hidden object.
          observed = new BitSet();
        }
      } else {
        edits = createEdits(kind, readNumber + value);
      }
      var edit = new Mutation.Edit(edits, false, Requirement.NONE, Protection.TYPES);
      if (cluster.tryWrite(site, isJob ? job : null, edit, read.context)) {
        for (String name : slots) {
          var write =
              new RevertModel.Write(
                  name, kind, value, readNumber, isJob ? job : null, known, observed);
          received.get(site).set(model.addWrite(write));
        }
      }
    }

    /** Sets or unsets the whole object, or else its one member in {@code names}. */
    private List<FieldEdit> createObjectEdits(Kind kind, List<String> names, long value) {
      boolean isWhole = names.size() > 1;
      String path = isWhole ? slot : slot + "." + names.getFirst();
      if (isWhole) {
        wholeValues.add(value);
      }
      Update.Builder update = Update.builder();
      return (kind == Kind.REMOVE
              ? update.unset(path)
              : update.set(path, isWhole ? Map.of("x", value, "y", value) : value))
          .build()
          .edits();
    }

    private List<FieldEdit> createEdits(Kind kind, long value) {
      Update.Builder update = Update.builder();
      if (kind == Kind.REPLACE && isCounter()) {
        var number = new TypedValue(TypedValue.Type.COUNTER, Value.of(value));
        return List.of(new FieldEdit.Put(FieldPath.of(slot), number, /* isConcurrent= */ false));
      }
      return (switch (kind) {
            case INCREMENT -> update.increment(slot, value);
            case FORM -> update.form(Map.of(slot, value));
            case REPLACE -> slot.equals("set") ? update.add(slot, value) : update.set(slot, value);
            case REMOVE -> slot.equals("set") ? update.remove(slot, value) : update.unset(slot);
          })
          .build()
          .edits();
    }

    private Set<Long> listValues(RecordBody body) {
      Set<Long> numbers = new HashSet<>();
      for (Value value : readValues(body, FieldPath.of(slot))) {
        Value number = slot.equals("set") ? value.asList().getFirst() : value;
        numbers.add(Long.valueOf(((Value.NumberValue) number).text()));
      }
      return numbers;
    }
  }

  @Test
  void entryHasTheValuesOfTheReadsBeforeAndAfterItsWrite() {
    runClusters(
        2500,
        cluster -> {
          for (int count = 0; count < 14; count++) {
            int site = cluster.random.nextInt(SITE_COUNT);
            cluster.converge(site, cluster.random.nextInt(SITE_COUNT));
            HistoryReplica replica = cluster.sites.get(site);
            RecordBody before = replica.read();
            int entryCount = replica.listEntries(Restriction.NONE).size();
            cluster.writeRandomly(site, null);
            List<HistoryEntry> entries = replica.listEntries(Restriction.NONE);
            List<FieldChange> changes =
                entries.size() > entryCount ? entries.getFirst().changes() : List.of();
            checkChanges(changes, before, replica.read());
          }
        });
  }
}
