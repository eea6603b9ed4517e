package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code curie site drain} and {@code curie site resume}. */
final class DrainCommands {
  private DrainCommands() {}

  abstract static class WaitingCommand extends SiteCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final long startNanos = System.nanoTime();

    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description = "Fail after this time (default: ${DEFAULT-VALUE}).")
    private int waitSeconds = 300;

    /** Sleeps until the next poll, or fails with {@code reason} if --wait has passed. */
    final void awaitNextPoll(String reason) throws IOException {
      if (System.nanoTime() - startNanos > Duration.ofSeconds(waitSeconds).toNanos()) {
        throw new IOException(reason);
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  @Command(
      name = "drain",
      description = "Move a site's clients to other sites, and wait until one has all its writes.")
  static final class Drain extends WaitingCommand {
    /** A Java client learns of the drain within 1 s, and then checks the next site. */
    private static final Duration CLIENT_MOVE_TIME = Duration.ofSeconds(6);

    @Option(
        names = "--force",
        description =
            "Drain even if no other site has this site's writes. Clients miss them until it replicates again.")
    private boolean isForced;

    @Override
    void run() throws IOException {
      ApiClient client = connect();
      while (!tryDrain(client)) {
        awaitNextPoll("no other site is ready and has this site's recent writes; nothing changed");
      }
      Uninterruptibles.sleepUninterruptibly(CLIENT_MOVE_TIME);
      if (isForced) {
        printResult("The site is drained.");
        return;
      }
      long lastEpoch = client.send(ApiRequest.getStatus()).path("epoch").asLong();
      while (true) {
        Optional<String> peer = findSiteWithEpoch(client.send(ApiRequest.getStatus()), lastEpoch);
        if (peer.isPresent()) {
          printResult("The site is drained, and %s has its writes.".formatted(peer.get()));
          return;
        }
        awaitNextPoll(
            "the site is drained, but no other site has its last writes; see `curie status`, or run `curie site resume`");
      }
    }

    private boolean tryDrain(ApiClient client) throws IOException {
      try {
        client.send(ApiRequest.administer(AdminOperation.SITE_DRAIN, Map.of("force", isForced)));
        return true;
      } catch (ApiException e) {
        if (e.getCode().equals(ErrorCode.PRECONDITION_FAILED.getWireName())) {
          return false;
        }
        throw e;
      }
    }

    private static Optional<String> findSiteWithEpoch(JsonNode status, long epoch) {
      return status
          .path("peers")
          .valueStream()
          .filter(peer -> peer.path("availability").asText().equals("ready"))
          .filter(
              peer -> status.path("epoch").asLong() - peer.path("backlog_epochs").asLong() >= epoch)
          .map(peer -> peer.path("site").asText())
          .findFirst();
    }
  }

  @Command(
      name = "resume",
      description = "End a site's drain, and wait until it is ready for clients.")
  static final class Resume extends WaitingCommand {
    @Override
    void run() throws IOException {
      ApiClient client = connect();
      client.send(ApiRequest.administer(AdminOperation.SITE_RESUME, Map.of()));
      while (true) {
        String availability = client.send(ApiRequest.getStatus()).path("availability").asText();
        if (availability.equals("ready")) {
          printResult("The site is ready.");
          return;
        }
        awaitNextPoll("the drain has ended, but the site has availability=" + availability);
      }
    }
  }
}
