/** The values and services that the control plane shares with partitions and gateways. */
@NullMarked
package io.curie.control.api;

import org.jspecify.annotations.NullMarked;
