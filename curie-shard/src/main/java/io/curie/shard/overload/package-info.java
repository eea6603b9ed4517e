/** Decides whether a gateway takes a request: by its expanded size, and by the load. */
@NullMarked
package io.curie.shard.overload;

import org.jspecify.annotations.NullMarked;
