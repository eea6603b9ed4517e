/** Site creation, replica placement, and each shard's reconciliation with the layout. */
package io.curie.replication.control.layout;
