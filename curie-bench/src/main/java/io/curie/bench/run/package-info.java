/** What all workloads share: phases, load generation, faults, convergence and verification. */
@NullMarked
package io.curie.bench.run;

import org.jspecify.annotations.NullMarked;
