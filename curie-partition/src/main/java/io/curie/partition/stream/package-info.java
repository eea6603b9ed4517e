/** The stream of deltas and seals between the leaders of one partition in different sites. */
@NullMarked
package io.curie.partition.stream;

import org.jspecify.annotations.NullMarked;
