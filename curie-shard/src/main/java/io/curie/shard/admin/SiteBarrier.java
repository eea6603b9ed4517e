package io.curie.shard.admin;

import io.curie.control.api.SiteEpochs;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Waits until all sites have what this one has, and this one has all that they wrote before. */
public record SiteBarrier(
    SiteClient siteClient, BiConsumer<Request.Admin, Consumer<Response>> controlHandler) {
  /** Twice the three epochs that idle sites need. */
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Request.Admin GET_EPOCHS =
      new Request.Admin(AdminOperation.SITE_GET_EPOCHS, Value.from(Map.of()));

  /** Calls back with false if a site is cut off, or after {@link #TIMEOUT}. */
  void awaitExchange(Consumer<Boolean> callback) {
    if (siteClient.environment().cluster().sites().size() == 1) {
      callback.accept(true);
      return;
    }
    var poller = new Poller(this, siteClient.getDeadlineNanos(TIMEOUT), callback);
    poller.pollUntil(_ -> true, poller::awaitAcknowledgments);
  }

  private record Poller(SiteBarrier barrier, long deadlineNanos, Consumer<Boolean> callback) {
    void awaitAcknowledgments(SiteEpochs start) {
      pollUntil(epochs -> epochs.acknowledged().covers(start.admitted()), this::awaitWrites);
    }

    void awaitWrites(SiteEpochs reports) {
      pollUntil(epochs -> epochs.admitted().covers(reports.reported()), _ -> callback.accept(true));
    }

    void pollUntil(Predicate<SiteEpochs> condition, Consumer<SiteEpochs> onSuccess) {
      barrier.controlHandler.accept(
          GET_EPOCHS,
          response -> {
            SiteEpochs epochs =
                response instanceof Response.Admin(Value result)
                    ? SiteEpochs.fromValue(result)
                    : null;
            if (epochs != null && condition.test(epochs)) {
              onSuccess.accept(epochs);
            } else if (epochs == null
                || epochs.acknowledged().size() == 0
                || barrier.siteClient.hasPassed(deadlineNanos)) {
              callback.accept(false);
            } else {
              barrier.siteClient.schedule(POLL_INTERVAL, () -> pollUntil(condition, onSuccess));
            }
          });
    }
  }
}
