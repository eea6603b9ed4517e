package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.SnapshotId;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.Value;
import io.curie.runtime.Clock;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SnapshotLeasesTest implements Clock {
  private final SnapshotLeases leases = new SnapshotLeases(this, null);

  @Override
  public long getMonotonicNanos() {
    return 0;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  @Test
  void sharedPinEndsOnlyWhenAllItsAttemptsHaveFailed() {
    execute(AdminOperation.SNAPSHOT_PIN, 101);
    assertThat(execute(AdminOperation.SNAPSHOT_PIN, 102)).containsValue(Value.from(101));

    execute(AdminOperation.SNAPSHOT_UNPIN, 101);
    assertThat(execute(AdminOperation.SNAPSHOT_PIN, 103)).containsValue(Value.from(101));

    execute(AdminOperation.SNAPSHOT_UNPIN, 102);
    execute(AdminOperation.SNAPSHOT_UNPIN, 103);
    assertThat(execute(AdminOperation.SNAPSHOT_PIN, 104)).containsValue(Value.from(104));
  }

  private Map<String, Value> execute(AdminOperation operation, long pinId) {
    Value arguments = Value.from(Map.of(SnapshotId.PIN_ID, pinId, SnapshotId.REQUEST_HASH, "hash"));
    return leases.execute(operation, new AdminArguments(arguments)).asMap();
  }
}
