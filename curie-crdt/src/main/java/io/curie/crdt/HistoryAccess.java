package io.curie.crdt;

import com.google.common.collect.Comparators;
import io.curie.crdt.RevertPlanner.StoredWrite;
import io.curie.protocol.Encoded;
import io.curie.protocol.FieldChange;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.HistoryEntry.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Restriction} to one record's history, from the newest write to the oldest.
 *
 * <p>A token with limits sees a write only if the record met them before and after it. A write does
 * not store the limited fields, so that is proved by an {@link Anchor} for each limit.
 */
public final class HistoryAccess {
  /**
   * A value within a limit. It was present for each write that observed its {@code dot}, and that a
   * site had applied while it still had the value, unless the write's site had discarded it.
   *
   * @param valueHash see {@link DiscardedValues}, also for {@code fieldHash}
   * @param presentSequences what that site had applied, or null if the record has the value now
   * @param salvageActor the actor to which a rejoin has given the write that these dots are from,
   *     without renaming them; null if they have their present names
   */
  @Encoded
  public record Anchor(
      Dot dot,
      @Encoded.Fixed int valueHash,
      @Encoded.Fixed int fieldHash,
      @Nullable VersionVector presentSequences,
      @Nullable Integer salvageActor) {
    boolean wasPresentFor(StoredWrite stored, DiscardedValues discarded) {
      VersionVector sequences = stored.write().sequences();
      return dot.isCoveredBy(sequences.including(stored.dot()))
          && (presentSequences == null
              || presentSequences.covers(sequences)
              || followsRejoinOf(stored))
          && !discarded.containsValue(valueHash, fieldHash);
    }

    /** Returns whether the value was present after a rejoin had renamed {@code stored}. */
    boolean followsRejoinOf(StoredWrite stored) {
      return salvageActor == null
          && findSalvageActor(stored) != null
          && presentSequences != null
          && stored.dot().isCoveredBy(presentSequences);
    }

    /** Returns whether this is {@code entry} of {@code stored}, under either name. */
    boolean isEntry(Entry entry, StoredWrite stored) {
      return dot.equals(entry.getDot())
          || dot.equals(new Dot(stored.dot().actor(), entry.getDot().sequence()));
    }

    Anchor limitTo(VersionVector appliedSequences) {
      return presentSequences == null
          ? new Anchor(dot, valueHash, fieldHash, appliedSequences, salvageActor)
          : this;
    }
  }

  /** Whether a record met a limit, from the weakest to the strongest. */
  private enum Match {
    NONE,
    UNCERTAIN,
    PROVED
  }

  private final CrdtRecord record;
  private final List<RecordedWrite> writes;
  private final Map<Integer, Long> commonSequences;
  private final List<Member> members = new ArrayList<>();
  private final List<RecordedWrite> uncertainWrites = new ArrayList<>();
  private final Map<Restriction.Limit, Version4Presence> presenceByLimit = new HashMap<>();

  /** That of the last row, whose dots the anchors have; see {@link CopiedWrite}. */
  private int generation;

  /** The anchors of all members' limits, in their order. */
  private final List<List<Anchor>> anchorsByLimit = new ArrayList<>();

  /** One of {@link Restriction#listMembers}, with its part of {@link #anchorsByLimit}. */
  private record Member(
      Restriction restriction, List<List<Anchor>> anchorsByLimit, List<Entry> accessEntries) {}

  /**
   * Starts at the newest write of {@code record}, or else continues with the {@link #getAnchors} of
   * the previous page.
   *
   * @param writes those of the page and the next older ones; see {@link Version4Presence}
   * @param commonSequences by each actor whose branches a rejoin has merged, their last common dot
   */
  public HistoryAccess(
      Restriction restriction,
      CrdtRecord record,
      @Nullable List<List<Anchor>> anchors,
      List<RecordedWrite> writes,
      Map<Integer, Long> commonSequences) {
    this.commonSequences = commonSequences;
    this.record = record;
    this.writes = writes;
    for (Restriction each : restriction.listMembers()) {
      boolean isAllowed = new RecordAccess(each).allowsRecord(record);
      var member =
          new Member(
              each,
              new ArrayList<>(),
              isAllowed ? AccessEntries.listSurvivingEntries(record) : List.of());
      for (Restriction.Limit limit : each.limits()) {
        List<Anchor> found = new ArrayList<>();
        if (isAllowed) {
          found.addAll(
              anchors == null
                  ? listAnchors(
                      limit, selectEntries(limit, record.openReader().listAll()), null, null)
                  : anchors.get(anchorsByLimit.size()));
        }
        anchorsByLimit.add(found);
        member.anchorsByLimit.add(found);
      }
      members.add(member);
    }
  }

