/** The curie command. */
package io.curie.cli;
