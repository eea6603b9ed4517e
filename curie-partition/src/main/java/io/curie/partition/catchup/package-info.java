/**
 * Catch-up of one partition by delta interval: the source sends the keys that changed since the
 * receiver's sequences, once each, and the receiver joins them with its own records.
 */
@NullMarked
package io.curie.partition.catchup;

import org.jspecify.annotations.NullMarked;
