package io.curie.storage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of some {@link RowPrefix}es, whose readers can be replaced by equivalent ones while
 * other threads read. Neither its cursors nor the results of {@link #getAll} keep a replaced
 * reader.
 */
final class PrefixSnapshot implements StoreSnapshot {
  private static final class Part {
    final RowPrefix rows;
    volatile OverlayReader reader;

    Part(RowPrefix rows, OverlayReader reader) {
      this.rows = rows;
      this.reader = reader;
    }
  }

  private final List<Part> parts = new ArrayList<>();
  private final Set<Cursor> cursors = ConcurrentHashMap.newKeySet();
  private final Runnable onClosed;

  PrefixSnapshot(List<RowPrefix> prefixes, OverlayReader reader, Runnable onClosed) {
    prefixes.forEach(rows -> parts.add(new Part(rows, reader)));
    this.onClosed = onClosed;
  }

  Stream<WriteBuffer> streamBuffers() {
    return parts.stream().flatMap(part -> part.reader.buffers().stream());
  }

  /** One thread at a time may call it. It waits for the current step of each cursor. */
  void replaceReaders(BiFunction<RowPrefix, OverlayReader, OverlayReader> replacement) {
    parts.forEach(part -> part.reader = replacement.apply(part.rows, part.reader));
    cursors.forEach(Cursor::detach);
  }

  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    return findPart(table, key).reader.get(table, key);
  }

  @Override
  public IntFunction<byte @Nullable []> getAll(StoreTable table, List<byte[]> keys) {
    if (keys.isEmpty()) {
      return StoreSnapshot.super.getAll(table, keys);
    }
    StoreReader base = findPart(table, keys.getFirst()).reader.base();
    IntFunction<byte @Nullable []> baseValues = base.getAll(table, keys);
    return index -> {
      byte[] key = keys.get(index);
      OverlayReader reader = findPart(table, key).reader;
      return reader.base().equals(base)
          ? BufferedWrite.find(reader.buffers(), table, key).applyTo(baseValues.apply(index))
          : reader.get(table, key);
    };
  }

  /** The range must be within one prefix. */
  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    var cursor = new Cursor(findPart(table, from), new KeyRange(from, toExclusive), reverse);
    cursors.add(cursor);
    return cursor;
  }

  @Override
  public void close() {
    onClosed.run();
  }

  private Part findPart(StoreTable table, byte[] key) {
    for (Part part : parts) {
      if (part.rows.contains(table, key)) {
        return part;
      }
    }
    throw new IllegalArgumentException("the key is outside the snapshot's rows of table=" + table);
  }

  /** Continues after its last key on the part's present reader. */
  private final class Cursor implements StoreCursor {
    private final Part part;
    private final KeyRange range;
    private final boolean reverse;
    private @Nullable StoreCursor delegate;
    private byte @Nullable [] key;
    private boolean hasEnded;

    Cursor(Part part, KeyRange range, boolean reverse) {
      this.part = part;
      this.range = range;
      this.reverse = reverse;
    }

    @Override
    public synchronized boolean next() {
      if (hasEnded) {
        return false;
      }
      if (delegate == null) {
        KeyRange rest = key == null ? range : range.resume(key, reverse);
        delegate = rest.openCursor(part.reader, part.rows.table(), reverse);
      }
      hasEnded = !delegate.next();
      key = hasEnded ? null : delegate.getKey();
      return !hasEnded;
    }

    @Override
    public synchronized byte[] getKey() {
      return requireNonNull(key, "the cursor is not at an entry");
    }

    @Override
    public synchronized byte[] getValue() {
      return delegate == null
          ? requireNonNull(part.reader.get(part.rows.table(), getKey()))
          : delegate.getValue();
    }

    @Override
    public synchronized void close() {
      hasEnded = true;
      detach();
      cursors.remove(this);
    }

    synchronized void detach() {
      if (delegate != null) {
        delegate.close();
        delegate = null;
      }
    }
  }
}
