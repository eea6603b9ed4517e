/** Latency, throughput and CPU measurements. */
package io.curie.bench.measure;
