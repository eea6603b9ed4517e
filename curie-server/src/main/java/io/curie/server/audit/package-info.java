/** The record of who read or changed which keys. */
package io.curie.server.audit;
