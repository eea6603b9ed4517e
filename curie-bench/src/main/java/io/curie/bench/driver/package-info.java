/** Connections to the store under test. */
package io.curie.bench.driver;
