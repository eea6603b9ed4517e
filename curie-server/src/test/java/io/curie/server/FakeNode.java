package io.curie.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.server.api.Backend;
import io.curie.server.api.ConnectionLimits;
import io.curie.server.api.Gateway;
import io.curie.server.api.RequestMetrics;
import io.curie.server.http.PublicPages;
import io.curie.server.monitoring.MetricsScraper;
import io.curie.server.net.Endpoint;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.Sockets;
import io.curie.shard.catalog.Credential;
import io.curie.shard.gateway.Caller;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** A real client listener in front of two shards that record requests and answer from a script. */
final class FakeNode implements AutoCloseable {
  static final String TOKEN = "test-token";

  /** A request that reached a shard. */
  record Call(Request request, int shard, Consumer<Response> responder) {}

  final Endpoint endpoint =
      Endpoint.parse(TestSupport.createSites(1, 1).getFirst().nodes().getFirst().clientEndpoint());
  final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();

  /** Returns the immediate response to a request, or null to leave it to {@link Call#responder}. */
  volatile Function<Request, Response> script = request -> new Response.Done();

  final MetricsScraper scraper;

  volatile boolean isReady = true;

  private final AtomicLong pausedNanos = new AtomicLong();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final List<ShardLoop> loops =
      List.of(new ShardLoop(0, fatalErrors::add), new ShardLoop(1, fatalErrors::add));

  FakeNode(Duration transferTimeout) throws IOException {
    var registry = new PrometheusRegistry();
    var metrics = new RequestMetrics(registry);
    List<Gateway> gateways = new ArrayList<>();
    for (ShardLoop loop : loops) {
      var backend = new FakeShard(gateways.size());
      gateways.add(
          loop.submitGuarded(
                  () ->
                      new Gateway(
                          loop,
                          backend,
                          Credential.hashToken(TOKEN),
                          null,
                          metrics,
                          new ConnectionLimits(loop, new MemoryBudget(256 << 20), transferTimeout)))
              .syncUninterruptibly()
              .getNow());
    }
    scraper =
        new MetricsScraper(
            registry, Path.of("."), null, loops.getFirst().getGuardedExecutor(), new FakeShard(0));
    var listener =
        new ClientListener(
            gateways,
            new PublicPages(() -> isReady, () -> SiteAvailability.READY, scraper::scrape),
            "east coast",
            null,
            registry,
            new MemoryBudget(64 << 20),
            () -> loops.getFirst().getMonotonicNanos() + pausedNanos.get());
    Sockets.listen(endpoint, loops, listener::accept);
  }

  Socket connect() throws IOException {
    var socket = new Socket(endpoint.host(), endpoint.port());
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    return socket;
  }

  /** Runs {@code action} while all loops are blocked, and advances the listener's clock. */
  void runDuringPause(Duration duration, Callable<?> action) throws Exception {
    var barrier = new Phaser(loops.size() + 1);
    for (ShardLoop loop : loops) {
      loop.execute(
          () -> {
            barrier.arriveAndAwaitAdvance();
            barrier.arriveAndAwaitAdvance();
          });
    }
    barrier.arriveAndAwaitAdvance();
    try {
      action.call();
      pausedNanos.addAndGet(duration.toNanos());
    } finally {
      barrier.arrive();
    }
  }

  /** Occupies the worker of shard 0 until {@code release} completes. */
  void blockWorker(CompletableFuture<Boolean> release) {
    ShardLoop loop = loops.getFirst();
    loop.submit(() -> loop.getWorker().<Boolean>submitTask(() -> release::join, _ -> {}))
        .syncUninterruptibly();
  }

  Call takeCall() throws InterruptedException {
    Call call = calls.poll(60, SECONDS);
    assertThat(call).as("call").isNotNull();
    return call;
  }

  @Override
  public void close() {
    loops.forEach(loop -> loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly());
    assertThat(fatalErrors).isEmpty();
  }

  private final class FakeShard implements Backend {
    private final int shard;

    FakeShard(int shard) {
      this.shard = shard;
    }

    @Override
    public void submit(Request request, Caller caller, Consumer<Response> callback) {
      ShardLoop loop = loops.get(shard);
      assertThat(loop.inEventLoop()).isTrue();
      Response immediateResponse = script.apply(request);
      calls.add(
          new Call(
              request,
              shard,
              response -> loop.getGuardedExecutor().execute(() -> callback.accept(response))));
      if (immediateResponse != null) {
        callback.accept(immediateResponse);
      }
    }

    @Override
    public Credential findCredential(String tokenHash, long nowMillis) {
      return null;
    }

    @Override
    public boolean isCatalogFresh() {
      return true;
    }

    @Override
    public void refreshCatalog(Consumer<Boolean> callback) {
      callback.accept(true);
    }

    @Override
    public boolean isSlow() {
      return false;
    }

    @Override
    public boolean isReady() {
      return isReady;
    }
  }
}
