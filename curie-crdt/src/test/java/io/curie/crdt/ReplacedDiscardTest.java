package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Site A discards the value of site B, which concurrently keeps it. A write in site A that then
 * replaces the field must remove that value for good, whatever the field displays.
 */
final class ReplacedDiscardTest {
  private final Replica siteA = new Replica(0);
  private final Replica siteB = new Replica(1);

  static Stream<Object[]> listCases() {
    return Lists.<Object>cartesianProduct(
            List.of("f", "f.inner"),
            List.of("register", "object", "set", "counter"),
            List.of(true, false),
            List.of("unset", "register", "object", "object with inner"),
            List.of("context", "overwrite", "unsafe table"))
        .stream()
        .filter(values -> !isTypeMismatch(values))
        .map(List::toArray);
  }

  /** A safe table refuses to turn a displayed register into an object, and the reverse. */
  private static boolean isTypeMismatch(List<Object> values) {
    return values.get(2).equals(false)
        && !values.get(3).equals("unset")
        && !values.get(4).equals("unsafe table")
        && values.get(0).equals("f") != values.get(3).equals("register");
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void replacedValueDoesNotReturn(
      String path, String discardedType, boolean removesKeptValue, String edit, String mode) {
    createOppositeDiscards(path, discardedType, removesKeptValue);
    Update.Builder update =
        switch (edit) {
          case "unset" -> builder().unset("f");
          case "register" -> builder().set("f", "new");
          case "object" -> builder().set("f", Map.of("other", "new"));
          default -> builder().set("f", Map.of("inner", "new"));
        };
    switch (mode) {
      case "context" -> siteA.save(update, siteA.getContext());
      case "overwrite" -> siteA.write(Mutation.of(update.build(), Protection.TYPES), null);
      default -> siteA.update(update);
    }
    RecordBody expected = siteA.read();

    Replica.converge(siteA, siteB);

    assertThat(siteB.read()).isEqualTo(expected);
  }

  @Test
  void safeWriteWithoutAContextRemovesNothing() {
    createOppositeDiscards("f", "register", /* removesKeptValue= */ true);
    siteA.save(builder().set("f", "new"), null);
    assertDiscardedValueReturns();
  }

  @Test
  void loggedOverwriteOfVersion3KeepsItsMeaning() {
    createOppositeDiscards("f", "register", /* removesKeptValue= */ true);
    siteA.rules = Mutation.Rules.VERSION_3;
    siteA.write(Mutation.of(builder().set("f", "new").build(), Protection.TYPES), null);
    assertDiscardedValueReturns();
  }

  private void assertDiscardedValueReturns() {
    Replica.converge(siteA, siteB);
    assertThat(RecordScenarioTest.listConflictValues(siteB, "f"))
        .containsExactlyInAnyOrder(Value.of("new"), Value.of("b"));
  }

  private void createOppositeDiscards(String path, String type, boolean removesKeptValue) {
    siteA.update(builder().set(path, "a").set("g", 1));
    ReadContext beforeConflict = siteA.getContext();
    siteB.update(
        switch (type) {
          case "register" -> builder().set(path, "b");
          case "object" -> builder().set(path, Map.of("member", "b"));
          case "set" -> builder().add(path, "b");
          default -> builder().increment(path, 2);
        });
    Replica.converge(siteA, siteB);
    discardValue(siteA, path, "site1");
    discardValue(siteB, path, "site0");
    if (removesKeptValue) {
      siteA.save(builder().unset(path), beforeConflict);
    }
  }

  private static void discardValue(Replica replica, String path, String writingSite) {
    var field = FieldPath.parse(path);
    List<String> ids =
        replica.read().conflicts().get(field).stream()
            .filter(candidate -> candidate.site().equals(writingSite))
            .map(RecordBody.Candidate::id)
            .toList();
    assertThat(ids).hasSize(1);
    replica.save(builder().discard(field, ids), replica.getContext());
  }
}
