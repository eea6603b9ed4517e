/** Converts the control group's data of earlier releases. */
@NullMarked
package io.curie.control.migration;

import org.jspecify.annotations.NullMarked;
