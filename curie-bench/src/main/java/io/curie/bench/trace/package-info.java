/** Replay of workload traces. */
@NullMarked
package io.curie.bench.trace;

import org.jspecify.annotations.NullMarked;
