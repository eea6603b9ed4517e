/** Converts the indexes of earlier releases. */
@NullMarked
package io.curie.records.migration;

import org.jspecify.annotations.NullMarked;
