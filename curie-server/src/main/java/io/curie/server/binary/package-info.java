/** The server's side of the binary protocol in {@link io.curie.protocol.Frames}. */
@NullMarked
package io.curie.server.binary;

import org.jspecify.annotations.NullMarked;
