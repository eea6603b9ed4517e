/** What the protocol code needs from its host, which is the server or the simulator. */
@NullMarked
package io.curie.runtime;

import org.jspecify.annotations.NullMarked;
