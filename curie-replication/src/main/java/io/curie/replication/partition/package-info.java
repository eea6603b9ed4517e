/** One replica of a partition: its state machine, and the reads and writes that it serves. */
package io.curie.replication.partition;
