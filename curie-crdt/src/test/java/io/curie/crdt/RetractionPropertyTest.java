package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.LAB;
import static io.curie.crdt.EventTimeTest.assertReadsAgree;
import static io.curie.crdt.EventTimeTest.getTime;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.DiscardedBlankTest.Type;
import io.curie.crdt.Mutation.Protection;
import io.curie.crdt.RetractionModel.Kind;
import io.curie.crdt.RetractionModel.Write;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares three sites with the {@link RetractionModel} after each step of random histories, which
 * have backdated, future and untimed writes, assignments, unsets and splits.
 */
final class RetractionPropertyTest {
  private static final int SITE_COUNT = 3;
  private static final int STEP_COUNT = 14;

  @ParameterizedTest
  @EnumSource
  void displayMatchesTheModel(Type type) {
    Seeds.runEach(300, seed -> new History(type, new Random(seed * 0x9E3779B97F4A7C15L)).run());
  }

  @ParameterizedTest
  @EnumSource
  void sitesWithTheRulesOfVersions5And6Converge(Type type) {
    Seeds.runEach(
        100,
        seed -> {
          var history = new History(type, new Random(seed * 0x9E3779B97F4A7C15L));
          history.sites.getFirst().rules = Mutation.Rules.VERSION_5;
          history.run();
        });
  }

  private static final class History {
    private final Type type;
    private final Random random;
    private final List<Replica> sites =
        IntStream.range(0, SITE_COUNT).mapToObj(Replica::new).toList();
    private final List<RetractionModel> models =
        sites.stream().map(_ -> new RetractionModel()).toList();
    private final List<Delta> deltas = new ArrayList<>();
    private final List<String> log = new ArrayList<>();

    History(Type type, Random random) {
      this.type = type;
      this.random = random;
    }

    void run() {
      // Distinct times within a minute, so that none is too far ahead of a clock.
      List<Integer> seconds = new ArrayList<>(IntStream.range(0, STEP_COUNT).boxed().toList());
      Collections.shuffle(seconds, random);
      for (int index = 0; index < STEP_COUNT; index++) {
        int site = random.nextInt(SITE_COUNT);
        if (random.nextInt(3) == 0) {
          joinSites(site, random.nextInt(SITE_COUNT));
        }
        writeField(site, index, getTime(0).plusSeconds(seconds.get(index)).toEpochMilli());
      }
      for (int target = 0; target < SITE_COUNT; target++) {
        for (int source = 0; source < SITE_COUNT; source++) {
          joinSites(target, source);
        }
      }
      var observer = new Replica(SITE_COUNT);
      deltas.forEach(observer::receive);
      for (Replica site : sites) {
        assertThat(site.read()).as("%s", log).isEqualTo(observer.read());
        assertThat(site.record.getDigestWithFlags())
            .isEqualTo(observer.record.getDigestWithFlags());
      }
    }

    private boolean followsModel() {
      return sites.getFirst().rules == null;
    }

    private void joinSites(int target, int source) {
      log.add("site %d joins %d".formatted(target, source));
      sites.get(target).join(sites.get(source));
      models.get(target).join(models.get(source));
      checkDisplay(target);
    }

    private void writeField(int siteIndex, int index, long timeMillis) {
      Replica site = sites.get(siteIndex);
      RetractionModel model = models.get(siteIndex);
      Kind kind = drawKind(model);
      boolean isUnset = random.nextInt(20) == 0;
      boolean isTimed =
          !isUnset && (kind == Kind.NULL || random.nextInt(3) > 0 || needsTime(model));
      boolean hasContext = random.nextBoolean() && site.record.isPresent();
      Update.Builder update = isUnset ? builder().unset("lab") : createUpdate(kind, index);
      if (isTimed) {
        update.eventTime(Instant.ofEpochMilli(timeMillis));
      }
      site.clockMillis = timeMillis;
      log.add(
          "site %d: %s %d at %d, isTimed=%b, hasContext=%b"
              .formatted(
                  siteIndex,
                  isUnset ? "UNSET" : kind,
                  index,
                  timeMillis % 100_000 / 1000,
                  isTimed,
                  hasContext));
      try {
        deltas.add(
            site.write(
                Mutation.of(update.build(), Protection.TYPES),
                hasContext ? site.getContext() : null));
      } catch (CurieException e) {
        log.add("refused");
        if (followsModel()) {
          // Only a message without a context can be late.
          assertThat(e.getCode()).as("%s: %s", log, e).isEqualTo(ErrorCode.PRECONDITION_FAILED);
          assertThat(isTimed && !hasContext).as("%s: %s", log, e).isTrue();
        }
        return;
      }
      if (isUnset) {
        model.unsetField();
      } else {
        model.addWrite(index, kind, timeMillis, isTimed);
      }
      checkDisplay(siteIndex);
    }

    /** An array or number over a null is a register, and assignments of counters are a conflict. */
    private Kind drawKind(RetractionModel model) {
      boolean mayAssign =
          type == Type.MEMBERS || (type == Type.SET && !model.listDisplayed().isEmpty());
      return switch (random.nextInt(5)) {
        case 0 -> Kind.NULL;
        case 1 -> mayAssign ? Kind.ASSIGNMENT : Kind.EDIT;
        default -> Kind.EDIT;
      };
    }

    /** A counter that no message has touched stores only the time of a site's last increment. */
    private boolean needsTime(RetractionModel model) {
      return (type == Type.COUNTER || type == Type.NESTED_COUNTER)
          && model.listRemaining(Write::isTimed).isEmpty();
    }

    private Update.Builder createUpdate(Kind kind, int index) {
      return switch (kind) {
        case EDIT -> type.createEdit(index);
        case NULL -> builder().set("lab", null);
        case ASSIGNMENT ->
            builder().set("lab", type == Type.SET ? List.of(index) : Map.of("m" + index, index));
      };
    }

    private void checkDisplay(int siteIndex) {
      Replica site = sites.get(siteIndex);
      assertReadsAgree(site, LAB);
      if (!followsModel()) {
        return;
      }
      RetractionModel model = models.get(siteIndex);
      Value actual = site.record.isPresent() ? site.read().fields().get(LAB) : null;
      List<Write> displayed = model.listDisplayed();
      if (displayed.isEmpty()) {
        assertThat(actual).as("%s", log).isEqualTo(model.findNullMillis() == 0 ? null : Value.NULL);
      } else {
        assertThat(actual).as("%s", log).isIn(listAllowedValues(displayed));
      }
      if (!model.listHidden().isEmpty()) {
        assertThat(site.read().conflicts().get(LAB))
            .as("%s", log)
            .extracting(Candidate::value)
            .contains(Value.NULL);
      }
    }

    /** Of concurrent objects the latest is displayed, and the sites' order breaks a tie. */
    private List<Value> listAllowedValues(List<Write> displayed) {
      List<Write> objects =
          displayed.stream()
              .filter(write -> type == Type.MEMBERS && write.kind() == Kind.ASSIGNMENT)
              .toList();
      List<Write> shared = displayed.stream().filter(write -> !objects.contains(write)).toList();
      if (objects.isEmpty()) {
        return List.of(type.computeValue(shared.stream().map(Write::index).toList()));
      }
      return objects.stream()
          .filter(object -> object.timeMillis() == objects.getLast().timeMillis())
          .map(
              object ->
                  type.computeValue(
                      Stream.concat(shared.stream(), Stream.of(object)).map(Write::index).toList()))
          .toList();
    }
  }
}
