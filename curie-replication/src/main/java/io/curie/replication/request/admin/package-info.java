/** Changes of the catalog, backup and restore, erasure checks, and the verification of replicas. */
package io.curie.replication.request.admin;
