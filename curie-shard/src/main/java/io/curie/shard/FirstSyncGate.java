package io.curie.shard;

import io.curie.control.api.SiteDirectory;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Decides the requests that reach a shard whose layout awaits the first sync. Shards learn of the
 * opening at different times, so only the coordinator can confirm that no other one serves yet.
 */
public final class FirstSyncGate {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Request.Admin STATUS =
      new Request.Admin(AdminOperation.STATUS, Value.from(Map.of()));
  public static final Failure NOT_OPEN =
      new Failure(
          ErrorCode.SITE_BEHIND,
          "this site started with empty disks and awaits its first sync from another site; to serve without that data, run `curie site open`");
  private static final Failure STALE_LAYOUT =
      new Failure(
          ErrorCode.NO_QUORUM, "the node cannot confirm that its site has had its first sync");

  private enum SiteState {
    UNKNOWN,
    AWAITING_SYNC,
    OPEN
  }

  private record Waiter(Runnable onOpen, Consumer<Response> onFailure, long deadlineNanos) {}

  private final SiteClient siteClient;
  private final SiteDirectory directory;
  private final BiConsumer<Request.Admin, Consumer<Response>> controlHandler;

  /** The requests that arrived after the status request in flight was sent. */
  private List<Waiter> waiters = new ArrayList<>();

  private boolean isStatusInFlight;

  FirstSyncGate(
      SiteClient siteClient,
      SiteDirectory directory,
      BiConsumer<Request.Admin, Consumer<Response>> controlHandler) {
    this.siteClient = siteClient;
    this.directory = directory;
    this.controlHandler = controlHandler;
  }

  /** Runs exactly one of the callbacks. */
  void awaitOpening(Runnable onOpen, Consumer<Response> onFailure) {
    long deadlineNanos = siteClient.getDeadlineNanos(TIMEOUT);
    waiters.add(new Waiter(onOpen, onFailure, deadlineNanos));
    requestStatus();
  }

  private void requestStatus() {
    if (isStatusInFlight || waiters.isEmpty()) {
      return;
    }
    List<Waiter> batch = waiters;
    waiters = new ArrayList<>();
    isStatusInFlight = true;
    controlHandler.accept(
        STATUS,
        response -> {
          isStatusInFlight = false;
          SiteState state = parseState(response);
          batch.forEach(waiter -> pollLayout(waiter, state));
          siteClient.schedule(POLL_INTERVAL, this::requestStatus);
        });
  }

  private static SiteState parseState(Response response) {
    if (!(response instanceof Response.Admin(Value status))
        || Value.NULL.equals(status.asMap().get("coordinator"))) {
      return SiteState.UNKNOWN;
    }
    return Value.from(false).equals(status.asMap().get("awaiting_first_sync"))
        ? SiteState.OPEN
        : SiteState.AWAITING_SYNC;
  }

  private void pollLayout(Waiter waiter, SiteState state) {
    if (directory.getLayout().isOpen()) {
      waiter.onOpen().run();
    } else if (state == SiteState.AWAITING_SYNC) {
      waiter.onFailure().accept(NOT_OPEN);
    } else if (siteClient.hasPassed(waiter.deadlineNanos())) {
      waiter.onFailure().accept(STALE_LAYOUT);
    } else if (state == SiteState.UNKNOWN) {
      waiters.add(waiter);
    } else {
      siteClient.schedule(POLL_INTERVAL, () -> pollLayout(waiter, state));
    }
  }
}
