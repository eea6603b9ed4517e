package io.curie.partition.state;

import io.curie.crdt.Dot;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.BranchTip;
import org.jspecify.annotations.Nullable;

/** The state of a partition that a record was read from, which its context and version describe. */
public interface RecordSource {
  int getId();

  /** Returns epochs that cover every change in this state. */
  VersionVector getVersion();

  /** Returns the applied sequences, which are the causal context of its records. */
  VersionVector getSequences();

  /** Returns an id that differs if a rollback has reused {@code dot}, which must be applied. */
  long findBranchId(Dot dot);

  /** Returns the last delta that this site has written, or null if there is none. */
  @Nullable BranchTip findLocalTip();
}
