/** Blocking waits, parallel tasks, free ports and file trees, for the tools. */
@NullMarked
package io.curie.support;

import org.jspecify.annotations.NullMarked;
