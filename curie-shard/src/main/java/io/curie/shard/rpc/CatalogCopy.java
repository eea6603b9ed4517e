package io.curie.shard.rpc;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Value;

/**
 * The definitions of the system table.
 *
 * @param version a change position of the system partition at which they were current, or {@link
 *     #NO_VERSION}
 * @param catalogEpoch they include every change that the site admitted up to this epoch
 */
@Encoded
public record CatalogCopy(@Fixed long version, Value definitions, long catalogEpoch) {
  public static final long NO_VERSION = -1;
}
