/** Access to a cluster through its HTTP API. */
@NullMarked
package io.curie.cli.api;

import org.jspecify.annotations.NullMarked;
