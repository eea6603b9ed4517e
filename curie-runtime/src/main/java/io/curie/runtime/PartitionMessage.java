package io.curie.runtime;

/** A message from a partition's leader to the same partition's leader in another site. */
public interface PartitionMessage extends Message {
  int partition();
}
