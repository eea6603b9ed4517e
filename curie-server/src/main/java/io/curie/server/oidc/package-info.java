/** Verifies the JWTs of an OpenID Connect provider. */
@NullMarked
package io.curie.server.oidc;

import org.jspecify.annotations.NullMarked;
