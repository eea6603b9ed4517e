/** Data types and wire format shared by clients and servers. */
@NullMarked
package io.curie.protocol;

import org.jspecify.annotations.NullMarked;
