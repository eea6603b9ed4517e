/** The snapshots that clients read; see journal/snapshots.md. */
@NullMarked
package io.curie.partition.snapshot;

import org.jspecify.annotations.NullMarked;
