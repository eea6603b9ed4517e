/** A site's control plane: bootstrap, layout, epochs and their exchange between sites. */
@NullMarked
package io.curie.control;

import org.jspecify.annotations.NullMarked;
