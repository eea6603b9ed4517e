package io.curie.client;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The result of a paged call. Each iterator starts over and fetches pages as it needs them. */
public final class Pages<T> implements Iterable<T> {
  /** Bounds the keys that the iterator of a query remembers. */
  private static final long MAX_REMEMBERED_BYTES = 8 << 20;

  private static final int KEY_OVERHEAD_BYTES = 80;
  private static final int MAX_RESTART_COUNT = 2;

  /** Some items, and the cursor of the following page, which is null after the last one. */
  public record Page<T>(List<T> items, byte @Nullable [] cursor) {}

  interface Fetcher<T> {
    CompletableFuture<Page<T>> fetchPage(byte @Nullable [] cursor);
  }

  private final CurieClient client;
  private final Fetcher<T> fetcher;
  private final @Nullable Function<T, String> keyGetter;

  Pages(CurieClient client, Fetcher<T> fetcher) {
    this(client, fetcher, null);
  }

  /** {@code keyGetter} is null if no cursor can expire. */
  Pages(CurieClient client, Fetcher<T> fetcher, @Nullable Function<T, String> keyGetter) {
    this.client = client;
    this.fetcher = fetcher;
    this.keyGetter = keyGetter;
  }

  /** Fetches the page at {@code cursor}, or the first page if that is null. */
  public Page<T> fetchPage(byte @Nullable [] cursor) {
    return client.await(() -> fetchPageAsync(cursor));
  }

  public CompletableFuture<Page<T>> fetchPageAsync(byte @Nullable [] cursor) {
    return fetcher.fetchPage(cursor);
  }

  /**
   * Returns an iterator that can continue after it has thrown a {@link CurieException}. If the
   * cursor of a query expires, it starts over and skips the keys that it has returned. It throws
   * {@code cursor_expired} instead if those are too many, or if it has started over twice.
   */
  @Override
  public Iterator<T> iterator() {
    return new PageIterator();
  }

  private final class PageIterator implements Iterator<T> {
    private Iterator<T> items = Collections.emptyIterator();
    private byte @Nullable [] cursor;
    private boolean hasNextPage = true;
    private final Set<String> returnedKeys = new HashSet<>();
    private long returnedKeyBytes;
    private int restartCount;

    @Override
    public boolean hasNext() {
      while (!items.hasNext() && hasNextPage) {
        Page<T> page = fetchUnlessRestarting();
        if (page == null) {
          restartCount++;
          cursor = null;
          continue;
        }
        items = selectNewItems(page.items()).iterator();
        cursor = page.cursor();
        hasNextPage = cursor != null;
      }
      return items.hasNext();
    }

    @Override
    public T next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return items.next();
    }

    /** Returns null if the query must and can start over. */
    private @Nullable Page<T> fetchUnlessRestarting() {
      boolean canRestart = keyGetter != null && hasAllKeys() && restartCount < MAX_RESTART_COUNT;
      try {
        return fetchPage(cursor);
      } catch (CurieException e) {
        if (e.getCode() == ErrorCode.CURSOR_EXPIRED && canRestart) {
          return null;
        }
        throw e;
      }
    }

    private List<T> selectNewItems(List<T> pageItems) {
      if (keyGetter == null) {
        return pageItems;
      }
      List<T> newItems = new ArrayList<>();
      for (T item : pageItems) {
        String key = keyGetter.apply(item);
        if (hasAllKeys() ? returnedKeys.add(key) : !returnedKeys.contains(key)) {
          returnedKeyBytes += KEY_OVERHEAD_BYTES + key.length();
          newItems.add(item);
        }
      }
      return newItems;
    }

    private boolean hasAllKeys() {
      return returnedKeyBytes < MAX_REMEMBERED_BYTES;
    }
  }
}
