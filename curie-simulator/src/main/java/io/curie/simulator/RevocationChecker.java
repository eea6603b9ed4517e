package io.curie.simulator;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.Shard;
import io.curie.shard.catalog.Credential;
import io.curie.shard.gateway.LocalCaller;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Checks that no shard shows a record to a token whose revocation preceded the record's write. Each
 * revocation is followed by such a marker record, whose key is the token.
 */
final class RevocationChecker {
  static final String TABLE = "revocations";

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final RandomSource random;
  private long endNanos;
  private int tokenCount;
  private int refusalCount;

  RevocationChecker(SimulatedCluster cluster, RandomSource random) {
    this.cluster = cluster;
    this.random = random;
    events = cluster.getEvents();
  }

  static Request createToken(String token) {
    return new Request.Admin(
        AdminOperation.CREDENTIAL_CREATE,
        Value.from(
            Map.of("name", token, "role", "read", "token_hash", Credential.hashToken(token))));
  }

  static Request createRevocation(String token) {
    return new Request.Admin(AdminOperation.CREDENTIAL_REVOKE, Value.from(Map.of("name", token)));
  }

  static Request createMarker(String token) {
    return new Request.UpdateRecord(
        TABLE, token, Update.builder().set("state", "revoked").build(), null);
  }

  /** Returns how often a shard has found a marker and refused its token. */
  int getRefusalCount() {
    return refusalCount;
  }

  /** Creates and revokes tokens in random sites, and reads their markers, for {@code duration}. */
  void start(Duration duration, IntFunction<SiteClient> clientFactory) {
    endNanos = events.getNowNanos() + duration.toNanos();
    startRevocation(clientFactory);
  }

  private void startRevocation(IntFunction<SiteClient> clientFactory) {
    if (hasEnded()) {
      return;
    }
    events.schedule(random.nextMillis(1000, 4000), () -> startRevocation(clientFactory));
    SiteClient client = clientFactory.apply(random.nextInt(cluster.getSiteCount()));
    String token = "token-" + tokenCount++;
    Runnable mark = () -> submit(client, createMarker(token), () -> pollMarker(token));
    Runnable revoke = () -> submit(client, createRevocation(token), mark);
    Runnable scheduleRevocation = () -> events.schedule(random.nextMillis(500, 4000), revoke);
    submit(
        client,
        new Request.PutTable(TABLE, false),
        () -> submit(client, createToken(token), scheduleRevocation));
  }

  private void submit(SiteClient client, Request request, Runnable onSuccess) {
    if (!hasEnded()) {
      client.submit(
          request,
          response -> {
            cluster.log(() -> "site" + client.getSite() + " " + request + ": " + response);
            if (!(response instanceof Response.Failure)) {
              onSuccess.run();
            }
          });
    }
  }

  private boolean hasEnded() {
    return events.getNowNanos() >= endNanos;
  }

  private void pollMarker(String token) {
    if (!hasEnded()) {
      int site = random.nextInt(cluster.getSiteCount());
      readMarker(random.chooseElement(cluster.getNodes(site)), token);
      events.schedule(random.nextMillis(20, 300), () -> pollMarker(token));
    }
  }

  /**
   * Reads the marker of {@code token}, and checks the token before the response as a gateway does.
   */
  void readMarker(SimulatedNode node, String token) {
    node.runOnShard(
        shard ->
            shard.submit(
                new Request.Get(TABLE, token, null),
                LocalCaller.NODE,
                response -> {
                  if (response instanceof Response.Found) {
                    checkToken(node, shard, token);
                  }
                }));
  }

  private void checkToken(SimulatedNode node, Shard shard, String token) {
    shard.awaitFreshCatalog(
        isFresh -> {
          if (isFresh
              && shard.findCredential(Credential.hashToken(token), node.getWallMillis()) != null) {
            // An exception on the shard's thread would be reported as the shard's.
            events.schedule(
                0,
                () -> {
                  throw new Violation("revocation", node + " showed a later write to " + token);
                });
          } else {
            refusalCount++;
          }
        });
  }
}
