/** The record of who read or changed which keys. */
@NullMarked
package io.curie.server.audit;

import org.jspecify.annotations.NullMarked;
