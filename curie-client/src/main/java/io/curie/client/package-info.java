/** Java client. */
@NullMarked
package io.curie.client;

import org.jspecify.annotations.NullMarked;
