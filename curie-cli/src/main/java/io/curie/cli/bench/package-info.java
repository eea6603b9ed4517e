/** Connects the benchmark to the cluster of a directory. */
@NullMarked
package io.curie.cli.bench;

import org.jspecify.annotations.NullMarked;
