/** Partition state machine, epochs, stream, catch-up, placement and request routing. */
@NullMarked
package io.curie.replication;

import org.jspecify.annotations.NullMarked;
