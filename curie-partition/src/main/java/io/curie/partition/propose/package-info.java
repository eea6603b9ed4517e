/**
 * What enters the log of a partition: its leader's queues of writes and commands, and the locks
 * that delay them.
 */
@NullMarked
package io.curie.partition.propose;

import org.jspecify.annotations.NullMarked;
