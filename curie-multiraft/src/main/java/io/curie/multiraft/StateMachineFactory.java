package io.curie.multiraft;

/** Creates the state machine of each replica, at start and when a replica is created. */
@FunctionalInterface
public interface StateMachineFactory {
  StateMachine<?> create(Group<?> group);
}
