package io.curie.shard.query;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.Epoch;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.Encoded;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.ScanSegment;
import io.curie.shard.replica.ChangeExecutor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a change feed's cursor.
 *
 * @param actor the incarnation to which {@code positions} and {@code digest} belong
 * @param scan the rest of the initial scan, or null
 * @param shownEpochs cover every change that the consumer has received from any site; the cursors
 *     of release 0.3.0 lack them, and count as having shown all epochs of each incarnation that
 *     they may have read
 */
record FeedCursor(
    int actor,
    List<Long> positions,
    @Nullable PageCursor scan,
    long digest,
    Extension extension,
    VersionVector shownEpochs) {
  /**
   * The part that the cursors of release 0.2.0 lack.
   *
   * @param completeEpochs the epochs whose changes the consumer has all received
   * @param termMarks the branches of {@code completeEpochs}
   * @param refreshEpoch the site's epoch at which {@code completeEpochs} are raised next
   * @param movedEpochs null, or the {@code completeEpochs} with which the consumer came to this
   *     site
   */
  @Encoded
  record Extension(
      ScanSegment segment,
      VersionVector completeEpochs,
      List<CoordinatorTermMark> termMarks,
      long refreshEpoch,
      @Nullable VersionVector movedEpochs) {
    static Extension createInitial(ScanSegment segment, @Nullable VersionVector movedEpochs) {
      return new Extension(segment, VersionVector.EMPTY, List.of(), 0, movedEpochs);
    }
  }

  /** Returns a cursor without positions, which then become the current ones. */
  static FeedCursor createInitial(int actor, ScanSegment segment) {
    return new FeedCursor(
        actor, List.of(), null, 0, Extension.createInitial(segment, null), VersionVector.EMPTY);
  }

  static FeedCursor decode(ByteReader payload) {
    int actor = payload.readInt();
    List<Long> positions = payload.readList(ByteReader::readVarLong);
    PageCursor scan = payload.readNullable(PageCursorCodec::decode);
    if (!payload.hasRemaining()) {
      throw new CurieException(
          ErrorCode.CURSOR_EXPIRED, "cursor is from version 0.1.0; start the feed again");
    }
    long digest = payload.readLong();
    Extension extension =
        payload.hasRemaining()
            ? FeedCursorExtensionCodec.decode(payload)
            : Extension.createInitial(ScanSegment.WHOLE_TABLE, null);
    VersionVector shownEpochs =
        payload.hasRemaining() ? VersionVector.decode(payload) : boundShownEpochs(actor, extension);
    return new FeedCursor(actor, positions, scan, digest, extension, shownEpochs);
  }

  /** A cursor of release 0.3.0 that has moved does not name the incarnation that it came from. */
  private static VersionVector boundShownEpochs(int actor, Extension extension) {
    VersionVector shown = VersionVector.EMPTY.with(actor, Long.MAX_VALUE);
    VersionVector moved = extension.movedEpochs();
    for (int index = 0; moved != null && index < moved.size(); index++) {
      shown = shown.with(moved.getActor(index), Long.MAX_VALUE);
    }
    return shown;
  }

  ByteWriter encode() {
    ByteWriter payload =
        new ByteWriter()
            .writeInt(actor)
            .writeList(positions, (position, output) -> output.writeVarLong(position));
    payload.writeNullable(scan, PageCursorCodec::encode).writeLong(digest);
    shownEpochs.encode(FeedCursorExtensionCodec.encode(extension, payload));
    return payload;
  }

  /** Returns whether the consumer may have changes that {@code epoch} proves to be lost. */
  boolean hasLostChanges(Epoch epoch) {
    return epoch.closedActors().stream()
        .anyMatch(closed -> shownEpochs.get(closed) > epoch.vector().get(closed));
  }

  /**
   * Returns the cursor with which the incarnation {@code localActor} continues this one.
   *
   * @throws CurieException if it cannot or may not continue
   */
  FeedCursor moveTo(int localActor, boolean allowsAnySite) {
    if (actor == localActor) {
      return this;
    }
    if (!allowsAnySite) {
      throw Actor.getSite(actor) == Actor.getSite(localActor)
          ? ChangeExecutor.CURSOR_EXPIRED.toException()
          : CurieException.invalidRequest(
              "cursor belongs to another site; send any_site=true to continue here");
    }
    return new FeedCursor(
        localActor,
        List.of(),
        scan,
        0,
        Extension.createInitial(extension.segment(), extension.completeEpochs()),
        shownEpochs);
  }
}
