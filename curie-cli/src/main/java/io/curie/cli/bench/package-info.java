/** Connects the benchmark to the cluster of a directory. */
package io.curie.cli.bench;
