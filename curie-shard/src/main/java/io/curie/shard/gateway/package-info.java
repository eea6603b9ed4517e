/** Who makes a request, and what that implies for each service that works on it. */
@NullMarked
package io.curie.shard.gateway;

import org.jspecify.annotations.NullMarked;
