/** The max-register that holds a site's published epoch on a majority of the control members. */
@NullMarked
package io.curie.control.register;

import org.jspecify.annotations.NullMarked;
