/** The waits that make a replica's reads linearizable and causally consistent. */
@NullMarked
package io.curie.partition.read;

import org.jspecify.annotations.NullMarked;
