/** Metrics and logs. Neither ever holds a key or a field's value. */
package io.curie.server.monitoring;
