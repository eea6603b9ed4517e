/** The built-in workloads. */
@NullMarked
package io.curie.bench.workload;

import org.jspecify.annotations.NullMarked;
