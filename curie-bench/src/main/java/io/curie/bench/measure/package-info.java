/** Latency, throughput and CPU measurements. */
@NullMarked
package io.curie.bench.measure;

import org.jspecify.annotations.NullMarked;
