/** A leader's part in catch-ups, which connects their protocol to the partition's log. */
@NullMarked
package io.curie.partition.heal;

import org.jspecify.annotations.NullMarked;
