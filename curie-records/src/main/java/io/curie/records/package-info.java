/** Records, and the indexes derived from them, in the tables of a {@code Store}. */
@NullMarked
package io.curie.records;

import org.jspecify.annotations.NullMarked;
