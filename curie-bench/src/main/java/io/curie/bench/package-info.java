/** Workloads, trace replay, history checker and peer drivers. */
package io.curie.bench;
