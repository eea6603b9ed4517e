/** Changes of the catalog, backup and restore, erasure checks, and the verification of replicas. */
@NullMarked
package io.curie.shard.admin;

import org.jspecify.annotations.NullMarked;
