/** Dots, version vectors, record types, join and index terms. */
@NullMarked
package io.curie.crdt;

import org.jspecify.annotations.NullMarked;
