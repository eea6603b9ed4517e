/**
 * Checks answers against the writes that were sent, allowing every legal order of concurrent ones.
 */
@NullMarked
package io.curie.bench.oracle;

import org.jspecify.annotations.NullMarked;
