package io.curie.simulator;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Value;
import io.curie.records.HistoryRows;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the change feed names every record that differs between two backups of one site,
 * because an incremental backup reads no others. It gives up if a request fails.
 */
record IncrementalBackupCheck(Backups backups, int site) {
  private static final Map<String, ?> LEASE = Map.of("request_id", 2);

  void run(Runnable betweenBackups) {
    Map<String, Value> pin = acquirePin();
    Backups.Image first = readImage(pin);
    Map<Integer, Value> positions = new TreeMap<>();
    for (int partition = 0; first != null && partition < first.partitions().size(); partition++) {
      Map<String, Value> page = listChanges(pin, partition, Map.of());
      if (page != null) {
        positions.put(partition, AdminCalls.getMember(page, "end"));
      }
    }
    releasePin();
    betweenBackups.run();
    Map<String, Value> secondPin = acquirePin();
    Backups.Image second = readImage(secondPin);
    if (first != null && second != null) {
      positions.forEach(
          (partition, position) ->
              checkPartition(
                  secondPin,
                  partition,
                  position,
                  first.partitions().get(partition),
                  second.partitions().get(partition)));
    }
    releasePin();
  }

  private void checkPartition(
      Map<String, Value> pin,
      int partition,
      Value start,
      Backups.PartitionImage first,
      Backups.PartitionImage second) {
    Set<RecordKey> missedKeys = new TreeSet<>(first.records().keySet());
    missedKeys.addAll(second.records().keySet());
    missedKeys.removeIf(
        key ->
            first.get(key).getDigest() == second.get(key).getDigest()
                && first.get(key).getFrontier().covers(second.get(key).getFrontier()));
    // The erasure is named, and a restore of it removes the record's history.
    missedKeys.removeIf(
        key -> HistoryRows.isRowKey(key) && second.get(HistoryRows.getRecordKey(key)).isErased());
    for (Value position = start; !missedKeys.isEmpty(); ) {
      Map<String, Value> page = listChanges(pin, partition, Map.of("after", position));
      if (page == null || Value.NULL.equals(page.get("next"))) {
        return;
      }
      AdminArguments.openEncoded(AdminCalls.getMember(page, "keys").asString())
          .readList(RecordKey::decode)
          .forEach(missedKeys::remove);
      position = AdminCalls.getMember(page, "next");
      if (position.equals(page.get("end")) && !missedKeys.isEmpty()) {
        throw new Violation(
            "durability", "an incremental backup of site=" + site + " misses " + missedKeys);
      }
    }
  }

  private @Nullable Map<String, Value> listChanges(
      Map<String, Value> pin, int partition, Map<String, ?> start) {
    Map<String, Object> arguments = new HashMap<>(start);
    arguments.putAll(Map.of("id", AdminCalls.getMember(pin, "id"), "partition", partition));
    return backups.admin().tryCall(site, "backup.list_changes", arguments);
  }

  private Backups.@Nullable Image readImage(Map<String, Value> pin) {
    return backups.tryReadPin(site, pin);
  }

  private Map<String, Value> acquirePin() {
    return backups.admin().callUntil(site, "backup.pin", LEASE, result -> result.containsKey("id"));
  }

  private void releasePin() {
    backups.releasePin(site, LEASE);
  }
}
