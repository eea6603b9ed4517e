/** Import and export of records as CSV and JSON Lines. */
package io.curie.cli.transfer;