  /**
   * Returns the anchors for the next page. Writes beyond {@code appliedSequences} can merge before
   * that page is read, and may have followed the removal of a value that the record has now.
   */
  public List<List<Anchor>> getAnchors(VersionVector appliedSequences) {
    return anchorsByLimit.stream()
        .map(anchors -> anchors.stream().map(anchor -> anchor.limitTo(appliedSequences)).toList())
        .toList();
  }

  /** Continues after the row {@code lastId} of the previous page. */
  public void continueAfter(String lastId) {
    generation = CopiedWrite.getGeneration(lastId);
  }

  /** Returns the writes that {@link #render} has hidden only because a proof was missing. */
  public List<RecordedWrite> getUncertainWrites() {
    return uncertainWrites;
  }

  /** Returns whether no older write can be visible. */
  public boolean isExhausted() {
    return members.stream()
        .allMatch(
            member ->
                member.accessEntries.isEmpty()
                    && member.anchorsByLimit.stream().anyMatch(List::isEmpty));
  }

  /** Returns what the token may see of the next older write, or null if that is nothing. */
  public @Nullable HistoryEntry render(StoredWrite row, List<String> siteNames) {
    if (!row.write().isCopy()) {
      return renderWrite(row, row, Actor.getSiteName(siteNames, row.write().actor()));
    }
    CopiedWrite copy = CopiedWrite.fromRow(row.write());
    if (copy.generation() != generation || copy.isBoundary()) {
      members.forEach(member -> replaceAnchors(member, copy));
      generation = copy.generation();
    }
    return copy.isBoundary()
        ? null
        : renderWrite(new StoredWrite(copy.write(), copy.dot()), row, copy.siteName());
  }

  /** Without a boundary, nothing relates the values of a copy to the dots of its source. */
  private static void replaceAnchors(Member member, CopiedWrite copy) {
    boolean continues =
        copy.isBoundary() && member.anchorsByLimit.stream().noneMatch(List::isEmpty);
    List<Entry> values = continues ? copy.write().decodeEffect().after() : List.of();
    for (int index = 0; index < member.anchorsByLimit.size(); index++) {
      Restriction.Limit limit = member.restriction.limits().get(index);
      List<Anchor> anchors = member.anchorsByLimit.get(index);
      anchors.clear();
      anchors.addAll(
          listAnchors(limit, selectEntries(limit, values), copy.write().sequences(), null));
    }
  }

  private @Nullable HistoryEntry renderWrite(StoredWrite stored, StoredWrite row, String siteName) {
    RecordedWrite write = stored.write();
    WriteEffect effect = write.decodeEffect();
    List<Restriction> permitting = new ArrayList<>();
    boolean isUncertain = false;
    for (Member member : members) {
      boolean isAllowed = true;
      boolean isProved = true;
      for (int index = 0; index < member.anchorsByLimit.size(); index++) {
        Restriction.Limit limit = member.restriction.limits().get(index);
        if (generation == 0) {
          addSurvivorAnchors(limit, member.anchorsByLimit.get(index), member.accessEntries, stored);
        }
        Match match = followAnchors(limit, member.anchorsByLimit.get(index), stored, effect);
        isAllowed &= match != Match.NONE;
        isProved &= match == Match.PROVED;
      }
      if (isProved) {
        permitting.add(member.restriction);
      }
      isUncertain |= isAllowed && !isProved;
    }
    if (write.operation() == Operation.UPDATE && effect.isEmpty()) {
      return null;
    }
    if (permitting.isEmpty()) {
      if (isUncertain) {
        uncertainWrites.add(row.write());
      }
      return null;
    }
    List<FieldChange> changes = effect.listChanges();
    List<FieldChange> visible =
        changes.stream()
            .filter(
                change -> !permitting.stream().allMatch(each -> each.hidesField(change.field())))
            .toList();
    return visible.isEmpty() && !changes.isEmpty() && write.operation() == Operation.UPDATE
        ? null
        : write.toEntry(visible, siteName);
  }

  /** The write of one of the {@code accessEntries} proves the value that a delete has removed. */
  private static void addSurvivorAnchors(
      Restriction.Limit limit,
      List<Anchor> anchors,
      List<Entry> accessEntries,
      StoredWrite stored) {
    for (Entry access : accessEntries) {
      AccessEntries.MatchedField field =
          access.getDot().equals(new Dot(stored.dot().actor(), stored.dot().sequence() - 1))
              ? AccessEntries.getGrant(access).findMatch(LimitCache.getCompiled(limit).matcher())
              : null;
      if (field != null && field.source() != null) {
        AccessEntries.Source source = field.source();
        anchors.add(
            new Anchor(
                source.dot(),
                source.valueHash(),
                source.fieldHash(),
                stored.write().sequences(),
                findSalvageActor(stored)));
      }
    }
  }

