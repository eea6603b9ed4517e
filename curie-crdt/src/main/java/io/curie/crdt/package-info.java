/** Dots, version vectors, record types, join and index terms. */
package io.curie.crdt;
