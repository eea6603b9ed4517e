package io.curie.shard.rpc;

import io.curie.crdt.Restriction;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexPrefix;
import io.curie.shard.rpc.ReplicaRequest.CountMatches;
import io.curie.shard.rpc.ReplicaRequest.ReadPage;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A round of a query or a count, for all partitions that it reads, as an item of a bundle.
 *
 * @param request a {@link ReadPage} of an index's matches, or a {@link CountMatches}
 */
public record IndexRead(Restriction restriction, ReplicaRequest request) {
  public IndexRead {
    if (!(request instanceof CountMatches
        || (request instanceof ReadPage page && page.source() instanceof PageSource.Matches))) {
      throw new MalformedDataException("request reads no index");
    }
  }

  public BitSet getPartitions() {
    return request instanceof ReadPage page ? page.partitions() : getCount().partitions();
  }

  public long getMinEpoch() {
    return request instanceof ReadPage page ? page.minEpoch() : getCount().minEpoch();
  }

  public Where getWhere() {
    return request instanceof ReadPage page ? getSource(page).where() : getCount().query().where();
  }

  /**
   * Returns the fixed fields of the index, if a shard without their values in its postings need not
   * answer. A page with savepoints must: it lists keys under their former terms. So must a
   * restricted page that creates them, or the length of its cursor would tell how many shards have
   * a matching record that the token cannot see.
   */
  public @Nullable IndexPrefix findProbedPrefix() {
    IndexDefinition index =
        request instanceof ReadPage page ? getSource(page).index() : getCount().query().index();
    IndexPrefix prefix = IndexPrefix.of(index, getWhere());
    boolean needsAllShards =
        hasSavepoints()
            || (restriction.limitsRecords()
                && request instanceof ReadPage page
                && page.savepoints() != null);
    return prefix.fieldCount() == 0 || getWhere().includesConflicts() || needsAllShards
        ? null
        : prefix;
  }

  /** Returns whether the request has a savepoint for each of its partitions. */
  public boolean hasSavepoints() {
    return request instanceof ReadPage page
        && page.savepoints() != null
        && !page.savepoints().isEmpty();
  }

  /** Returns the part of this read in {@code subset} of its partitions. */
  public IndexRead narrowTo(BitSet subset) {
    return request instanceof ReadPage page
        ? new IndexRead(restriction, page.narrowTo(subset))
        : withPartitions(subset);
  }

  /** Replaces only the partitions, so the request must have no savepoints. */
  public IndexRead withPartitions(BitSet partitions) {
    return new IndexRead(
        restriction,
        request instanceof ReadPage page
            ? page.withPart(partitions, page.limit(), page.savepoints())
            : new CountMatches(partitions, getCount().query(), getCount().minEpoch()));
  }

  public void encode(ByteWriter writer) {
    restriction.encode(writer);
    ReplicaRequestCodec.encode(request, writer);
  }

  public static IndexRead decode(ByteReader reader) {
    return new IndexRead(Restriction.decode(reader), ReplicaRequestCodec.decode(reader));
  }

  private CountMatches getCount() {
    return (CountMatches) request;
  }

  private static PageSource.Matches getSource(ReadPage page) {
    return (PageSource.Matches) page.source();
  }
}
