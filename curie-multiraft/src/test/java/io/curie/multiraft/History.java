package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.raft.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the replicas of one group have ever applied. It checks each new observation. */
final class History {
  final List<Integer> initialVoters;
  final List<Long> commands = new ArrayList<>();
  Membership membership;

  private final Map<Long, Integer> leadersByTerm = new HashMap<>();

  History(List<Integer> initialVoters) {
    this.initialVoters = initialVoters;
    membership = new Membership(0, initialVoters, List.of());
  }

  void recordCommand(int position, long command) {
    if (position == commands.size()) {
      commands.add(command);
    }
    assertThat(command).as("command at position %d", position).isEqualTo(commands.get(position));
  }

  void recordLeader(long term, int node, int commandCount) {
    Integer previous = leadersByTerm.putIfAbsent(term, node);
    assertThat(previous).as("earlier leader of term %d", term).isIn(null, node);
    assertThat(commandCount).isLessThanOrEqualTo(commands.size());
  }

  void recordMembership(Membership applied) {
    if (applied.index() > membership.index()) {
      membership = applied;
    }
  }
}
