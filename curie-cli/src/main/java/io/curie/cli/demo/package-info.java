/** A split and a heal on a temporary local cluster. */
@NullMarked
package io.curie.cli.demo;

import org.jspecify.annotations.NullMarked;
