/**
 * Catch-up of one partition by delta interval: the source sends the keys that changed since the
 * receiver's sequences, once each, and the receiver joins them with its own records.
 */
package io.curie.replication.catchup;
