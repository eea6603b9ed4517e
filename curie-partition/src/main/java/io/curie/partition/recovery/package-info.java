/** The salvage of a stopped partition, and its merge in a rejoin. */
@NullMarked
package io.curie.partition.recovery;

import org.jspecify.annotations.NullMarked;
