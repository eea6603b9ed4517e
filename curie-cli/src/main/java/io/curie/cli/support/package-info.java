/** Blocking waits, parallel tasks and file trees, for all commands. */
package io.curie.cli.support;
