/**
 * The replicated state of a partition, and the commands of its log. It sends no message and reads
 * no clock.
 */
@NullMarked
package io.curie.partition.state;

import org.jspecify.annotations.NullMarked;
