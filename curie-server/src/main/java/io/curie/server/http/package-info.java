/** The HTTP/1.1 API. */
@NullMarked
package io.curie.server.http;

import org.jspecify.annotations.NullMarked;
