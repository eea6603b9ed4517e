/** The built-in workloads. */
package io.curie.bench.workload;
