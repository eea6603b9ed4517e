/** Workloads, trace replay, history checker and peer drivers. */
@NullMarked
package io.curie.bench;

import org.jspecify.annotations.NullMarked;
