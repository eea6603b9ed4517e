package io.curie.partition.state;

import static java.util.Objects.requireNonNull;

import io.curie.crdt.Dot;
import io.curie.crdt.DotCodec;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link UnloadedDeltas} of a key. Its rows pass through the store's write buffer, which
 * all partitions of a shard share, so its memory does not grow with the admission.
 *
 * <pre>
 * STREAMS  partition 'a' key  ->  {@link Chain}
 * STREAMS  partition 'b' dot  ->  the next dot of the same key, in causal order
 * </pre>
 */
final class DeltaIndex {
  private static final StoreTable TABLE = StoreTable.STREAMS;

  /** The linked list of one key's deltas. {@code sequences} covers all that were ever added. */
  @Encoded
  record Chain(Dot first, Dot last, VersionVector sequences) {
    byte[] toBytes() {
      return DeltaIndexChainCodec.encode(this, new ByteWriter(32)).toByteArray();
    }
  }

  private final Store store;
  private final byte[] chainPrefix;
  private final byte[] linkPrefix;

  DeltaIndex(Store store, int partition) {
    this.store = store;
    chainPrefix = new ByteWriter().writeShort(partition).writeByte('a').toByteArray();
    linkPrefix = new ByteWriter().writeShort(partition).writeByte('b').toByteArray();
  }

  /** Appends {@code header} unless it is present, and returns whether its key is new. */
  boolean add(Header header) {
    Dot dot = header.dot();
    byte[] row = getChainRow(header.key());
    Chain chain = readChain(row);
    if (chain == null) {
      VersionVector sequences = VersionVector.EMPTY.with(dot.actor(), dot.sequence());
      store.insert(TABLE, row, new Chain(dot, dot, sequences).toBytes());
    } else if (!dot.isCoveredBy(chain.sequences())) {
      VersionVector sequences = chain.sequences().with(dot.actor(), dot.sequence());
      byte[] link = DotCodec.encode(dot, new ByteWriter(16)).toByteArray();
      store.insert(TABLE, getLinkRow(chain.last()), link);
      store.put(TABLE, row, new Chain(chain.first(), dot, sequences).toBytes());
    }
    return chain == null;
  }

  boolean contains(Header header) {
    Chain chain = readChain(getChainRow(header.key()));
    return chain != null && header.dot().isCoveredBy(chain.sequences());
  }

  Iterator<Dot> findDots(RecordKey key) {
    Chain chain = readChain(getChainRow(key));
    return chain == null
        ? Collections.emptyIterator()
        : Stream.iterate(chain.first(), Objects::nonNull, dot -> findNext(chain, dot)).iterator();
  }

  /**
   * Removes the first {@code dots} of {@code key}, which {@code next} follows unless it is null.
   */
  void remove(RecordKey key, List<Dot> dots, @Nullable Dot next) {
    byte[] row = getChainRow(key);
    if (next == null) {
      store.delete(TABLE, row);
    } else {
      Chain chain = requireNonNull(readChain(row));
      store.put(TABLE, row, new Chain(next, chain.last(), chain.sequences()).toBytes());
    }
    for (Dot dot : next == null ? dots.subList(0, dots.size() - 1) : dots) {
      store.delete(TABLE, getLinkRow(dot));
    }
  }

  /** Returns the first {@code limit} keys that follow {@code after} in its table. */
  List<RecordKey> listKeys(RecordKey after, int limit) {
    byte[] start = StoreKeys.getSuccessor(getChainRow(after));
    byte[] end = StoreKeys.getPrefixEnd(getChainRow(RecordKey.of(after.getTable(), "")));
    List<RecordKey> keys = new ArrayList<>();
    try (StoreCursor cursor = store.openCursor(TABLE, start, end, /* reverse= */ false)) {
      while (keys.size() < limit && cursor.next()) {
        byte[] row = cursor.getKey();
        keys.add(RecordKey.fromBytes(Arrays.copyOfRange(row, chainPrefix.length, row.length)));
      }
    }
    return keys;
  }

  private @Nullable Dot findNext(Chain chain, Dot dot) {
    return dot.equals(chain.last())
        ? null
        : DotCodec.decode(new ByteReader(requireNonNull(store.get(TABLE, getLinkRow(dot)))));
  }

  private @Nullable Chain readChain(byte[] row) {
    byte[] value = store.get(TABLE, row);
    return value == null ? null : DeltaIndexChainCodec.decode(new ByteReader(value));
  }

  private byte[] getChainRow(RecordKey key) {
    return StoreKeys.concatenate(chainPrefix, key.toBytes());
  }

  private byte[] getLinkRow(Dot dot) {
    return DotCodec.encode(dot, new ByteWriter(16).writeRaw(linkPrefix)).toByteArray();
  }
}
