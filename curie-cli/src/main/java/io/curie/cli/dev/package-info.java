/** A cluster of local processes with injectable faults, for development, tests and benchmarks. */
@NullMarked
package io.curie.cli.dev;

import org.jspecify.annotations.NullMarked;
