package io.curie.client;

import io.curie.protocol.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client's I/O thread. All connection, routing and retry state is confined to it, and other
 * threads reach it only through {@link #execute}.
 */
final class EventLoop {
  /** The work that the loop drives. */
  interface Handler {
    /** Runs after each batch of events, and returns the nanoseconds until it must run again. */
    long runTimers(long nowNanos);

    void close();
  }

  /** Bounds the time between two polls of the sockets while tasks keep arriving. */
  private static final int MAX_TASKS_PER_ITERATION = 1024;

  private final Selector selector;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Connection> unflushedConnections = new ArrayDeque<>();
  private final AtomicBoolean isSleeping = new AtomicBoolean();
  private final byte[] readBuffer = new byte[Transport.READ_BUFFER_BYTES];
  private final ByteWriter writeBuffer = new ByteWriter();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private final ExecutorService resolver =
      Executors.newCachedThreadPool(task -> createThread("curie-client-resolver", task));
  private volatile @Nullable Thread thread;
  private volatile boolean isClosed;

  EventLoop() {
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void start(Handler handler) {
    Thread loopThread = new LoopThread(() -> run(handler));
    thread = loopThread;
    loopThread.start();
  }

  /** Throws on the I/O thread of any client. */
  static void checkMayBlock() {
    if (Thread.currentThread() instanceof LoopThread) {
      throw new IllegalStateException(
          "a synchronous call in a callback would block the I/O thread; use the Async method");
    }
  }

  boolean isCurrentThread() {
    return Thread.currentThread().equals(thread);
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Runs {@code task} on the loop or, once the loop has terminated, on the calling thread. */
  void execute(Runnable task) {
    tasks.add(task);
    if (termination.isDone()) {
      runRemainingTasks();
    } else if (isSleeping.get() && isSleeping.compareAndSet(true, false)) {
      selector.wakeup();
    }
  }

  /** Resolves {@code address} on another thread, since that blocks, and reports on the loop. */
  void resolve(InetSocketAddress address, Consumer<InetSocketAddress> callback) {
    resolver.execute(
        () -> {
          var resolved = new InetSocketAddress(address.getHostString(), address.getPort());
          execute(() -> callback.accept(resolved));
        });
  }

  SelectionKey register(SocketChannel channel, Connection connection) throws IOException {
    return channel.register(selector, SelectionKey.OP_CONNECT, connection);
  }

  /**
   * Flushes {@code connection} at the end of this iteration, so that its requests share a write.
   */
  void scheduleFlush(Connection connection) {
    unflushedConnections.add(connection);
  }

  /** Returns a buffer that all connections share, valid until the next call. */
  byte[] borrowReadBuffer() {
    return readBuffer;
  }

  /** Returns an empty buffer that all connections share, valid until the next call. */
  ByteWriter borrowWriteBuffer() {
    writeBuffer.truncate(0);
    return writeBuffer;
  }

  void close() {
    isClosed = true;
    selector.wakeup();
    if (!isCurrentThread()) {
      termination.join();
    }
  }

  private void run(Handler handler) {
    try (selector) {
      while (!isClosed) {
        runTasks(MAX_TASKS_PER_ITERATION);
        long timeoutNanos = handler.runTimers(System.nanoTime());
        while (!unflushedConnections.isEmpty()) {
          unflushedConnections.remove().flush();
        }
        select(timeoutNanos);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      isClosed = true;
      try {
        handler.close();
      } finally {
        resolver.shutdown();
        termination.complete(true);
        runRemainingTasks();
      }
    }
  }

  private void select(long timeoutNanos) throws IOException {
    isSleeping.set(true);
    if (tasks.isEmpty()) {
      selector.select(
          this::handleKey, TimeUnit.NANOSECONDS.toMillis(Math.max(timeoutNanos, 0)) + 1);
    } else {
      isSleeping.set(false);
      selector.selectNow(this::handleKey);
    }
    isSleeping.set(false);
  }

  private void handleKey(SelectionKey key) {
    isSleeping.set(false);
    if (key.isValid()) {
      ((Connection) key.attachment()).handleReadyOperations(key.readyOps());
    }
  }

  private synchronized void runRemainingTasks() {
    runTasks(Integer.MAX_VALUE);
  }

  private void runTasks(int maxCount) {
    Runnable task;
    for (int count = 0; count < maxCount && (task = tasks.poll()) != null; count++) {
      task.run();
    }
  }

  private static final class LoopThread extends Thread {
    LoopThread(Runnable task) {
      super(task, "curie-client-io");
      setDaemon(true);
    }
  }

  private static Thread createThread(String name, Runnable task) {
    var thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }
}
