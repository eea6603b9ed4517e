package io.curie.shard.routing;

import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.partition.Partitions;
import io.curie.partition.leader.PostingGrants;
import io.curie.records.IndexPrefix;
import io.curie.records.TermEntry;
import io.curie.shard.replica.QueryExecutor;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.Row;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.ReadOwnedPage;
import io.curie.shard.rpc.ReplicaRequest.RevokePostings;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Postings partitioned by term. The leader of the partition that a term hashes to holds the term's
 * first postings, as {@link PostingGrants} of the records' leaders, and answers a page after one
 * read barrier. It learns of additions from its {@link TermDirectory}, and reads a partition's
 * postings again after an addition or a revocation.
 */
public final class TermOwner implements PostingGrants.Revoker {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_TERM_COUNT = 4096;
  private static final int MIN_NODE_COUNT = 7;
  private static final RecordKey BARRIER_KEY = RecordKey.of("", "");

  /** One partition's postings of a term; null while they are being read. */
  private static final class Slot {
    @Nullable List<Row> rows;
  }

  private record Term(
      PageSource.Matches source, int limit, PostingGrants leadership, Map<Integer, Slot> slots) {}

  private final SiteClient siteClient;
  private final Partitions partitions;
  private final TermDirectory directory;
  private final QueryExecutor queries;
  private final int partitionCount;
  private final SequencedMap<Long, Term> terms = new LinkedHashMap<>();

  public TermOwner(
      SiteClient siteClient,
      Partitions partitions,
      TermDirectory directory,
      QueryExecutor queries) {
    this.siteClient = siteClient;
    this.partitions = partitions;
    this.directory = directory;
    this.queries = queries;
    partitionCount = siteClient.environment().cluster().partitionCount();
    directory.setListener(this::dropChangedSlots);
  }

  /** Sends {@code request} to its term's owner, once. */
  public static void callOwner(
      SiteClient siteClient, ReadOwnedPage request, Consumer<ReplicaReply> callback) {
    int slice =
        TermFilter.getSlice(
            computeHash(request.source()), siteClient.environment().cluster().partitionCount());
    callLeader(siteClient, slice, request, callback);
  }

  public void readPage(ReadOwnedPage request, Consumer<ReplicaReply> callback) {
    long hash = computeHash(request.source());
    confirmLeadership(
        TermFilter.getSlice(hash, partitionCount),
        callback,
        leadership -> {
          Term term = terms.get(hash);
          if (term == null
              || !term.leadership().equals(leadership)
              || term.limit() != request.limit()
              || !term.source().equals(request.source())) {
            term = new Term(request.source(), request.limit(), leadership, new HashMap<>());
          }
          terms.putLast(hash, term);
          if (terms.size() > MAX_TERM_COUNT) {
            terms.pollFirstEntry();
          }
          new OwnedRead(request, hash, term, callback).continueRead();
        });
  }

  /** Reads one partition's postings on its leader, and grants them if none is about to change. */
  public void grantPostings(ReplicaRequest.GrantPostings request, Consumer<ReplicaReply> callback) {
    int partition = request.read().partitions().nextSetBit(0);
    var source = (PageSource.Matches) request.read().source();
    queries.readPage(
        request.read(),
        reply -> {
          Partition replica = partitions.get(partition);
          if (!(reply instanceof ReplicaReply.Page page) || replica == null) {
            callback.accept(reply);
            return;
          }
          var indexTerms = new IndexTerms(source.index().fields());
          List<RecordKey> keys = page.rows().stream().map(row -> row.hit().key()).toList();
          var query = indexTerms.createQuery(source.where());
          PostingGrants grants = replica.findPostingGrants();
          boolean isGranted =
              grants != null
                  && !replica.isCatchingUp()
                  && keys.stream()
                      .allMatch(
                          key ->
                              !replica.mayHavePendingChange(key)
                                  && query.matches(replica.getRecord(key)))
                  && grants.tryGrant(computeHash(source), indexTerms, keys);
          callback.accept(new ReplicaReply.Granted(page, isGranted));
        });
  }

  public void revokePostings(RevokePostings request, Consumer<ReplicaReply> callback) {
    confirmLeadership(
        request.slice(),
        callback,
        _ -> {
          if (request.isAll()) {
            terms.values().forEach(term -> term.slots().remove(request.partition()));
          } else {
            dropSlot(request.hash(), request.partition());
          }
          callback.accept(new ReplicaReply.Confirmed());
        });
  }

  @Override
  public void revokeTerm(int partition, long termHash, Runnable onRevoked) {
    sendRevocation(
        new RevokePostings(
            TermFilter.getSlice(termHash, partitionCount), partition, termHash, false),
        onRevoked);
  }

  @Override
  public void revokeAll(int partition, Runnable onRevoked) {
    if (siteClient.selector().getNodeCount() < MIN_NODE_COUNT) {
      onRevoked.run();
      return;
    }
    int[] pendingCount = {partitionCount};
    for (int slice = 0; slice < partitionCount; slice++) {
      sendRevocation(
          new RevokePostings(slice, partition, 0, true),
          () -> {
            if (--pendingCount[0] == 0) {
              onRevoked.run();
            }
          });
    }
  }

  private void sendRevocation(RevokePostings request, Runnable onRevoked) {
    callLeader(
        siteClient,
        request.slice(),
        request,
        reply -> {
          if (reply instanceof ReplicaReply.Confirmed) {
            onRevoked.run();
          } else {
            siteClient.schedule(SiteClient.RETRY_DELAY, () -> sendRevocation(request, onRevoked));
          }
        });
  }

