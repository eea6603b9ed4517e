/** The removal of erased data from a shard's logs and files. */
@NullMarked
package io.curie.partition.purge;

import org.jspecify.annotations.NullMarked;
