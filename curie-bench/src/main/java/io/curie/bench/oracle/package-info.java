/**
 * Checks answers against the writes that were sent, allowing every legal order of concurrent ones.
 */
package io.curie.bench.oracle;
