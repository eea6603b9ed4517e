/** One replica of a partition: its state machine, and the reads and writes that it serves. */
@NullMarked
package io.curie.partition;

import org.jspecify.annotations.NullMarked;
