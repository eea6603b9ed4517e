/** Records, and the indexes derived from them, in the tables of a {@code Store}. */
package io.curie.storage.records;
