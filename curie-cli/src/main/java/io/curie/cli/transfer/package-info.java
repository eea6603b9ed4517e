/** Import and export of records as CSV and JSON Lines. */
@NullMarked
package io.curie.cli.transfer;

import org.jspecify.annotations.NullMarked;
