/** What both client protocols share: authentication, authorization, admission and accounting. */
@NullMarked
package io.curie.server.api;

import org.jspecify.annotations.NullMarked;
