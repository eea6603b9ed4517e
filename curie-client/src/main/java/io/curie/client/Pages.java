package io.curie.client;

import io.curie.protocol.CurieException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The result of a paged call. Each iterator starts over and fetches pages as it needs them. */
public final class Pages<T> implements Iterable<T> {
  /** Some items, and the cursor of the following page, which is null after the last one. */
  public record Page<T>(List<T> items, byte @Nullable [] cursor) {}

  interface Fetcher<T> {
    CompletableFuture<Page<T>> fetchPage(byte @Nullable [] cursor);
  }

  private final CurieClient client;
  private final Fetcher<T> fetcher;

  Pages(CurieClient client, Fetcher<T> fetcher) {
    this.client = client;
    this.fetcher = fetcher;
  }

  /** Fetches the page at {@code cursor}, or the first page if that is null. */
  public Page<T> fetchPage(byte @Nullable [] cursor) {
    return client.await(() -> fetchPageAsync(cursor));
  }

  public CompletableFuture<Page<T>> fetchPageAsync(byte @Nullable [] cursor) {
    return fetcher.fetchPage(cursor);
  }

  /** Returns an iterator that can continue after it has thrown a {@link CurieException}. */
  @Override
  public Iterator<T> iterator() {
    return new Iterator<>() {
      private Iterator<T> items = Collections.emptyIterator();
      private byte @Nullable [] cursor;
      private boolean hasNextPage = true;

      @Override
      public boolean hasNext() {
        while (!items.hasNext() && hasNextPage) {
          Page<T> page = fetchPage(cursor);
          items = page.items().iterator();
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
    };
  }
}
