package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Condition;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IndexTermsTest {
  private static final IndexTerms INDEX = new IndexTerms(FieldPath.parseAll(List.of("a", "b")));

  @Test
  void encodingPreservesOrderAndIsSelfDelimiting() {
    Seeds.runEach(
        50,
        seed -> {
          var random = new Random(seed);
          List<Value> values = IntStream.range(0, 60).mapToObj(_ -> createScalar(random)).toList();
          for (Value left : values) {
            byte[] term = TermCodec.encode(left);
            assertThat(Value.compareScalars(TermCodec.decode(term), left)).isZero();
            for (Value right : values) {
              byte[] other = TermCodec.encode(right);
              assertThat(Integer.signum(Arrays.compareUnsigned(term, other)))
                  .isEqualTo(Integer.signum(Value.compareScalars(left, right)));
              assertThat(IndexTerms.getPrefixLength(EntryKey.concatenate(term, other), 1))
                  .isEqualTo(term.length);
            }
          }
        });
  }

  @ParameterizedTest
  @CsvSource({
    "1.00,1",
    "-0.0,0",
    "1e3,1000",
    "-12.50e-2,-0.125",
    "1e100,1e100",
    "100e10000,100e10000",
    "0.001e-10000,0.001e-10000"
  })
  void groupHasCanonicalNumberText(String text, String expectedText) {
    assertThat(IndexTerms.decodeGroup(TermCodec.encode(new Value.NumberValue(text))))
        .isEqualTo(new Value.NumberValue(expectedText));
  }

  @Test
  void termsAndQueriesFollowDisplayedValues() {
    Seeds.runEach(
        300,
        seed -> {
          var history = new RandomHistory(seed);
          var fields = List.of(history.mutations.createPath(), FieldPath.of("b", "a"));
          if (!fields.getFirst().equals(fields.getLast())) {
            fields = seed % 3 == 0 ? fields.reversed() : fields;
            runQueries(history, fields);
          }
        });
  }

  private static void runQueries(RandomHistory history, List<FieldPath> fields) {
    var index = new IndexTerms(fields);
    for (int step = 0; step < 80; step++) {
      Replica replica = history.chooseReplica();
      CrdtRecord before = replica.record;
      history.runStep(replica);
      List<byte[]> terms = index.extract(replica.record).displayed();
      if (!index.mayDiffer(before, replica.record)) {
        assertThat(terms).containsExactlyElementsOf(index.extract(before).displayed());
        assertThat(index.extract(replica.record).conflicting())
            .containsExactlyElementsOf(index.extract(before).conflicting());
      }
      Where where = Where.ALL;
      int conditionCount = history.random.nextInt(3);
      for (int field = 0; field < conditionCount; field++) {
        where = where.and(fields.get(field), createCondition(history, field == conditionCount - 1));
      }
      List<byte[]> expected = listMatchingTerms(replica, fields, where);
      TermQuery query = index.createQuery(where);
      if (terms.size() != 1 || !Arrays.equals(terms.getFirst(), IndexTerms.OVERFLOW_TERM)) {
        assertThat(terms)
            .filteredOn(term -> query.getRanges().stream().anyMatch(range -> range.contains(term)))
            .containsExactlyElementsOf(expected);
      }
      assertThat(query.findFirstTerm(replica.record, false))
          .isEqualTo(expected.isEmpty() ? null : expected.getFirst());
      assertThat(query.findFirstTerm(replica.record, true))
          .isEqualTo(expected.isEmpty() ? null : expected.getLast());
      var groups = new TreeSet<byte[]>(Arrays::compareUnsigned);
      expected.forEach(term -> groups.add(IndexTerms.getGroup(term, 1)));
      assertThat(listGroups(query, replica.record)).containsExactlyElementsOf(groups);
    }
  }

  private static List<byte[]> listGroups(TermQuery query, CrdtRecord record) {
    var bySecondField =
        new TermGroups(FieldPath.parseAll(List.of("a", "b")), List.of(Grouping.of("b")));
    return bySecondField.listGroups(query.listValues(record, false));
  }

  @Test
  void missingLaterFieldIsGroupedUnderNullButDoesNotEqualNull() {
    var replica = new Replica(0);
    replica.update(Update.builder().set("a", 1));
    byte[] term = INDEX.extract(replica.record).displayed().getFirst();
    assertThat(IndexTerms.decodeGroup(IndexTerms.getGroup(term, 1))).isEqualTo(Value.NULL);
    assertThat(INDEX.createQuery(Where.equal("a", 1.0)).matches(replica.record)).isTrue();
    assertThat(INDEX.createQuery(Where.equal("a", "1")).matches(replica.record)).isFalse();
    assertThat(INDEX.createQuery(Where.equal("a", 1).andEqual("b", null)).matches(replica.record))
        .isFalse();
  }

  @Test
  void largeCrossProductOverflowsAndStillMatchesExactly() {
    var replica = new Replica(0);
    Object[] elements = IntStream.range(0, 20_000).boxed().toArray();
    replica.update(Update.builder().add("a", elements).add("b", elements));
    assertThat(INDEX.extract(replica.record).displayed()).containsExactly(IndexTerms.OVERFLOW_TERM);
    assertThat(INDEX.createQuery(Where.ALL).getRanges())
        .noneMatch(range -> range.contains(IndexTerms.OVERFLOW_TERM));
    TermQuery query = INDEX.createQuery(Where.equal("a", 777).andRange("b", 19_998, null));
    assertThat(listGroups(query, replica.record))
        .map(IndexTerms::decodeGroup)
        .containsExactly(Value.of(19_998), Value.of(19_999));
    assertThat(INDEX.createQuery(Where.equal("a", 20_000)).matches(replica.record)).isFalse();
  }

  @Test
  void longValueOverflowsAndStillMatchesExactly() {
    var replica = new Replica(0);
    String text = "x".repeat(IndexTerms.MAX_TERM_BYTES);
    replica.update(Update.builder().set("a", text + "1"));
    assertThat(INDEX.extract(replica.record).displayed()).containsExactly(IndexTerms.OVERFLOW_TERM);
    assertThat(INDEX.createQuery(Where.equal("a", text + "1")).matches(replica.record)).isTrue();
    assertThat(INDEX.createQuery(Where.equal("a", text + "2")).matches(replica.record)).isFalse();
  }

  @Test
  void editOfOtherFieldSkipsExtraction() {
    var replica = new Replica(0);
    replica.update(Update.builder().set("a", 1));
    CrdtRecord before = replica.record;
    replica.update(Update.builder().set("notes", "text"));
    assertThat(INDEX.mayDiffer(before, replica.record)).isFalse();
  }

  private static List<byte[]> listMatchingTerms(
      Replica replica, List<FieldPath> fields, Where where) {
    List<byte[]> terms = replica.record.isPresent() ? List.of(new byte[0]) : List.of();
    for (FieldPath field : fields) {
      Value value = terms.isEmpty() ? null : replica.read().fields().get(field);
      var scalars = new TreeSet<Value>(Value::compareScalars);
      if (value != null) {
        (value instanceof Value.ArrayValue ? value.asList() : List.of(value))
            .stream().filter(Value::isScalar).forEach(scalars::add);
      }
      Condition condition = where.conditions().get(field);
      List<byte[]> suffixes =
          scalars.isEmpty() && condition == null && !field.equals(fields.getFirst())
              ? FieldTerms.MISSING
              : scalars.stream()
                  .filter(scalar -> condition == null || isMatch(condition, scalar))
                  .map(TermCodec::encode)
                  .toList();
      List<byte[]> extended = new ArrayList<>();
      terms.forEach(
          prefix -> suffixes.forEach(suffix -> extended.add(EntryKey.concatenate(prefix, suffix))));
      terms = extended;
    }
    return terms;
  }

  private static boolean isMatch(Condition condition, Value scalar) {
    return switch (condition) {
      case Condition.Equal equal -> Value.compareScalars(scalar, equal.value()) == 0;
      case Condition.In in ->
          in.values().stream().anyMatch(value -> Value.compareScalars(scalar, value) == 0);
      case Condition.Range range ->
          (range.lower() == null || isWithin(scalar, range.lower(), 1))
              && (range.upper() == null || isWithin(scalar, range.upper(), -1));
      default -> throw new IllegalArgumentException("QueryModelTest covers condition=" + condition);
    };
  }

  private static boolean isWithin(Value scalar, Condition.Bound bound, int direction) {
    int order = direction * Value.compareScalars(scalar, bound.value());
    return scalar.getClass() == bound.value().getClass()
        && (order > 0 || (order == 0 && bound.inclusive()));
  }

  private static Condition createCondition(RandomHistory history, boolean isLast) {
    Value first = history.mutations.createElement();
    Value second = history.mutations.createElement();
    var lower = new Condition.Bound(first, history.random.nextBoolean());
    var upper = new Condition.Bound(second, history.random.nextBoolean());
    return switch (isLast ? history.random.nextInt(4) : 0) {
      case 0 -> new Condition.Equal(first);
      case 1 -> new Condition.In(List.of(first, Value.NULL, second));
      case 2 -> new Condition.Range(null, upper);
      default -> new Condition.Range(lower, first.getClass() == second.getClass() ? upper : null);
    };
  }

  private static Value createScalar(Random random) {
    return switch (random.nextInt(6)) {
      case 0 -> List.of(Value.NULL, Value.TRUE, Value.FALSE).get(random.nextInt(3));
      case 1 -> Value.of(random.nextLong() >> random.nextInt(64));
      case 2, 3 ->
          new Value.NumberValue(
              (random.nextInt(41) - 20)
                  + "."
                  + random.nextInt(200)
                  + "e"
                  + (random.nextInt(600) - 300) / (1 + random.nextInt(300)));
      default -> {
        int[] codePoints = {0, 1, 'a', 0x7F, 0xE9, 0xFFFD, 0x1F600, 0x10FFFF};
        var text = new StringBuilder();
        random
            .ints(random.nextInt(4), 0, codePoints.length)
            .forEach(index -> text.appendCodePoint(codePoints[index]));
        yield Value.of(text.toString());
      }
    };
  }
}
