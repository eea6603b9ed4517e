package io.curie.raft;

import io.curie.raft.RaftMessage.LogOffer;
import io.curie.raft.RaftMessage.VoteRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assembles a complete log in a candidate, if the replicas with the latest entries have lost
 * earlier ones. A candidate only ever exchanges its log for a more up-to-date prefix of some
 * leader's log, which contains each committed entry that it had.
 */
final class LogRepair {
  private static final int MAX_OFFER_BYTES = 256 << 10;

  private final LocalReplica local;

  LogRepair(LocalReplica local) {
    this.local = local;
  }

  /** Sends {@code candidate} what continues its log. */
  void offerEntries(int candidate, VoteRequest preVote) {
    long term = Math.max(local.getTerm(), preVote.term() - 1);
    LogOffer offer = createOffer(term, preVote.lastIndex(), preVote.lastTerm());
    if (offer != null) {
      local.send(candidate, offer);
    }
    for (LogOffer update :
        local.host.readDetachedUpdates(preVote.lastIndex(), preVote.lastTerm())) {
      local.send(candidate, update.withTerm(term));
    }
  }

  /** Continues the log with some detached entries, if those before them have arrived. */
  void attachDetachedLog() {
    if (local.state.detachedLog != null) {
      RaftLog log = local.log;
      local
          .host
          .readDetachedUpdates(log.getLastIndex(), log.getLastTerm())
          .forEach(this::acceptOffer);
      local.state.releaseDetachedLog();
    }
  }

  /** Adopts the entries of {@code offer} if they make the log more up to date, and says whether. */
  boolean acceptOffer(LogOffer offer) {
    RaftLog log = local.log;
    List<Entry> entries = offer.entries();
    long index = offer.previousIndex();
    if (!local.hasDurableState()
        || !local.host.hasDiskReserve()
        || entries.isEmpty()
        || !log.contains(index, offer.previousTerm())
        || log.endsAfter(index + entries.size() - 1, entries.getLast().term())) {
      return false;
    }
    for (Entry entry : entries) {
      if (!log.matches(index + 1, entry.term())) {
        // An entry may be committed although a leader of a later term had another in its place.
        if (index < local.state.commitIndex) {
          return false;
        }
        if (index < log.getLastIndex()) {
          local.truncateLog(index);
        }
        log.append(entry);
      }
      index++;
    }
    // Applied entries can leave the memory, however many are to come.
    local.advanceCommitIndex(Math.min(offer.commitIndex(), index));
    return true;
  }

  /** Returns the log's entries after the last that a log with that end may share. */
  private @Nullable LogOffer createOffer(long term, long lastIndex, long lastTerm) {
    RaftLog source = local.log;
    long index = Math.min(lastIndex, source.getLastIndex());
    while (index >= source.getBaseIndex() && source.getTerm(index) > lastTerm) {
      index--;
    }
    if (index < source.getBaseIndex() || !source.endsAfter(lastIndex, lastTerm)) {
      return null;
    }
    long endIndex = index + 1;
    while (endIndex < source.getLastIndex()
        && source.getSizeBytes(index, endIndex) < MAX_OFFER_BYTES) {
      endIndex++;
    }
    return new LogOffer(
        term,
        index,
        source.getTerm(index),
        source.getEntries(index, endIndex),
        local.state.commitIndex);
  }
}
