/** Converts the data directories of earlier releases. */
@NullMarked
package io.curie.server.migration;

import org.jspecify.annotations.NullMarked;
