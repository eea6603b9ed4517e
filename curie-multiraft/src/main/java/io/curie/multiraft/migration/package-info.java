/** Converts the Raft checkpoints of earlier releases. */
@NullMarked
package io.curie.multiraft.migration;

import org.jspecify.annotations.NullMarked;
