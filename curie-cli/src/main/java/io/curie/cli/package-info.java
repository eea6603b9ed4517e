/** The curie command. */
@NullMarked
package io.curie.cli;

import org.jspecify.annotations.NullMarked;
