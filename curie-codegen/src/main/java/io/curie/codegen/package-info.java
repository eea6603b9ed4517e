/** Generates the codecs of the types that are annotated with {@code io.curie.protocol.Encoded}. */
@NullMarked
package io.curie.codegen;

import org.jspecify.annotations.NullMarked;
