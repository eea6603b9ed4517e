package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link JoinPlan}s of a batch, in a form that every replica with the same records can use, so
 * that only one of them reads and joins the records. See journal/heal-throughput.md.
 *
 * <pre>
 * plan = flags [move(conflict) move(orphan floor) list(varint(index in indexes) bytes(postings))]
 *      | HAS_NO_ROW [0x00]
 * </pre>
 *
 * <p>Only a join that changes its record has the optional part.
 *
 * @param termsVersion the {@link IndexStore#TERMS_VERSION} of the postings
 * @param encodedPlans one for each of the first joins; empty if a join has no plan
 */
@Encoded
public record JoinPlans(
    int termsVersion, List<IndexDefinition> indexes, List<byte[]> encodedPlans) {
  public static final JoinPlans NONE = new JoinPlans(0, List.of(), List.of());

  static final byte[] NO_PLAN = {};

  /** The plan omits the new record, which a replica can compute without a read. */
  private static final int HAS_NO_ROW = 1;

  private static final int IS_ERASED = 2;
  private static final int NEEDS_REWRITE = 4;

  /**
   * The flags from this bit on are 2 plus the change of the prepared count, or 0 before version 5.
   */
  private static final int COUNT_SHIFT = 3;

  private static final int COUNT_BIAS = 2;

  /** Returns whether the join at {@code index} needs no read of its record. */
  public boolean hasPlan(int index) {
    return hasCurrentTerms() && index < encodedPlans.size() && encodedPlans.get(index).length > 0;
  }

  private boolean hasCurrentTerms() {
    return termsVersion == IndexStore.TERMS_VERSION
        || (termsVersion == 3 && indexes.stream().noneMatch(IndexDefinition::hasTextFunction));
  }

  /** Returns true only if the join at {@code index} changes the record that was planned for. */
  public boolean provesChange(int index) {
    return getPlanBytes(index) > 1;
  }

  /** Returns the size of the plan at {@code index}, or 0 if there is none. */
  public int getPlanBytes(int index) {
    return hasPlan(index) ? encodedPlans.get(index).length : 0;
  }

  /** Returns these plans without those at the indexes that satisfy {@code isRemoved}. */
  public JoinPlans without(IntPredicate isRemoved) {
    List<byte[]> remaining =
        IntStream.range(0, encodedPlans.size())
            .mapToObj(index -> isRemoved.test(index) ? NO_PLAN : encodedPlans.get(index))
            .toList();
    return new JoinPlans(termsVersion, indexes, remaining);
  }

  static byte[] encodeAbsentRow(boolean createsRow) {
    return createsRow ? new byte[] {HAS_NO_ROW, 0} : new byte[] {HAS_NO_ROW};
  }

  /**
   * Encodes the plan of a record that has a row. {@code layouts} stands for the {@link #indexes}.
   */
  static byte[] encodePlan(JoinPlan plan, List<IndexLayout> layouts) {
    DerivedChange change = plan.change();
    if (change != null
        && change.postings().stream().anyMatch(each -> each.pendingValueChanges() != null)) {
      return NO_PLAN; // Each replica computes the changes of OverflowValues itself.
    }
    var writer = new ByteWriter(256);
    int countFlags = change == null ? 0 : (COUNT_BIAS + change.count().prepared()) << COUNT_SHIFT;
    writer.writeByte(
        (plan.isErased() ? IS_ERASED : 0) | (plan.needsRewrite() ? NEEDS_REWRITE : 0) | countFlags);
    if (change != null) {
      change.conflict().encode(writer);
      change.orphanFloor().encode(writer);
      writer.writeVarInt(change.layouts().size());
      for (int index = 0; index < change.layouts().size(); index++) {
        var postings = new ByteWriter(128);
        change.postings().get(index).encode(postings);
        writer.writeVarInt(layouts.indexOf(change.layouts().get(index)));
        writer.writeBytes(postings.toByteArray());
      }
    }
    return writer.toByteArray();
  }

  /** Returns true only if the record of the join at {@code index} has no row. */
  boolean isRowAbsent(int index) {
    return hasPlan(index) && encodedPlans.get(index)[0] == HAS_NO_ROW;
  }

  /** Returns null if the join at {@code index} has no plan for all indexes of {@code target}. */
  @Nullable JoinPlan findPlan(int index, JoinPlan.Target target) {
    if (!hasPlan(index) || isRowAbsent(index)) {
      return null;
    }
    var reader = new ByteReader(encodedPlans.get(index));
    int flags = reader.readByte();
    boolean hasChange = reader.hasRemaining();
    DerivedChange change = hasChange ? decodeChange(reader, flags, target) : null;
    return hasChange && change == null
        ? null
        : new JoinPlan((flags & IS_ERASED) != 0, (flags & NEEDS_REWRITE) != 0, change, null);
  }

  private @Nullable DerivedChange decodeChange(
      ByteReader reader, int flags, JoinPlan.Target target) {
    if (flags >> COUNT_SHIFT == 0) {
      return null;
    }
    var countChange = new RecordCounts.Change(0, (flags >> COUNT_SHIFT) - COUNT_BIAS);
    var conflict = DerivedChange.Move.decode(reader);
    var orphanFloor = DerivedChange.Move.decode(reader);
    List<IndexLayout> layouts = new ArrayList<>();
    List<PostingChanges> postings = new ArrayList<>();
    for (int count = reader.readCount(); count > 0; count--) {
      IndexDefinition definition = indexes.get(reader.readVarInt());
      var input = new ByteReader(reader.readBytes());
      for (IndexLayout layout : target.layouts()) {
        if (layout.getDefinition().equals(definition)) {
          layouts.add(layout);
          postings.add(PostingChanges.decode(input, layout, target.storeKey()));
        }
      }
    }
    return layouts.size() == target.layouts().size()
        ? new DerivedChange(countChange, conflict, orphanFloor, layouts, postings)
        : null;
  }
}
