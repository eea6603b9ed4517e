/** Data types and wire format shared by clients and servers. */
package io.curie.protocol;
