package io.curie.simulator;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.curie.crdt.RecordKey;
import io.curie.crdt.Restriction;
import io.curie.protocol.Attribution;
import io.curie.protocol.FieldChange;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.Partitioner;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.records.HistoryRows;
import io.curie.records.RecordStore;
import io.curie.shard.gateway.LocalCaller;
import io.curie.simulator.HistoryLossDetector.Origin;
import io.curie.storage.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the records' histories. Each request names the ids of its writes as its user. A complete
 * history has each write once, after its causes and with its edits; an erased record has none; and
 * all sites agree.
 */
final class RecordHistoryChecker {
  private static final int RETENTION_DAYS = 30;

  private final SimulatedCluster cluster;
  private final History history;
  private final HistoryLossDetector losses;

  RecordHistoryChecker(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    losses = new HistoryLossDetector(cluster);
    cluster.getNetwork().addObserver(losses);
  }

  static Request.PutTable createDefinition(boolean hasSafeWrites) {
    return new Request.PutTable(Schema.TABLE, hasSafeWrites, null, RETENTION_DAYS);
  }

  static Request addAttribution(List<Write> writes, Request request) {
    String user = Joiner.on(' ').join(Lists.transform(writes, write -> write.id));
    return new Attribution(user, writes.getFirst().id % 4 == 0 ? "import" : null).applyTo(request);
  }

  void startRead(SiteClient client, String key, RandomSource random) {
    History.Read read = history.startRead(client.getSite(), null);
    Restriction restriction = random.nextBoolean(0.3) ? AccessChecker.READER : Restriction.NONE;
    int limit = (int) random.nextLogUniform(4, 1000);
    readPages(
        client, read, restriction, new ReadHistory(Schema.TABLE, key, limit, null), List.of());
  }

  private void readPages(
      SiteClient client,
      History.Read read,
      Restriction restriction,
      ReadHistory request,
      List<HistoryPage> earlierPages) {
    client.submit(
        request,
        LocalCaller.NODE.withRestriction(restriction),
        response -> {
          if (!(response instanceof HistoryPage page)) {
            return;
          }
          List<HistoryPage> pages = new ArrayList<>(earlierPages);
          pages.add(page);
          if (page.cursor() != null) {
            var next = new ReadHistory(Schema.TABLE, request.key(), request.limit(), page.cursor());
            readPages(client, read, restriction, next, pages);
            return;
          }
          List<HistoryEntry> entries =
              pages.stream().flatMap(each -> each.entries().stream()).toList();
          checkEntries(read, request.key(), entries, restriction);
          if (restriction.isEmpty() && pages.stream().allMatch(HistoryPage::isComplete)) {
            checkCompleteness(read, request.key(), entries, Set.of());
          }
        });
  }

  /**
   * Returns why the sites' histories of {@code keys} have not converged, or null. A partition may
   * stay incomplete only for a lost site, and only if it lacks an entry of that site or the loss
   * met an open gap.
   */
  @Nullable String findDifference(List<String> keys) {
    Set<Origin> incompleteOrigins = new LinkedHashSet<>();
    Set<Origin> lostOrigins = new HashSet<>();
    for (String key : keys) {
      List<HistoryEntry> expected = null;
      for (int site = 0; site < cluster.getSiteCount(); site++) {
        History.Read read = history.startConvergedRead(site);
        Set<String> pendingSites = new HashSet<>();
        List<HistoryEntry> entries = readHistory(site, key, pendingSites);
        if (entries == null) {
          return "site=%d returns no history of key=%s".formatted(site, key);
        }
        for (String name : pendingSites) {
          int pendingSite = Integer.parseInt(name.substring("site".length()));
          incompleteOrigins.add(new Origin(pendingSite, getPartition(key)));
        }
        checkEntries(read, key, entries, Restriction.NONE);
        for (Write write : checkCompleteness(read, key, entries, pendingSites)) {
          if (write.wipeCount == cluster.getWipeCount(write.site)) {
            return "site=%d still lacks the entry of %s".formatted(site, write);
          }
          lostOrigins.add(new Origin(write.site, getPartition(key)));
        }
        if (expected != null && !expected.equals(entries)) {
          return "the history of key=%s has users=%s in site=0 and users=%s in site=%d"
              .formatted(key, listUsers(expected), listUsers(entries), site);
        }
        expected = entries;
        checkErasure(site, read, key);
      }
    }
    for (Origin origin : incompleteOrigins) {
      if (cluster.getWipeCount(origin.site()) == 0
          || !(lostOrigins.contains(origin) || losses.wasInterrupted(origin))) {
        return "the history of %s is incomplete, but no entry was lost".formatted(origin);
      }
    }
    return null;
  }

  private int getPartition(String key) {
    return Partitioner.getPartition(Schema.TABLE, key, cluster.getSettings().partitionCount());
  }

  /**
   * Returns the entries of all pages, or null if one fails, and adds their {@code pendingSites}.
   */
  private @Nullable List<HistoryEntry> readHistory(int site, String key, Set<String> pendingSites) {
    List<HistoryEntry> entries = new ArrayList<>();
    byte[] cursor = null;
    do {
      Response response = cluster.call(site, new ReadHistory(Schema.TABLE, key, 10_000, cursor));
      if (!(response instanceof HistoryPage page)) {
        return null;
      }
      pendingSites.addAll(page.pendingSites());
      entries.addAll(page.entries());
      cursor = page.cursor();
    } while (cursor != null);
    return entries;
  }

