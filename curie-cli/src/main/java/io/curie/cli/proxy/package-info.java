/**
 * A userspace TCP proxy that emulates the wide-area links between the sites of a local cluster:
 * delay, bandwidth and cuts. It runs in its own process, so the server has no fault injection code.
 */
@NullMarked
package io.curie.cli.proxy;

import org.jspecify.annotations.NullMarked;
