/** Seeded network, disk and clock for the production protocol code. */
package io.curie.simulator;
