package io.curie.partition.state;

import com.google.common.hash.Hashing;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.FieldPath;
import java.util.List;

/**
 * The first sequences of a partition's latest commits whose entries cannot be recognized by their
 * timestamps. If a rolled-back site repeats such a commit, a rejoin finds the original here; see
 * {@link RepeatedCommits}. They are stored in a ring of pages in {@link RestartedCommit#RECORDS}.
 */
public final class OriginalCommits {
  static final int COMMITS_PER_PAGE = 32;
  static final int PAGE_COUNT = 512;

  /** The first delta of the commit of an attempt, in one partition. */
  @Encoded
  public record Commit(@Encoded.Fixed long attemptHash, long firstSequence) {}

  private static final InternalRecords<Commit> PAGES =
      new InternalRecords<>(
          RestartedCommit.RECORDS.table(),
          FieldPath.parse("originals"),
          OriginalCommitsCommitCodec::encode,
          OriginalCommitsCommitCodec::decode);

  private OriginalCommits() {}

  /** Returns the key prefix of the page for the commit of {@code actor} with {@code index}. */
  static String getPagePrefix(int actor, long index) {
    return "originals-" + actor + "-" + index / COMMITS_PER_PAGE % PAGE_COUNT;
  }

  /** Returns the write to that page. The first commit of a page replaces its former ones. */
  static Mutation createMutation(long index, WriteId attempt, long firstSequence) {
    return PAGES.createAddition(
        new Commit(hashAttempt(attempt), firstSequence),
        /* clearsSet= */ index % COMMITS_PER_PAGE == 0);
  }

  public static List<Commit> readPage(CrdtRecord page) {
    return PAGES.readSet(page);
  }

  public static long hashAttempt(WriteId attempt) {
    var writer = new ByteWriter();
    attempt.encode(writer);
    return Hashing.murmur3_128().hashBytes(writer.toByteArray()).asLong();
  }
}
