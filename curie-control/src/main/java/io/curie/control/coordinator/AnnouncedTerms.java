package io.curie.control.coordinator;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.CoordinatorTermMark.Match;
import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.control.coordinator.CoordinatorMessage.ForwardedTerms;
import io.curie.crdt.VersionVector;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What the coordinator has told one shard of the site's {@link CoordinatorTermHistory}. */
public final class AnnouncedTerms {
  private record View(VersionVector vector, CoordinatorTermHistory terms) {
    int getTermId(int actor, long epoch) {
      return epoch <= vector.get(actor)
          ? terms.getTermId(actor, epoch)
          : CoordinatorTermHistory.UNKNOWN;
    }
  }

  private static final int MAX_REPLY_COUNT = 4096;

  private final SequencedMap<CoordinatorTermMark, Match> repliedMatches = new LinkedHashMap<>();
  private View latest = new View(VersionVector.EMPTY, CoordinatorTermHistory.EMPTY);
  private View complete = latest;

  // The last call of listMarks, whose argument all reads in an epoch share.
  private @Nullable VersionVector cachedEpochs;
  private List<CoordinatorTermMark> cachedMarks = List.of();

  public void recordAnnouncement(Announcement announcement) {
    recordTerms(
        new ForwardedTerms(
            announcement.epoch().vector(), announcement.terms(), announcement.hasAllTerms()));
  }

  /** Returns the messages that give another shard this one's knowledge. */
  public List<ForwardedTerms> listForwardedTerms() {
    return List.of(
        new ForwardedTerms(complete.vector(), complete.terms(), /* hasAllTerms= */ true),
        new ForwardedTerms(latest.vector(), latest.terms(), /* hasAllTerms= */ false));
  }

  public void recordTerms(ForwardedTerms announcement) {
    VersionVector vector = announcement.vector();
    if (vector.covers(latest.vector())) {
      latest = new View(vector, announcement.terms());
      complete = announcement.hasAllTerms() ? latest : complete;
      cachedEpochs = null;
    }
  }

  /** Implements {@link io.curie.control.api.EpochService#listTermMarks}. */
  public List<CoordinatorTermMark> listMarks(VersionVector epochs) {
    if (!Objects.equals(epochs, cachedEpochs)) {
      VersionVector announced = epochs.min(latest.vector());
      List<CoordinatorTermMark> marks = new ArrayList<>();
      for (int index = 0; index < announced.size(); index++) {
        int actor = announced.getActor(index);
        int termId = getTermId(actor, announced.get(actor));
        if (termId != CoordinatorTermHistory.UNKNOWN) {
          marks.add(new CoordinatorTermMark(actor, announced.get(actor), termId));
        }
      }
      cachedEpochs = epochs;
      cachedMarks = List.copyOf(marks);
    }
    return cachedMarks;
  }

  public void recordReply(CoordinatorMessage.TermReply reply) {
    repliedMatches.put(
        reply.mark(), reply.isOtherBranch() ? Match.OTHER_BRANCH : Match.SAME_BRANCH);
    if (repliedMatches.size() > MAX_REPLY_COUNT) {
      repliedMatches.pollFirstEntry();
    }
  }

  /** Runs {@code sendRequest} if only the control group can tell. */
  public Match matchMark(CoordinatorTermMark mark, Runnable sendRequest) {
    int termId = getTermId(mark.actor(), mark.epoch());
    if (termId != CoordinatorTermHistory.UNKNOWN) {
      return termId == mark.termId() ? Match.SAME_BRANCH : Match.OTHER_BRANCH;
    }
    if (latest.terms().getTermId(mark.actor(), mark.epoch()) == mark.termId()) {
      return Match.SAME_BRANCH;
    }
    if (mark.epoch() <= complete.vector().get(mark.actor()) && !repliedMatches.containsKey(mark)) {
      sendRequest.run();
    }
    return repliedMatches.getOrDefault(mark, Match.UNDECIDED);
  }

  private int getTermId(int actor, long epoch) {
    int termId = latest.getTermId(actor, epoch);
    return termId == CoordinatorTermHistory.UNKNOWN ? complete.getTermId(actor, epoch) : termId;
  }
}
