/** The two-phase commit of atomic batches, which the leader of a batch's home partition runs. */
@NullMarked
package io.curie.shard.batch;

import org.jspecify.annotations.NullMarked;
