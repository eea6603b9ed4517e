package io.curie.raft;

import io.curie.protocol.Encoded;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes of a group.
 *
 * @param index the log index of the entry that set this membership; 0 for the initial one
 */
@Encoded
public record Membership(long index, List<Integer> voters, List<Integer> learners) {
  /** The membership of a replica that has not received the group's state. */
  public static final Membership EMPTY = new Membership(0, List.of(), List.of());

  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  public boolean isVoter(int node) {
    return voters.contains(node);
  }

  public boolean isMember(int node) {
    return isVoter(node) || learners.contains(node);
  }

  /** Returns the voters, then the learners. */
  public List<Integer> getMembers() {
    List<Integer> members = new ArrayList<>(voters);
    members.addAll(learners);
    return members;
  }

  public int getQuorumSize() {
    return voters.size() / 2 + 1;
  }

  /** Returns whether two distinct nodes are a majority of the voters. */
  public boolean isMajority(int firstNode, int secondNode) {
    return getQuorumSize() == 2 && isVoter(firstNode) && isVoter(secondNode);
  }
}
