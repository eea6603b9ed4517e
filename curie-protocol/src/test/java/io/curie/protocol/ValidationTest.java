package io.curie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ValidationTest {
  @ParameterizedTest
  @ValueSource(strings = {"0", "-0", "1.00", "9223372036854775807", "1E+400", "-1.5e-10000"})
  void preservesNumberText(String text) {
    assertThat(Value.fromBytes(new Value.NumberValue(text).toBytes()))
        .isEqualTo(new Value.NumberValue(text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "-",
        "+1",
        "01",
        "1.",
        ".5",
        "1e",
        "1e+",
        "NaN",
        "1 ",
        "١",
        "1e10001",
        "1e99999999999"
      })
  void rejectsNumber(String text) {
    assertInvalid(() -> new Value.NumberValue(text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uD83D", "\uDE00", "a\uDE00\uD83D", "\uD83Da", "😀\uDE00"})
  void rejectsUnpairedSurrogate(String text) {
    assertInvalid(() -> Value.of(text));
    assertInvalid(() -> Value.from(Map.of(text, 1)));
    assertInvalid(() -> FieldPath.of(text));
    assertInvalid(() -> Limits.checkKey(text));
  }

  @ParameterizedTest
  @CsvSource({"a, 1024", "é, 512", "€, 341", "😀, 256"})
  void limitsKeySizeInBytes(String character, int maxCount) {
    Limits.checkKey(character.repeat(maxCount));
    assertTooLarge(() -> Limits.checkKey(character.repeat(maxCount + 1)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "_cases", ".", "a/b", "a b", "é", "a\0"})
  void rejectsTableName(String table) {
    assertInvalid(() -> new Request.Get(table, "key", null));
  }

  @Test
  void limitsTheFieldsAndElementsOfOneUpdate() {
    Object[] elements = IntStream.range(2, Limits.MAX_UPDATE_ENTRY_COUNT).boxed().toArray();
    Update.Builder update = Update.builder().add("ids", elements).set("lab", Map.of("result", 1));
    assertThat(update.build().edits()).hasSize(2);

    assertThatThrownBy(() -> update.unset("phone").build())
        .isInstanceOfSatisfying(
            CurieException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.TOO_LARGE));
  }

  @Test
  void ordersScalarsByValueAndCodePoint() {
    List<Value> expected =
        Value.from(Arrays.asList(null, false, true, -1, 9, 10, "", "10", "\uFFFD", "😀")).asList();
    List<Value> shuffled = new ArrayList<>(expected);
    Collections.shuffle(shuffled, new Random(1));
    shuffled.sort(Value::compareScalars);
    assertThat(shuffled).isEqualTo(expected);
  }

  @Test
  void roundTripsDottedNames() {
    assertThat(FieldPath.parse("a\\.b.c\\d").segments()).containsExactly("a.b", "c\\d");
    List.of("", ".", "a.", "a..b").forEach(name -> assertInvalid(() -> FieldPath.parse(name)));
    var random = new Random(1);
    for (int iteration = 0; iteration < 2000; iteration++) {
      var path =
          new FieldPath(
              Stream.generate(() -> createSegment(random)).limit(1 + random.nextInt(3)).toList());
      assertThat(FieldPath.parse(path.toString())).isEqualTo(path);
    }
  }

  @Test
  void rejectsOverlappingOperations() {
    assertInvalid(() -> Update.builder().set("a", 1).unset("a").build());
    assertInvalid(() -> Update.builder().add("a", 1).increment("a", 1).build());
    assertInvalid(() -> Update.builder().set("a.b.c", 1).set("a-", 1).unset("a").build());
    assertInvalid(() -> Update.builder().add("a", "x").remove("a", "x").build());
    assertInvalid(() -> Update.builder().add("a", 1, new BigDecimal("1.0")).build());
    assertThat(
            Update.builder()
                .add("a", 1, "1")
                .remove("a", 2)
                .set("ab", 1)
                .set("a\\.b", 1)
                .build()
                .edits())
        .hasSize(3);
  }

  @Test
  void rejectsInvalidUpdates() {
    assertInvalid(() -> Update.builder().add("a", true).build());
    assertInvalid(() -> Update.builder().set("a", Double.NaN));
    assertInvalid(() -> Update.builder().require(Requirement.UNCHANGED).build());
  }

  @Test
  void limitsNestingOfPathAndValueTogether() {
    String path = "a" + ".a".repeat(Limits.MAX_NESTING_DEPTH - 2);
    assertThat(Update.builder().set(path, Map.of("b", 1)).build().edits()).hasSize(1);
    assertTooLarge(() -> Update.builder().set(path, Map.of("b", List.of())));
    assertTooLarge(() -> FieldPath.parse(path + ".b.c"));
  }

  @Test
  void limitsItemCounts() {
    assertInvalid(() -> new Request.Scan("t", 0, null, null));
    assertTooLarge(() -> new Request.Scan("t", 10_001, null, null));
    assertTooLarge(() -> new Request.MultiGet("t", Collections.nCopies(10_001, "a"), null));
    assertTooLarge(
        () ->
            new Request.Bulk(
                "t",
                Collections.nCopies(10_001, new Request.DeleteRecord("t", "a", null, null)),
                null));
  }

  @Test
  void refusesBulkWithAnotherTableOrWithErasuresAmongOtherWrites() {
    assertInvalid(
        () ->
            new Request.Bulk(
                "t", List.of(new Request.DeleteRecord("other", "a", null, null)), null));
    assertInvalid(
        () ->
            new Request.Bulk(
                "t",
                List.of(
                    new Request.DeleteRecord("t", "b", null, null),
                    new Request.EraseRecord("t", "a", null)),
                null));
  }

  @Test
  void resolvesWhereAgainstIndexPrefix() {
    List<FieldPath> fields = FieldPath.parseAll(List.of("postcode", "age"));
    assertThat(Where.ALL.andIn("age", List.of(1)).andEqual("postcode", "x").resolve(fields))
        .containsExactly(
            new Condition.Equal(Value.of("x")), new Condition.In(List.of(Value.of(1))));
    assertInvalid(() -> Where.equal("age", 1).resolve(fields));
    assertInvalid(
        () -> Where.equal("postcode", "x").andEqual("age", 1).andEqual("z", 1).resolve(fields));
    assertInvalid(() -> Where.equal("age", 1).andRange("postcode", "a", null).resolve(fields));
    assertInvalid(() -> Where.ALL.andRange("age", 1, "9"));
    assertInvalid(() -> Where.equal("age", List.of()));
  }

  @Test
  void limitsTheProductOfLists() {
    List<FieldPath> fields = FieldPath.parseAll(List.of("a", "b", "c"));
    List<Integer> values = IntStream.range(0, 100).boxed().toList();
    Where largest = Where.ALL.andIn("a", values).andIn("b", values);

    assertThat(largest.andEqual("c", 1).resolve(fields)).hasSize(3);
    assertThatThrownBy(() -> largest.andIn("c", List.of(1, 2)).resolve(fields))
        .hasMessageContaining("product of the value counts of in is 20000");
  }

  @Test
  void spreadsSequentialKeysOverPartitions() {
    int[] keyCounts = new int[64];
    IntStream.range(0, 64_000)
        .forEach(index -> keyCounts[Partitioner.getPartition("cases", "case-" + index, 64)]++);
    assertThat(IntStream.of(keyCounts))
        .allSatisfy(keyCount -> assertThat(keyCount).isBetween(850, 1150));
    assertThat(Partitioner.getPartition(Limits.SYSTEM_TABLE, "case-17", 64)).isZero();
    assertThat(Partitioner.getPartition("cases", "case-17é", 4096))
        .as("the mapping is a disk format")
        .isEqualTo(3049);
  }

  private static String createSegment(Random random) {
    var segment = new StringBuilder();
    random.ints(1 + random.nextInt(4), 0, 3).forEach(index -> segment.append("a.\\".charAt(index)));
    return segment.toString();
  }

  private static void assertInvalid(ThrowingCallable action) {
    assertFails(ErrorCode.INVALID_REQUEST, action);
  }

  private static void assertTooLarge(ThrowingCallable action) {
    assertFails(ErrorCode.TOO_LARGE, action);
  }

  private static void assertFails(ErrorCode expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            CurieException.class, e -> assertThat(e.getCode()).isEqualTo(expected));
  }
}
