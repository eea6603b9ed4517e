/** Creates, verifies and restores backups. */
@NullMarked
package io.curie.cli.backup;

import org.jspecify.annotations.NullMarked;
