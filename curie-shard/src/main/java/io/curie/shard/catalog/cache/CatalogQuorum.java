package io.curie.shard.catalog.cache;

import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.runtime.Address;
import io.curie.shard.rpc.CatalogCopy;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * The copies of the catalog on the first shards of the control members. A change is acknowledged
 * only once a majority has it on disk, so the newest copy of any majority has every such change.
 */
record CatalogQuorum(SiteClient siteClient, SiteDirectory directory, EpochService epochs) {
  private static final Duration READ_TIMEOUT = Duration.ofMillis(400);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  boolean isLocalShardMember() {
    return directory.hasLayout() && listMembers().contains(siteClient.environment().address());
  }

  /**
   * Passes the members' copies to {@code callback}, with the definitions of those that are newer
   * than the version in {@code request}. A minority's are withheld, or a wiped member would vouch
   * for one.
   */
  void readCopies(
      ReplicaRequest.ReadCatalogCopy request, Consumer<List<ReplicaReply.Definitions>> callback) {
    // This fails for a shard that reaches only former members, or those with rolled-back disks.
    epochs.readCurrentEpoch(
        epoch -> {
          if (epoch == null) {
            callback.accept(List.of());
          } else {
            readMembers(request, callback);
          }
        });
  }

  private void readMembers(
      ReplicaRequest.ReadCatalogCopy request, Consumer<List<ReplicaReply.Definitions>> callback) {
    List<Address> members = listMembers();
    List<ReplicaReply> replies = new ArrayList<>();
    List<ReplicaReply.Definitions> copies = new ArrayList<>();
    callMembers(
        members,
        request,
        READ_TIMEOUT,
        reply -> {
          replies.add(reply);
          if (reply instanceof ReplicaReply.Definitions copy
              && copy.version() != CatalogCopy.NO_VERSION) {
            copies.add(copy);
          }
          if (replies.size() == members.size()) {
            callback.accept(copies.size() > members.size() / 2 ? copies : List.of());
          }
        });
  }

  /** Tells {@code callback} whether a majority has {@code copy}, or a newer one, on disk. */
  void writeCopy(CatalogCopy copy, Consumer<Boolean> callback) {
    List<Address> members = listMembers();
    List<Boolean> results = new ArrayList<>();
    callMembers(
        members,
        new ReplicaRequest.StoreCatalogCopy(copy),
        WRITE_TIMEOUT,
        reply -> {
          if (hasMajority(results, members)) {
            return;
          }
          results.add(reply instanceof ReplicaReply.Confirmed);
          if (hasMajority(results, members) || results.size() == members.size()) {
            callback.accept(hasMajority(results, members));
          }
        });
  }

  private static boolean hasMajority(List<Boolean> results, List<Address> members) {
    return Collections.frequency(results, true) > members.size() / 2;
  }

  private void callMembers(
      List<Address> members,
      ReplicaRequest request,
      Duration timeout,
      Consumer<ReplicaReply> onReply) {
    long deadlineNanos = siteClient.getDeadlineNanos(timeout);
    members.forEach(
        member -> siteClient.callAcrossRestart(member, request, deadlineNanos, onReply));
  }

  private List<Address> listMembers() {
    int site = siteClient.environment().address().site();
    return directory.getLayout().register().members().stream()
        .map(node -> new Address(site, node, 0))
        .toList();
  }
}
