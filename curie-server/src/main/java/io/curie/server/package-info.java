/** Threads, transport, HTTP API, security and metrics. */
@NullMarked
package io.curie.server;

import org.jspecify.annotations.NullMarked;
