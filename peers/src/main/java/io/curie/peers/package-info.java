/** Comparisons of Curie with other stores. */
@NullMarked
package io.curie.peers;

import org.jspecify.annotations.NullMarked;
