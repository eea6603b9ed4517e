/** The stream of deltas and seals between the leaders of one partition in different sites. */
package io.curie.replication.stream;
