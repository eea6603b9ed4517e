package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupMessage.GroupStatus;
import io.curie.multiraft.GroupMessage.StatusReply;
import io.curie.multiraft.GroupMessage.StatusRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Connects the exchanges of a reader and a responder by a network that the test controls. */
final class StatusExchangeTest {
  private static final int GROUP_COUNT = 4;

  private final Random random = new Random(1);
  private long nextRound;
  private StatusExchange reader = startReader();
  private StatusExchange responder = startResponder();

  @Test
  void replyListsOnlyChangedGroups() {
    for (int groupId = 0; groupId < 1000; groupId++) {
      responder.getRow(groupId).publishStatus(1, 5, 0);
    }
    assertThat(runRound(0).statuses()).hasSize(1000);

    responder.getRow(3).publishStatus(1, 5, 0);
    responder.getRow(7).publishStatus(1, 6, 0);
    responder.getRow(7).publishStatus(1, 8, 0);

    assertThat(runRound(0).statuses()).containsExactly(new GroupStatus(7, 1, 8, 0));
    assertThat(runRound(0).statuses()).isEmpty();
    assertThat(reader.getRow(999).getCommitIndex()).isEqualTo(5);
    assertThat(reader.getRow(999).getRound()).isEqualTo(nextRound - 1);
  }

  @Test
  void restartedResponderReplacesWholeCopy() {
    responder.getRow(0).publishStatus(1, 5, 0);
    runRound(0);
    responder = startResponder();
    responder.getRow(1).publishStatus(2, 5, 0);

    runRound(0);

    assertThat(readCopiedTerms()).containsExactly(0, 2, 0, 0);
  }

  @Test
  void changesOfFormerTableAreIgnored() {
    responder.getRow(0).publishStatus(1, 5, 0);
    runRound(0);
    StatusRequest delayedRequest = startRound();
    responder.getRow(0).publishStatus(2, 5, 0);
    responder.onRequest(startRound());
    StatusReply delayedReply = responder.pollReply(0);
    responder = startResponder();
    responder.getRow(1).publishStatus(3, 5, 0);
    responder.onRequest(delayedRequest);

    reader.onReply(responder.pollReply(0), _ -> {});
    reader.onReply(delayedReply, _ -> {});

    assertThat(readCopiedTerms()).containsExactly(0, 3, 0, 0);
    assertThat(reader.getAnsweredRound()).isEqualTo(delayedRequest.round());
  }

  @Test
  void readTagExpiresWithoutChangeOfStatus() {
    responder.getRow(0).publishStatus(1, 5, 9);
    runRound(8);
    assertThat(reader.getRow(0).getReadTag()).isEqualTo(9);

    assertThat(runRound(9).statuses()).isEmpty();
    assertThat(reader.getRow(0).getReadTag()).isZero();
  }

  /** Each change publishes a new term, so a term identifies the times at which it was current. */
  @Test
  void copyIsNeverOlderThanItsRoundUnderLossReorderingAndRestarts() {
    List<long[]> termsByStep = new ArrayList<>();
    Map<Long, Integer> startStepsByRound = new HashMap<>();
    List<StatusRequest> requests = new ArrayList<>();
    List<StatusReply> replies = new ArrayList<>();
    long[] terms = new long[GROUP_COUNT];
    int acceptedCount = 0;
    for (int step = 0; step < 100_000; step++) {
      termsByStep.add(terms.clone());
      int choice = random.nextInt(100);
      if (choice < 2) {
        responder = startResponder();
        terms = new long[GROUP_COUNT];
      } else if (choice < 3) {
        reader = startReader();
        startStepsByRound.clear();
      } else if (choice < 25) {
        int groupId = random.nextInt(GROUP_COUNT);
        terms[groupId] = step + 1;
        responder.getRow(groupId).publishStatus(terms[groupId], 0, 0);
      } else if (choice < 50 || requests.isEmpty()) {
        startStepsByRound.put(nextRound, step);
        requests.add(startRound());
      } else if (choice < 75 || replies.isEmpty()) {
        responder.onRequest(pickRecentMessage(requests));
        replies.add(responder.pollReply(0));
      } else {
        long previousRound = reader.getAnsweredRound();
        reader.onReply(pickRecentMessage(replies), _ -> {});
        if (reader.getAnsweredRound() != 0) {
          assertThat(startStepsByRound).containsKey(reader.getAnsweredRound());
          int startStep = startStepsByRound.get(reader.getAnsweredRound());
          assertThat(termsByStep.subList(startStep, step + 1)).contains(readCopiedTerms());
        }
        acceptedCount += reader.getAnsweredRound() > previousRound ? 1 : 0;
      }
    }
    assertThat(acceptedCount).isGreaterThan(1000);
  }

  private long[] readCopiedTerms() {
    long[] terms = new long[GROUP_COUNT];
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      terms[groupId] = reader.getRow(groupId).getConfirmedTerm();
    }
    return terms;
  }

  private <T> T pickRecentMessage(List<T> messages) {
    return messages.get(messages.size() - 1 - random.nextInt(Math.min(6, messages.size())));
  }

  private StatusExchange startReader() {
    nextRound = random.nextLong(1, 1L << 62);
    return new StatusExchange(1, random.nextLong(), () -> 0, () -> nextRound, () -> {});
  }

  private StatusExchange startResponder() {
    return new StatusExchange(0, random.nextLong(), () -> 0, () -> 1, () -> {});
  }

  private StatusRequest startRound() {
    reader.requestRound();
    StatusRequest request = reader.pollRequest();
    nextRound++;
    return request;
  }

  private StatusReply runRound(long expiredReadTag) {
    responder.onRequest(startRound());
    StatusReply reply = responder.pollReply(expiredReadTag);
    reader.onReply(reply, _ -> {});
    return reply;
  }
}
