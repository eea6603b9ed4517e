package io.curie.shard;

import io.curie.control.api.EpochService;
import io.curie.crdt.VersionVector;
import io.curie.protocol.CurieException;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response;
import io.curie.shard.replica.Tokens;
import io.curie.shard.replica.Version;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the versions in the response to a request with {@code Curie-After} cover the versions that
 * it waited for. An idle partition's own version is older.
 */
final class VersionRaiser {
  private final Tokens tokens;
  private final EpochService epochs;
  private final VersionVector minEpochs;
  private final Map<ByteBuffer, byte[]> raisedVersions = new HashMap<>();

  /** Call it once the shard's latest epoch covers the request's versions. */
  VersionRaiser(Tokens tokens, EpochService epochs) {
    this.tokens = tokens;
    this.epochs = epochs;
    minEpochs = Objects.requireNonNull(epochs.getLatestEpoch()).vector();
  }

  Response raiseVersions(Response response) {
    return switch (response) {
      case Response.Found(var record) -> new Response.Found(raiseRecord(record));
      case Response.Records(var records) ->
          new Response.Records(
              records.stream().<@Nullable RecordData>map(this::raiseIfPresent).toList());
      case Response.RecordPage page ->
          new Response.RecordPage(raiseRecords(page.records()), page.cursor());
      case Response.ChangePage page ->
          new Response.ChangePage(
              page.changes().stream()
                  .map(change -> new Response.Change(change.key(), raiseIfPresent(change.record())))
                  .toList(),
              page.cursor());
      case Response.QueryPage page when page.records() != null ->
          new Response.QueryPage(
              page.keys(),
              raiseRecords(Objects.requireNonNull(page.records())),
              page.cursor(),
              page.indexing(),
              page.asOfMillis());
      default -> response;
    };
  }

  private List<RecordData> raiseRecords(List<RecordData> records) {
    return records.stream().map(this::raiseRecord).toList();
  }

  private @Nullable RecordData raiseIfPresent(@Nullable RecordData record) {
    return record == null ? null : raiseRecord(record);
  }

  private RecordData raiseRecord(RecordData record) {
    byte[] version =
        raisedVersions.computeIfAbsent(
            ByteBuffer.wrap(record.version()), _ -> raiseVersion(record.version()));
    return new RecordData(record.key(), record.body(), record.context(), version);
  }

  private byte[] raiseVersion(byte[] token) {
    Version version;
    try {
      version = tokens.verifyVersion(token);
    } catch (CurieException _) {
      return token; // The replica is ahead of this node in a rotation of the secret.
    }
    return version.epochs().covers(minEpochs)
        ? token
        : tokens.signVersion(
            new Version(
                minEpochs,
                version.partition(),
                version.tip(),
                version.tip() == null ? List.of() : epochs.listTermMarks(minEpochs)));
  }
}
