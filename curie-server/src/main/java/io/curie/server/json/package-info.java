/** The mapping between the HTTP API's JSON and the protocol's types. Everything is thread-safe. */
@NullMarked
package io.curie.server.json;

import org.jspecify.annotations.NullMarked;
