/** What both client protocols share: authentication, authorization, admission and accounting. */
package io.curie.server.api;
