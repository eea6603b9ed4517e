/** Blocking waits, parallel tasks and file trees, for all commands. */
@NullMarked
package io.curie.cli.support;

import org.jspecify.annotations.NullMarked;