  /** Moves {@code anchors} to before the write, and returns whether that meets the limit. */
  private Match followAnchors(
      Restriction.Limit limit, List<Anchor> anchors, StoredWrite stored, WriteEffect effect) {
    RecordedWrite write = stored.write();
    DiscardedValues discarded =
        effect.details() == null
            ? DiscardedValues.estimate(record, write)
            : effect.details().discardedValues();
    BiFunction<Anchor, Boolean, Match> matcher =
        (anchor, isBefore) -> {
          if (!anchor.wasPresentFor(stored, discarded)) {
            return Match.NONE;
          }
          if (!isSameBranch(anchor, stored)) {
            return Match.UNCERTAIN;
          }
          return effect.details() != null
                  || (generation == 0 && getPresence(limit).provesPresence(anchor, write, isBefore))
              ? Match.PROVED
              : Match.UNCERTAIN;
        };
    Match after = findBestMatch(anchors, anchor -> matcher.apply(anchor, false));
    if (after == Match.NONE) {
      return after;
    }
    for (Slot slot :
        Slot.groupEntries(
            selectEntries(limit, effect.before()), selectEntries(limit, effect.after()))) {
      slot.listAdded().forEach(entry -> anchors.removeIf(anchor -> anchor.isEntry(entry, stored)));
      anchors.addAll(
          listAnchors(limit, slot.listRemoved(), write.sequences(), findSalvageActor(stored)));
    }
    if (write.isEffectOmitted()) {
      return Match.NONE;
    }
    return write.operation() == Operation.CREATE
        ? after
        : Comparators.min(after, findBestMatch(anchors, anchor -> matcher.apply(anchor, true)));
  }

  private static @Nullable Integer findSalvageActor(StoredWrite stored) {
    return stored.dot().actor() == stored.write().actor() ? null : stored.dot().actor();
  }

  /** Returns false if a dot may name one write in {@code anchor}, and another in {@code stored}. */
  private boolean isSameBranch(Anchor anchor, StoredWrite stored) {
    if (Objects.equals(anchor.salvageActor, findSalvageActor(stored))) {
      return true;
    }
    return isCommon(anchor.dot)
        && (anchor.presentSequences == null
            || isCommon(stored.write().getWrittenDot())
            || anchor.followsRejoinOf(stored));
  }

  private boolean isCommon(Dot dot) {
    return generation == 0
        && dot.sequence() <= commonSequences.getOrDefault(dot.actor(), Long.MAX_VALUE);
  }

  private static Match findBestMatch(List<Anchor> anchors, Function<Anchor, Match> matcher) {
    return anchors.stream().map(matcher).reduce(Match.NONE, Comparators::max);
  }

  private Version4Presence getPresence(Restriction.Limit limit) {
    return presenceByLimit.computeIfAbsent(
        limit,
        _ ->
            new Version4Presence(
                record,
                writes.stream().filter(write -> !write.isCopy()).toList(),
                entries -> selectEntries(limit, entries),
                createMatcher(limit)));
  }

  /** An array is one register, so that of an ancestor can hold the limited field too. */
  private static List<Entry> selectEntries(Restriction.Limit limit, List<Entry> entries) {
    byte[] path = EntryKey.encodePath(limit.field());
    return Entries.filter(
        entries,
        entry ->
            entry.startsWith(path)
                || (entry.getKind() == EntryKey.REGISTER
                    && entry.pathLength() < path.length
                    && entry.startsWith(Arrays.copyOf(path, entry.pathLength()))));
  }

  /** Returns the anchors of those {@code entries} that alone would meet {@code limit}. */
  private static List<Anchor> listAnchors(
      Restriction.Limit limit,
      List<Entry> entries,
      @Nullable VersionVector presentSequences,
      @Nullable Integer salvageActor) {
    return entries.stream()
        .filter(createMatcher(limit))
        .map(
            entry ->
                new Anchor(
                    entry.getDot(),
                    DiscardedValues.hashValue(entry),
                    DiscardedValues.hashField(entry),
                    presentSequences,
                    salvageActor))
        .toList();
  }

  /** Returns the test of whether an entry alone would meet {@code limit}. */
  private static Predicate<Entry> createMatcher(Restriction.Limit limit) {
    var access = new RecordAccess(new Restriction(List.of(limit), List.of()));
    return entry ->
        DiscardedValues.isValue(entry)
            && access.allowsRecord(
                CrdtRecord.EMPTY.apply(
                    Delta.create(
                        entry.stamp(), VersionVector.EMPTY, List.of(), List.of(entry), List.of())));
  }
}
