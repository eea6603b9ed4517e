/** What all workloads share: phases, load generation, faults, convergence and verification. */
package io.curie.bench.run;
