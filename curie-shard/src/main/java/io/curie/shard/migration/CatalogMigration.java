package io.curie.shard.migration;

import io.curie.protocol.ByteReader;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Value;
import io.curie.shard.rpc.CatalogCopy;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;

/** Converts a shard's stored copy of the catalog from format versions 1 to 3. */
public final class CatalogMigration {
  /** The row in which a control member of format version 3 estimated its copy's epoch. */
  private static final byte[] EPOCH_KEY = {'k', 'e'};

  private CatalogMigration() {}

  /**
   * Reads the copy that follows the byte {@code format}. It gets the catalog epoch 0, since it is
   * not known to include any admission.
   */
  public static CatalogCopy convertCopy(int format, ByteReader reader, Store store) {
    long version =
        switch (format) {
          case 1, 2 -> CatalogCopy.NO_VERSION;
          case 3 -> reader.readVarLong();
          default ->
              throw new MalformedDataException("stored catalog has unknown format=" + format);
        };
    store.delete(StoreTable.METADATA, EPOCH_KEY);
    return new CatalogCopy(version, Value.decode(reader), /* catalogEpoch= */ 0);
  }
}