  private void checkEntries(
      History.Read read, String key, List<HistoryEntry> entries, Restriction restriction) {
    String location = " in site=%d key=%s users=%s".formatted(read.site(), key, listUsers(entries));
    if (!entries.isEmpty() && history.isErased(read, key)) {
      throw new Violation("history", "an erased record has entries" + location);
    }
    List<Write> newerWrites = new ArrayList<>();
    for (HistoryEntry entry : entries) {
      Write write = findWrite(key, entry);
      if (write.isRejected) {
        throw new Violation("history", write + " was not applied, but is listed" + location);
      }
      // A salvage may hold another attempt of a write that may be lost.
      // The history lists both commits of a batch if the repetition was replicated first.
      for (Write newer : write.mayBeLost || write.isInImage ? List.<Write>of() : newerWrites) {
        if (newer.equals(write)
            || (write.causes.isDurable(newer)
                && newer.site == write.site
                && newer.wipeCount == write.wipeCount)) {
          throw new Violation("history", write + " is repeated or precedes a cause" + location);
        }
      }
      newerWrites.add(write);
      checkChanges(write, entry, restriction);
    }
  }

  private static void checkChanges(Write write, HistoryEntry entry, Restriction restriction) {
    boolean isValid = entry.site().equals("site" + write.site);
    boolean hasTrace = write.kind != Write.Kind.UPDATE;
    for (FieldChange change : entry.changes()) {
      isValid &= !restriction.hidesField(change.field());
      hasTrace |=
          change.field().equals(Schema.TRACE) && change.added().equals(List.of(Value.of(write.id)));
      for (FieldEdit edit : write.edits) {
        if (edit.path().equals(change.field()) && edit instanceof FieldEdit.SetValue set) {
          isValid &= change.after().contains(set.value());
        }
      }
      // The restricted token sees only the writes to an open record.
      if (restriction.limitsRecords() && change.field().equals(Schema.STATUS)) {
        isValid &=
            change.after().contains(AccessChecker.OPEN)
                && (change.before().contains(AccessChecker.OPEN)
                    || entry.operation() == HistoryEntry.Operation.CREATE);
      }
    }
    if (!isValid || !hasTrace) {
      throw new Violation("history", "the entry of " + write + " differs from its edits: " + entry);
    }
  }

  /** Returns the writes without an entry, and throws unless {@code pendingSites} names theirs. */
  private List<Write> checkCompleteness(
      History.Read read, String key, List<HistoryEntry> entries, Set<String> pendingSites) {
    Set<Write> listed = new HashSet<>(Lists.transform(entries, entry -> findWrite(key, entry)));
    List<Write> missing = new ArrayList<>();
    for (Write write : history.mayBeErased(key) ? List.<Write>of() : history.listUpdates(key)) {
      if (read.visible().isDurable(write) && !listed.contains(write)) {
        if (!pendingSites.contains("site" + write.site)) {
          throw new Violation(
              "history",
              "%s is missing in site=%d key=%s writes=%s"
                  .formatted(write, read.site(), key, listed));
        }
        missing.add(write);
      }
    }
    if (pendingSites.isEmpty() && !history.mayBeErased(key)) {
      checkDeletes(read, key, listed);
    }
    return missing;
  }

  /** A delete has an entry if it has removed an update. */
  private void checkDeletes(History.Read read, String key, Set<Write> listed) {
    if (history.listDeletes(key).stream().anyMatch(delete -> delete.mayBeLost)) {
      return;
    }
    for (Write update : history.listUpdates(key)) {
      if (read.visible().isDurable(update)
          && read.visible().isDeleted(update)
          && listed.stream()
              .noneMatch(write -> write.kind == Write.Kind.DELETE && write.mayObserve(update))) {
        throw new Violation(
            "history",
            "the delete of %s is missing in site=%d key=%s writes=%s"
                .formatted(update, read.site(), key, listed));
      }
    }
  }

  private void checkErasure(int site, History.Read read, String key) {
    int partition = getPartition(key);
    for (SimulatedNode node :
        history.isErased(read, key) ? cluster.getNodes(site) : List.<SimulatedNode>of()) {
      for (Store store : node.getStores()) {
        var recordKey = RecordKey.of(Schema.TABLE, key);
        if (RecordStore.read(store, partition, recordKey).isErased()
            && HistoryRows.hasRows(store, partition, recordKey)) {
          throw new Violation("history", node + " stores rows of the erased key=" + key);
        }
      }
    }
  }

  private Write findWrite(String key, HistoryEntry entry) {
    return Splitter.on(' ')
        .splitToStream(Objects.requireNonNull(entry.user()))
        .map(id -> history.getWrite(Integer.parseInt(id)))
        .filter(write -> write.key.equals(key))
        .findFirst()
        .orElseThrow(() -> new Violation("history", "key=" + key + " has another key's " + entry));
  }

  private static List<String> listUsers(List<HistoryEntry> entries) {
    return entries.stream().map(entry -> Objects.requireNonNull(entry.user())).toList();
  }
}
