/** Formats the output of commands for a terminal. */
@NullMarked
package io.curie.cli.text;

import org.jspecify.annotations.NullMarked;