  private static void callLeader(
      SiteClient siteClient,
      int partition,
      ReplicaRequest request,
      Consumer<ReplicaReply> callback) {
    var leader = siteClient.selector().selectLeader(partition);
    siteClient
        .calls()
        .call(
            leader,
            request,
            siteClient.getDeadlineNanos(CALL_TIMEOUT),
            reply -> {
              if (reply instanceof ReplicaReply.NotLeader
                  || reply instanceof ReplicaReply.Unknown
                  || reply instanceof ReplicaReply.NotSent) {
                siteClient.selector().reportLeaderMiss(partition, leader, reply);
              }
              callback.accept(reply);
            });
  }

  private void confirmLeadership(
      int slice, Consumer<ReplicaReply> onFailure, Consumer<PostingGrants> action) {
    Partition replica = partitions.get(slice);
    PostingGrants leadership = replica == null ? null : replica.findPostingGrants();
    if (replica == null || leadership == null) {
      onFailure.accept(new ReplicaReply.NotLeader(replica == null ? -1 : replica.getLeaderNode()));
      return;
    }
    replica.awaitReadable(
        BARRIER_KEY,
        isReadable -> {
          if (isReadable && leadership.equals(replica.findPostingGrants())) {
            action.accept(leadership);
          } else {
            onFailure.accept(new ReplicaReply.NotLeader(replica.getLeaderNode()));
          }
        });
  }

  private void dropChangedSlots(BitSet polled, ReplicaReply.Terms reply) {
    reply
        .entries()
        .forEach(entry -> dropSlot(TermEntry.getHash(entry), TermEntry.getPartition(entry)));
    if (reply.hasGap()
        || reply.entries().stream()
            .anyMatch(entry -> TermEntry.getHash(entry) == TermEntry.ANY_TERM_HASH)) {
      terms.values().forEach(term -> term.slots().keySet().removeIf(polled::get));
    }
  }

  private void dropSlot(long hash, int partition) {
    Term term = terms.get(hash);
    if (term != null) {
      term.slots().remove(partition);
    }
  }

  private static long computeHash(PageSource.Matches source) {
    return IndexPrefix.of(source.index(), source.where()).computeHash(source.where());
  }

  /** Collects a page in the order of partitions, from the slots as of the owner's barrier. */
  private final class OwnedRead {
    final ReadOwnedPage request;
    final Term term;
    final Consumer<ReplicaReply> callback;
    final ReplicaReply.Route route;
    final Map<Integer, List<Row>> known = new HashMap<>();
    int partitionEnd;
    int pendingCount;
    boolean hasFailed;

    OwnedRead(ReadOwnedPage request, long hash, Term term, Consumer<ReplicaReply> callback) {
      this.request = request;
      this.term = term;
      this.callback = callback;
      IndexPrefix prefix = IndexPrefix.of(request.source().index(), request.source().where());
      route = (ReplicaReply.Route) directory.findRoute(new ReplicaRequest.FindRoute(prefix, hash));
      BitSet fresh = directory.listFreshPartitions(prefix, hash);
      term.slots()
          .forEach(
              (partition, slot) -> {
                if (slot.rows != null && fresh.get(partition)) {
                  known.put(partition, slot.rows);
                }
              });
      partitionEnd = request.fanOut() * partitionCount / siteClient.selector().getCoverSize() + 1;
    }

    void continueRead() {
      List<Row> rows = new ArrayList<>();
      List<Integer> missing = new ArrayList<>();
      BitSet candidates = route.partitions();
      for (int id = candidates.nextSetBit(0);
          id >= 0
              && id < partitionCount
              && rows.size() <= request.limit()
              && (id < partitionEnd || missing.isEmpty());
          id = candidates.nextSetBit(id + 1)) {
        List<Row> held = known.get(id);
        if (held == null) {
          missing.add(id);
        } else {
          rows.addAll(held);
        }
      }
      if (hasFailed) {
        callback.accept(new ReplicaReply.Unreadable(candidates));
      } else if (missing.isEmpty()) {
        callback.accept(
            new ReplicaReply.OwnedPage(
                rows.subList(0, Math.min(rows.size(), request.limit() + 1)), route.asOfMillis()));
      } else {
        partitionEnd = Math.min(partitionCount, 2 * partitionEnd);
        pendingCount = missing.size();
        missing.forEach(this::fetchPostings);
      }
    }

    void fetchPostings(int partition) {
      var slot = new Slot();
      term.slots().put(partition, slot);
      var subset = new BitSet();
      subset.set(partition);
      // The directory may have reported an addition of the latest admission.
      var read =
          new ReplicaRequest.ReadPage(
              subset,
              request.source(),
              null,
              request.limit() + 1,
              false,
              null,
              Partition.CURRENT_EPOCH);
      callLeader(
          siteClient,
          partition,
          new ReplicaRequest.GrantPostings(read),
          reply -> {
            if (reply instanceof ReplicaReply.Granted(var page, boolean isGranted)
                && (page.end() == null || page.rows().size() > request.limit())) {
              known.put(partition, page.rows());
              slot.rows = isGranted ? page.rows() : null;
            } else {
              hasFailed = true;
            }
            if (--pendingCount == 0) {
              continueRead();
            }
          });
    }
  }
}
