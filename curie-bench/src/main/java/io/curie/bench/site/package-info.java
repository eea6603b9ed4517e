/** The site run: one site under the registry's mix, beside sites that only write. */
@NullMarked
package io.curie.bench.site;

import org.jspecify.annotations.NullMarked;
