/** Event loops, sockets and TLS, shared by the peer and client listeners. */
package io.curie.server.net;
