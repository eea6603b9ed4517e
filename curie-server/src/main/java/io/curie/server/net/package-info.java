/** Event loops, sockets and TLS, shared by the peer and client listeners. */
@NullMarked
package io.curie.server.net;

import org.jspecify.annotations.NullMarked;
