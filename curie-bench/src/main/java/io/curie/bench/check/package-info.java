/**
 * A black-box check of the guarantees. Workloads record a history of requests and responses while
 * faults are injected, and checkers, which are pure functions of that history, test each {@link
 * io.curie.bench.check.Guarantee}. Nothing here depends on the server's code.
 */
@NullMarked
package io.curie.bench.check;

import org.jspecify.annotations.NullMarked;
