/** The mapping between the HTTP API's JSON and the protocol's types. Everything is thread-safe. */
package io.curie.server.json;
