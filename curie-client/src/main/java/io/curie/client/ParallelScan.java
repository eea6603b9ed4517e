package io.curie.client;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.ScanSegment;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a table, read from several {@linkplain ScanSegment segments} at once. It keeps one
 * request of each segment in flight, and returns their pages in turn. Not thread-safe.
 */
public final class ParallelScan implements Iterator<List<RecordData>> {
  private static final int SEGMENT_COUNT = 16;
  private static final int PAGE_SIZE = 1000;

  /** The positions before the first page. */
  public static final List<Position> START =
      IntStream.range(0, SEGMENT_COUNT)
          .mapToObj(index -> new Position(new ScanSegment(index, SEGMENT_COUNT), null))
          .toList();

  /** The next page of an unfinished segment; {@code cursor} is null before its first page. */
  public record Position(ScanSegment segment, byte @Nullable [] cursor) {}

  private record Fetch(Position position, CompletableFuture<Response> response) {}

  private final Function<Position, CompletableFuture<Response>> fetcher;
  private final Queue<Fetch> fetches = new ArrayDeque<>();

  /**
   * Starts to scan {@code table}.
   *
   * @param sender usually {@link CurieClient#executeAsync}
   * @param fields null for whole records
   * @param positions {@link #START}, or the result of {@link #getPositions} to resume a scan
   */
  public ParallelScan(
      Function<Request, CompletableFuture<Response>> sender,
      String table,
      @Nullable List<FieldPath> fields,
      List<Position> positions) {
    fetcher =
        position ->
            sender.apply(
                new Request.Scan(table, PAGE_SIZE, position.cursor(), fields, position.segment()));
    positions.forEach(this::startFetch);
  }

  @Override
  public boolean hasNext() {
    return !fetches.isEmpty();
  }

  /**
   * Waits for the next page, which may be empty.
   *
   * @throws CurieException if its request failed; the scan is then incomplete
   */
  @Override
  public List<RecordData> next() {
    EventLoop.checkMayBlock();
    Response.RecordPage page =
        CurieClient.castResponse(fetches.element().response().join(), Response.RecordPage.class);
    ScanSegment segment = fetches.remove().position().segment();
    if (page.cursor() != null) {
      startFetch(new Position(segment, page.cursor()));
    }
    return page.records();
  }

  /** Returns where the scan continues after the pages that it has returned. */
  public List<Position> getPositions() {
    return fetches.stream().map(Fetch::position).toList();
  }

  private void startFetch(Position position) {
    fetches.add(new Fetch(position, fetcher.apply(position)));
  }
}
