/** The histories of a partition's records; see journal/record-history.md. */
@NullMarked
package io.curie.partition.history;

import org.jspecify.annotations.NullMarked;
