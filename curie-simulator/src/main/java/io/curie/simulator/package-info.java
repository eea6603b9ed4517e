/** Seeded network, disk and clock for the production protocol code. */
@NullMarked
package io.curie.simulator;

import org.jspecify.annotations.NullMarked;
