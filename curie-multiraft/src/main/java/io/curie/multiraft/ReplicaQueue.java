package io.curie.multiraft;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;

/** A queue that holds each replica at most once. Adding one neither hashes nor allocates. */
final class ReplicaQueue {
  private final Queue<GroupReplica<?>> replicas = new ArrayDeque<>();
  private final int mask;

  /** {@code bitIndex} selects this queue's bit of {@link GroupReplica#queueBits}. */
  ReplicaQueue(int bitIndex) {
    mask = 1 << bitIndex;
  }

  /** Returns false if {@code replica} was queued already. */
  boolean add(GroupReplica<?> replica) {
    if ((replica.queueBits & mask) != 0) {
      return false;
    }
    replica.queueBits |= mask;
    return replicas.add(replica);
  }

  GroupReplica<?> remove() {
    GroupReplica<?> replica = replicas.remove();
    replica.queueBits &= ~mask;
    return replica;
  }

  int size() {
    return replicas.size();
  }

  boolean isEmpty() {
    return replicas.isEmpty();
  }

  boolean anyMatch(Predicate<GroupReplica<?>> condition) {
    return replicas.stream().anyMatch(condition);
  }
}
