/** Replay of workload traces. */
package io.curie.bench.trace;
