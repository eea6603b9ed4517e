/** Connections to the store under test. */
@NullMarked
package io.curie.bench.driver;

import org.jspecify.annotations.NullMarked;
