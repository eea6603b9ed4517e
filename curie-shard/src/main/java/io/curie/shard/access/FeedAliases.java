package io.curie.shard.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.shard.replica.Tokens;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces the keys of one page of a change feed, for a token that is limited to some records.
 *
 * <p>A record that leaves those limits must reach the consumer as a deletion. The feed does not
 * know a record's earlier values, so every change of an inaccessible record is a deletion, and must
 * not reveal its key. Each change therefore has a MAC of its key instead. The cursor carries the
 * MAC's secret, so the aliases outlast a rotation of the cluster's secret.
 *
 * <pre>cursor = encrypted(bytes(secret) bytes(the feed's cursor))</pre>
 */
public final class FeedAliases {
  private static final byte[] CURSOR_SCOPE = {(byte) 0xFD};
  private static final byte[] SECRET_SCOPE = {(byte) 0xFC};
  private static final int ALIAS_BYTES = 15;

  private final Tokens tokens;
  private final byte[] secret;
  private final Request.ReadChanges innerRequest;

  /**
   * Opens the cursor of {@code request}.
   *
   * @throws CurieException unless {@code encryptingTokens} issued it
   */
  public FeedAliases(Tokens encryptingTokens, Request.ReadChanges request) {
    tokens = encryptingTokens;
    byte[] cursor = request.cursor();
    if (cursor == null || request.isFromCurrentPosition()) {
      secret = computeSecret(tokens, request.table());
      innerRequest = request;
    } else {
      ByteReader payload =
          tokens.verify(
              CURSOR_SCOPE,
              cursor,
              "cursor is malformed or belongs to a token with another restriction");
      secret = payload.readBytes();
      innerRequest = request.withCursor(payload.readBytes());
    }
  }

  /** Returns the request with the feed's own cursor. */
  public Request.ReadChanges getInnerRequest() {
    return innerRequest;
  }

  public Response replaceKeys(Response response) {
    if (!(response instanceof Response.ChangePage(List<Response.Change> changes, byte[] cursor))) {
      return response;
    }
    HashFunction mac = Hashing.hmacSha256(secret);
    List<Response.Change> aliased = new ArrayList<>(changes.size());
    for (Response.Change change : changes) {
      aliased.add(new Response.Change(computeAlias(mac, change.key()), change.record()));
    }
    return new Response.ChangePage(
        aliased, tokens.sign(CURSOR_SCOPE, new ByteWriter().writeBytes(secret).writeBytes(cursor)));
  }

  /**
   * Adds to the {@code response} of {@code request} the aliases of the keys that the token may
   * write. Those disclose nothing, because it would find them in the feed after its writes.
   */
  public static Response addAliases(
      Tokens encryptingTokens, Request.PreviewImports request, Response response) {
    if (!(response instanceof Response.ImportPreviews result)) {
      return response;
    }
    ByteReader payload = encryptingTokens.findPayload(CURSOR_SCOPE, request.feedCursor());
    byte[] secret = computeSecret(encryptingTokens, request.table());
    // Another secret may be that of another table, in which the keys are inaccessible.
    if (payload == null || !MessageDigest.isEqual(payload.readBytes(), secret)) {
      return response;
    }
    HashFunction mac = Hashing.hmacSha256(secret);
    List<String> aliases = new ArrayList<>();
    for (ImportPreview preview : result.previews()) {
      String key = request.imports().get(aliases.size()).key();
      aliases.add(preview.outcome() == ImportPreview.Outcome.FAILED ? "" : computeAlias(mac, key));
    }
    return new Response.ImportPreviews(result.previews(), aliases);
  }

  private static byte[] computeSecret(Tokens tokens, String table) {
    byte[] name = table.getBytes(UTF_8);
    return tokens.computeMac(SECRET_SCOPE, name, name.length);
  }

  private static String computeAlias(HashFunction mac, String key) {
    byte[] hash = mac.hashString(key, UTF_8).asBytes();
    return Response.Change.ALIAS_PREFIX + BaseEncoding.base64Url().encode(hash, 0, ALIAS_BYTES);
  }
}
