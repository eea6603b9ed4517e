/** What a partition's leader proposes, and what it tells the coordinator and other sites. */
@NullMarked
package io.curie.partition.leader;

import org.jspecify.annotations.NullMarked;
