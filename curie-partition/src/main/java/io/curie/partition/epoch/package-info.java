/** The grants and seals of a partition's leader; see docs/epochs.md. */
@NullMarked
package io.curie.partition.epoch;

import org.jspecify.annotations.NullMarked;
