/** Threads, transport, HTTP API, security and metrics. */
package io.curie.server;
