package io.curie.bench.oracle;

/**
 * A read that is being checked.
 *
 * @param isExhaustive whether to examine all writes instead of a bounded number of recent ones
 */
record Observation(View view, boolean isExhaustive) {}
