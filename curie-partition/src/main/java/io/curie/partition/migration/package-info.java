/** Converts the partitions of earlier releases, and finishes the work that those have logged. */
@NullMarked
package io.curie.partition.migration;

import org.jspecify.annotations.NullMarked;
