/** The division of a shard's memory among its uses, and the rule by which each use is shared. */
@NullMarked
package io.curie.runtime.memory;

import org.jspecify.annotations.NullMarked;
