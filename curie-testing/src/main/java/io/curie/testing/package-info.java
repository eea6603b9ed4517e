/** Utilities that the tests of several modules share. */
@NullMarked
package io.curie.testing;

import org.jspecify.annotations.NullMarked;
