/** The control group's state machine, and the epoch coordinator that runs on its leader. */
@NullMarked
package io.curie.control.coordinator;

import org.jspecify.annotations.NullMarked;
