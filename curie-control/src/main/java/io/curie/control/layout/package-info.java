/** Site creation, replica placement, and each shard's reconciliation with the layout. */
@NullMarked
package io.curie.control.layout;

import org.jspecify.annotations.NullMarked;
