/** Reads of the local replicas: read barriers, and the rendering of records for clients. */
@NullMarked
package io.curie.replication.request.replica;

import org.jspecify.annotations.NullMarked;
