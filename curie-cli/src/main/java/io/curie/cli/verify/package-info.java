/** Compares the sites of a cluster with each other, and their indexes with a full scan. */
@NullMarked
package io.curie.cli.verify;

import org.jspecify.annotations.NullMarked;
