/** The server's side of the binary protocol in {@link io.curie.protocol.Frames}. */
package io.curie.server.binary;
