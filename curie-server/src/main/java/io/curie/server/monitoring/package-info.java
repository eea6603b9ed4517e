/** Metrics and logs. Neither ever holds a key or a field's value. */
@NullMarked
package io.curie.server.monitoring;

import org.jspecify.annotations.NullMarked;
