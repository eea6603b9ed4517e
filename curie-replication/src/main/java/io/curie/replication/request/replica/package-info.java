/** Reads of the local replicas: read barriers, and the rendering of records for clients. */
package io.curie.replication.request.replica;
