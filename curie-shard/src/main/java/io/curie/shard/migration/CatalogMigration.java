package io.curie.shard.migration;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Value;
import io.curie.shard.rpc.CatalogCopy;
import io.curie.shard.rpc.CatalogCopyCodec;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.Map;

/** Converts a shard's stored copy of the catalog from format versions 1 to 3. */
public final class CatalogMigration {
  /** Each result has the catalog epoch 0, since it is not known to include any admission. */
  public static final Map<Integer, StoredFormat.Converter> CONVERTERS =
      Map.of(
          1, CatalogMigration::convertUnversioned,
          2, CatalogMigration::convertUnversioned,
          3, (source, target) -> convertCopy(source.readVarLong(), source, target));

  /** The row in which a control member of format version 3 estimated its copy's epoch. */
  private static final byte[] EPOCH_KEY = {'k', 'e'};

  private CatalogMigration() {}

  public static void deleteEpochRow(Store store) {
    if (store.get(StoreTable.METADATA, EPOCH_KEY) != null) {
      store.delete(StoreTable.METADATA, EPOCH_KEY);
    }
  }

  private static void convertUnversioned(ByteReader source, ByteWriter target) {
    convertCopy(CatalogCopy.NO_VERSION, source, target);
  }

  private static void convertCopy(long version, ByteReader source, ByteWriter target) {
    CatalogCopyCodec.encode(
        new CatalogCopy(version, Value.decode(source), /* catalogEpoch= */ 0), target);
  }
}
