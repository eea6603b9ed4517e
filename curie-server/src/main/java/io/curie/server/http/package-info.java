/** The HTTP/1.1 API. */
package io.curie.server.http;
