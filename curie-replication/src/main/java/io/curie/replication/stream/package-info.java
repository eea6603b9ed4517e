/** The stream of deltas and seals between the leaders of one partition in different sites. */
@NullMarked
package io.curie.replication.stream;

import org.jspecify.annotations.NullMarked;
