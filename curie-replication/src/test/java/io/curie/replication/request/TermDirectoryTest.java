package io.curie.replication.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class TermDirectoryTest {
  private static final String TABLE = "visits";
  private static final String FIELD = "patient.id";
  private static final List<FieldPath> FIELDS = List.of(FieldPath.parse(FIELD));

  private final FakeSite site = new FakeSite(30, 1, 90, 1);

  @BeforeEach
  void createTable() {
    site.execute(new Request.PutTable(TABLE, false, FIELDS), Response.Done.class);
    site.execute(new Request.PutIndex(TABLE, "index", FIELDS), Response.Done.class);
  }

  private static Request createUpdate(String key, Update.Builder update) {
    return new Request.UpdateRecord(TABLE, key, update.build(), null);
  }

  private void update(String key, Update.Builder update) {
    site.execute(createUpdate(key, update), Response.Written.class);
  }

  private List<String> findKeys(Object value) {
    var query =
        new Request.Query(
            TABLE, "index", Where.equal(FIELD, value), Order.ASCENDING, 99, null, null);
    return site.execute(query, Response.QueryPage.class).keys();
  }

  @Test
  void lookupFindsAValueHoweverItWasWritten() {
    update("a", Update.builder().set(FIELD, 7));
    update("b", Update.builder().set("patient", Map.of("id", new BigDecimal("7.0"))));
    update("c", Update.builder().set(FIELD, Arrays.asList(7, null, List.of(8))));
    update("d", Update.builder().add(FIELD, 7, "7"));
    update("moved", Update.builder().set(FIELD, 7));
    update("moved", Update.builder().set(FIELD, 9));

    assertThat(findKeys(7)).containsExactly("a", "b", "c", "d");
    assertThat(findKeys("7")).containsExactly("d");
    assertThat(findKeys(null)).containsExactly("c");
    assertThat(findKeys(8)).isEmpty();
    var count = new Request.Count(TABLE, "index", Where.equal(FIELD, 7), null);
    assertThat(site.execute(count, Response.Counts.class).count()).isEqualTo(4);
  }

  @Test
  void lookupAsksOnlyTheEntryAndTheRecord() {
    update("a", Update.builder().set(FIELD, 7));
    site.callCount = 0;

    assertThat(findKeys(7)).containsExactly("a");
    assertThat(site.callCount).isLessThanOrEqualTo(2);
  }

  @Test
  void writeIsNotAppliedUnlessItsValueIsRegistered() {
    site.leadershipLossProbability = 1;

    assertThat(site.executeFailing(createUpdate("a", Update.builder().set(FIELD, 7))))
        .isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(site.executeFailing(new Request.Get(TABLE, "a", null)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void routedFieldsAreFixedAndAreNoCounters() {
    site.execute(new Request.PutTable(TABLE, false), Response.Done.class);

    assertThat(site.execute(new Request.GetTable(TABLE), Response.TableInfo.class).routedFields())
        .isEqualTo(FIELDS);
    assertThat(site.executeFailing(new Request.PutTable(FakeSite.TABLE, false, FIELDS)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(site.executeFailing(createUpdate("a", Update.builder().increment(FIELD, 1))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }
}
