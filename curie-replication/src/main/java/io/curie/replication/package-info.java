/** Partition state machine, epochs, stream, catch-up, placement and request routing. */
package io.curie.replication;
