package io.curie.shard;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.EpochService;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.CurieException;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response;
import io.curie.shard.replica.Tokens;
import io.curie.shard.replica.Version;
import io.curie.shard.replica.Version.ObservedTip;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the versions in the response to a request with {@code Curie-After} cover the versions that
 * it waited for. An idle partition's own version is older.
 */
final class VersionRaiser {
  /** Each costs about 20 bytes in a version, and a call in a request that sends that version. */
  private static final int MAX_INHERITED_TIP_COUNT = 4;

  private final Tokens tokens;
  private final EpochService epochs;
  private final VersionVector minEpochs;
  private final List<ObservedTip> recentTips;
  private final Map<ByteBuffer, byte[]> raisedVersions = new HashMap<>();

  /** Call it once the shard's latest epoch covers the request's {@code versions}. */
  VersionRaiser(Tokens tokens, EpochService epochs, List<Version> versions) {
    this.tokens = tokens;
    this.epochs = epochs;
    minEpochs = Objects.requireNonNull(epochs.getLatestEpoch()).vector();
    // A write may commit after the next epoch has started.
    recentTips =
        versions.stream()
            .flatMap(Version::listTips)
            .filter(observed -> observed.tip().branchId() != BranchTip.UNKNOWN_BRANCH)
            .filter(observed -> observed.epoch() + 1 >= minEpochs.get(observed.tip().actor()))
            .toList();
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
    VersionVector raisedEpochs = version.epochs();
    List<CoordinatorTermMark> marks = version.termMarks();
    if (!raisedEpochs.covers(minEpochs)) {
      raisedEpochs = minEpochs;
      marks = version.tip() == null ? List.of() : epochs.listTermMarks(minEpochs);
    }
    var raised =
        new Version(
            raisedEpochs, version.partition(), version.tip(), marks, selectInheritedTips(version));
    return raised.equals(version) ? token : tokens.signVersion(raised);
  }

  /** Omits each tip that an earlier one, or that of {@code version}, implies. */
  private List<ObservedTip> selectInheritedTips(Version version) {
    List<ObservedTip> selected = new ArrayList<>();
    for (ObservedTip candidate : recentTips) {
      if (selected.size() < MAX_INHERITED_TIP_COUNT
          && Stream.concat(version.listTips(), selected.stream())
              .noneMatch(candidate::isImpliedBy)) {
        selected.add(candidate);
      }
    }
    return selected;
  }
}
