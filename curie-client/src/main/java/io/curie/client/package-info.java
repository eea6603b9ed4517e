/** Java client. */
package io.curie.client;
