package io.curie.crdt;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.Limits;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one mutation against a record. Logs are replayed through it, so the result of a logged
 * mutation must never change.
 */
final class MutationEvaluator {
  /** Gateways refuse a smaller update already, but a log of version 0.1.0 can hold one. */
  private static final long MAX_EXPANDED_PATH_BYTES = 4L * Limits.MAX_BODY_BYTES;

  private final CrdtRecord record;
  private final EntryReader reader;
  private final @Nullable ReadContext context;
  private final Protection protection;
  private final boolean followsRead;

  private final DeltaBuilder delta;
  private final Baseline baseline;
  private final boolean isLegacy;
  private final HiddenObjects hiddenObjects;

  /** The fields that displayed a blank, and that this mutation has removed to edit them. */
  private final Set<ByteBuffer> replacedBlankPaths = new HashSet<>();

  /** A delete passes a {@code mutation} without edits. */
  private MutationEvaluator(
      CrdtRecord record,
      @Nullable ReadContext context,
      Mutation.Edit mutation,
      Stamp stamp,
      long restartSequence) {
    isLegacy = mutation.rules().isLegacy();
    checkRequirement(record, context, mutation.require(), isLegacy);
    this.record = record;
    protection = mutation.protection();
    reader = record.openReader();
    hiddenObjects = new HiddenObjects(reader);
    if (mutation.require() == Requirement.UNCHANGED && context != null && context.isEntityTag()) {
      // An entity tag names no dots, but proves that its read found the present record.
      this.context = isLegacy ? null : context.expandEntityTag(record);
    } else {
      this.context = context;
    }
    baseline = new Baseline(record, this.context, mutation.edits(), mutation.rules());
    followsRead = context != null;
    boolean mayReplace =
        followsRead || protection == Protection.NONE || protection == Protection.TYPES;
    delta =
        new DeltaBuilder(
            record, this.context, mayReplace, mutation.rules(), stamp, restartSequence);
    if (protection == Protection.RESTORE) {
      delta.allowOversizedRecord();
    }
  }

  static Delta evaluate(
      CrdtRecord record,
      Mutation mutation,
      @Nullable ReadContext context,
      Stamp stamp,
      long restartSequence,
      VersionVector sequences) {
    if (record.isErased() && !(mutation instanceof Mutation.Erase)) {
      throw new CurieException(ErrorCode.ERASED, "record was erased");
    }
    return switch (mutation) {
      case Mutation.Edit edit -> {
        var evaluator = new MutationEvaluator(record, context, edit, stamp, restartSequence);
        Delta delta = evaluator.evaluateEdits(edit, sequences);
        long minMillis = evaluator.delta.retractionMillis;
        yield minMillis <= stamp.getTimeMillis()
            ? delta
            : evaluate(
                record, edit, context, stamp.withTimeMillis(minMillis), restartSequence, sequences);
      }
      case Mutation.Delete(Requirement requirement, Protection protection, Mutation.Rules rules) ->
          new MutationEvaluator(
                  record,
                  context,
                  new Mutation.Edit(List.of(), false, requirement, protection, rules),
                  stamp,
                  restartSequence)
              .evaluateDelete();
      case Mutation.Timed timed ->
          evaluate(
              record,
              context == null ? EventTimes.omitSupersededAdds(record, timed) : timed.edit(),
              context,
              EventTimes.createStamp(record, timed, context != null, stamp),
              restartSequence,
              sequences);
      case Mutation.Refuse refuse -> throw refuse.error();
      case Mutation.Import _,
          Mutation.Restricted _,
          Mutation.Recorded _,
          Mutation.Revert _,
          Mutation.Copy _,
          Mutation.CopyHistory _ ->
          throw new IllegalArgumentException("a mutation with several deltas needs evaluateAll");
      case Mutation.Erase _ -> {
        var erasure =
            new DeltaBuilder(record, null, true, Mutation.Rules.CURRENT, stamp, restartSequence);
        if (!record.isErased()) {
          erasure.add(EntryKey.ERASURE_KEY, DeltaBuilder.NO_VALUE);
        }
        yield erasure.build();
      }
    };
  }

  private static void checkRequirement(
      CrdtRecord record, @Nullable ReadContext context, Requirement requirement, boolean isLegacy) {
    String failure =
        switch (requirement) {
          case NONE -> null;
          case EXISTS -> record.isPresent() ? null : "require=exists, but the record is absent";
          case ABSENT -> record.isPresent() ? "require=absent, but the record exists" : null;
          case UNCHANGED ->
              context != null
                      && (isLegacy ? context.isUnchanged(record) : context.isCurrent(record))
                  ? null
                  : "require=unchanged, but the record changed since the context was read";
        };
    if (failure != null) {
      throw new CurieException(ErrorCode.PRECONDITION_FAILED, failure);
    }
  }

  private Delta evaluateDelete() {
    delta.checkMayRemove(EntryKey.ROOT_PATH, List.of());
    baseline.checkIsFullyRead(EntryKey.ROOT_PATH);
    if (UnreadRevert.find(record, context) != null) {
      throw UnreadRevert.createError();
    }
    delta.deleteRecord();
    return delta.build();
  }

  private Delta evaluateEdits(Mutation.Edit mutation, VersionVector sequences) {
    if (mutation.keep() && context != null && isDeletedSinceRead(mutation)) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          record.isPresent()
              ? "keep=true, but the record was deleted or wholly replaced since its read"
              : "keep=true, but the record was deleted since its read");
    }
    // A context comes from a read that found the record, so its update follows a concurrent delete.
    boolean mayCreate = context == null || mutation.require() == Requirement.ABSENT;
    if (FieldEdit.Put.areAllConcurrent(mutation.edits())) {
      mayCreate = false;
      delta.advanceTimestamp();
    }

    if (hasDisplayType(mutation.edits())) {
      if (protection != Protection.RESTORE) {
        throw CurieException.invalidRequest("only a restore may choose the displayed type");
      }
      mayCreate = false;
      delta.advancePastOtherTypes();
    } else if (!mutation.rules().isBeforeVersion5()
        && record.hasConflicts()
        && editsLaterKind(mutation.edits())) {
      // The edit may replace the only entry that makes the field display its value.
      delta.orderTypesByTime();
    }

    mutation.edits().forEach(this::addElementTombstone);
    var assigner = new ValueAssigner(baseline, reader, delta, followsRead);
    UnreadRevert revert = UnreadRevert.find(record, context);
    for (FieldEdit edit : mutation.edits()) {
      if (revert != null) {
        revert.checkEdit(edit, assigner, delta);
      }
      if (!mutation.rules().isBeforeVersion5() && tryReplaceBlank(assigner, edit)) {
        continue;
      }
      switch (edit) {
        case FieldEdit.Unset _ -> {
          byte[] path = EntryKey.encodePath(edit.path());
          baseline.checkIsFullyRead(path);
          delta.replace(path);
        }
        case FieldEdit.SetValue set when mutation.rules().isBeforeVersion4() ->
            putValue(assigner, edit, TypedValue.plain(set.value()));
        case FieldEdit.SetValue set -> setValue(assigner, set);
        case FieldEdit.Put put when !put.isConcurrent() -> putValue(assigner, edit, put.value());
        case FieldEdit.Put put -> delta.addTypedValue(EntryKey.encodePath(put.path()), put.value());
        case FieldEdit.FormInput input when delta.isTimed() && !followsRead -> {
          // A message confirms each of its inputs, so an equal one gets the event time too.
          declareSets(assigner, input);
          assigner.replaceField(resolvePath(input), input.value());
        }
        case FieldEdit.FormInput input -> saveInput(assigner, input);
        case FieldEdit.Discard discard ->
            ConflictResolver.discardValues(discard, baseline, hiddenObjects, delta);
        case FieldEdit.DisplayType display -> displayType(display);
        case FieldEdit.EditElements elements -> editElements(resolvePath(edit), elements);
        case FieldEdit.Increment increment -> {
          byte[] path = resolvePath(edit);
          resolveKind(path, EntryKey.COUNTER, "increment");
          delta.incrementCounter(path, BigInteger.valueOf(increment.amount()));
        }
        case FieldEdit.IdempotentIncrement increment -> {
          byte[] path = resolvePath(edit);
          resolveKind(path, EntryKey.COUNTER, "increment");
          delta.addIdempotentIncrement(
              path, BigInteger.valueOf(increment.amount()), increment.id());
        }
      }
    }
    if (!mutation.rules().isBeforeVersion5()
        && delta.getAddedCount() == 0
        && record.isDeletedConcurrently()
        && record.getSuppressedEntries().isEmpty()
        && record.getDataSizeBytes() > 0
        && delta.getResultDataSize() == 0) {
      // A marked record ends with its last field, which the entries of reverts must not outlast.
      delta.clearNamed(EntryKey.EXISTENCE_KEY, Existence::isRevert);
    }
    if (mayCreate && !record.isPresent()) {
      writeExistenceEntry(Existence.CREATION, Set.of());
    } else if (isLegacy) {
      updateVersion2Existence(mutation.keep());
    } else {
      updateExistenceEntry(mutation.keep(), sequences);
    }
    return delta.build();
  }

  /** A {@code remove} leaves its event time even if its element has not arrived yet. */
  private void addElementTombstone(FieldEdit edit) {
    if (edit instanceof FieldEdit.EditElements elements
        && delta.isTimed()
        && (record.isPresent() || !followsRead)) {
      byte[] path = EntryKey.encodePath(edit.path());
      checkElements(path, elements);
      delta.addElementTombstone(path, delta.createElements(path, elements.removed()));
    }
  }

  private void displayType(FieldEdit.DisplayType edit) {
    Field value =
        TypeOrder.findHiddenValue(
            hiddenObjects, EntryKey.encodePath(edit.path()), TypeOrder.getLeafKind(edit.type()));
    if (value != null) {
      TypeOrder.displayValue(delta, value);
    }
  }

  private static boolean hasDisplayType(List<FieldEdit> edits) {
    for (FieldEdit edit : edits) {
      if (edit instanceof FieldEdit.DisplayType) {
        return true;
      }
    }
    return false;
  }

  private boolean editsLaterKind(List<FieldEdit> edits) {
    for (FieldEdit edit : edits) {
      if (!(edit instanceof FieldEdit.SetValue) && editsLaterKind(edit)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code edit} can leave a conflict of types that is displayed by time. */
  private boolean editsLaterKind(FieldEdit edit) {
    byte[] path = EntryKey.encodePath(edit.path());
    return switch (edit) {
      case FieldEdit.FormInput input -> hasLaterKind(path, input.value().value());
      case FieldEdit.EditElements _, FieldEdit.Increment _, FieldEdit.IdempotentIncrement _ ->
          hiddenObjects.findLaterKind(path).isPresent();
      default -> false;
    };
  }

  private boolean hasLaterKind(byte[] path, Value input) {
    if (reader.findFirst(path) == null) {
      return false;
    }
    return hiddenObjects.findLaterKind(path).isPresent()
        || (input instanceof Value.ObjectValue object
            && object.members().entrySet().stream()
                .anyMatch(
                    member ->
                        hasLaterKind(
                            EntryKey.appendName(path, member.getKey()), member.getValue())));
  }

  private boolean isDeletedSinceRead(Mutation.Edit mutation) {
    return isLegacy
        ? mutation.edits().isEmpty() && protection != Protection.NONE && !record.isPresent()
        : baseline.mayBeDeleted();
  }

  /**
   * Evaluates an {@code edit} that needs a map, set or counter where a field displays a blank, as
   * if that field were absent. A source can thus go on after a retraction.
   *
   * @return false if {@code edit} is of another kind, and remains to be evaluated
   */
  private boolean tryReplaceBlank(ValueAssigner assigner, FieldEdit edit) {
    if (edit instanceof FieldEdit.SetValue && edit.path().segments().size() == 1) {
      return false; // The field has no ancestor.
    }
    byte[] path = EntryKey.encodePath(edit.path());
    switch (edit) {
      case FieldEdit.SetValue set when tryRemoveBlank(path, /* includesField= */ false) ->
          delta.addTypedValue(path, TypedValue.plain(set.value()));
      case FieldEdit.FormInput input
          when delta.isTimed()
              && !followsRead
              && tryRemoveBlank(path, /* includesField= */ false) -> {
        declareSets(assigner, input);
        assigner.addField(path, input.value());
      }
      case FieldEdit.EditElements elements when elements.added().isEmpty() -> {
        return findBlankPath(path, /* includesField= */ true) != null;
      }
      case FieldEdit.EditElements elements when tryRemoveBlank(path, /* includesField= */ true) -> {
        checkElements(path, elements);
        delta.createElements(path, elements.added()).forEach(delta::add);
      }
      case FieldEdit.Increment increment when tryRemoveBlank(path, /* includesField= */ true) ->
          delta.startRun(path, BigInteger.valueOf(increment.amount()));
      default -> {
        return false;
      }
    }
    return true;
  }

  /**
   * Removes the field of {@link #findBlankPath} with the older values that its blank hides. An edit
   * that may not remove those, and replaces none, is added beside them like a concurrent one.
   */
  private boolean tryRemoveBlank(byte[] path, boolean includesField) {
    byte[] blankPath = findBlankPath(path, includesField);
    if (blankPath != null
        && !delta.mayReplace()
        && (includesField || reader.findFirst(path) == null)
        && !TimedBlanks.hasOnlyTimedBlanks(reader, blankPath)
        && TimedBlanks.isTimedBlank(getDisplayedEntry(blankPath))) {
      return true;
    }
    if (blankPath != null && replacedBlankPaths.add(ByteBuffer.wrap(blankPath))) {
      if (!TimedBlanks.hasOnlyTimedBlanks(reader, blankPath)) {
        baseline.checkIsFullyRead(blankPath);
        checkBlankWasRead(blankPath);
      }
      TimedBlanks.clearField(reader, delta, blankPath);
    }
    return blankPath != null;
  }

  /** A writer that has read the values which a later blank hides does not mean to remove them. */
  private void checkBlankWasRead(byte[] path) {
    List<Entry> entries = Entries.filter(reader.list(path), entry -> !entry.isFloor());
    if (!delta.isObserved(getDisplayedEntry(path))
        && TimedBlanks.selectOthers(entries).stream().anyMatch(baseline::existedAtRead)) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "update edits a field that a blank has superseded since its read; read the record again");
    }
  }

  private Entry getDisplayedEntry(byte[] path) {
    var field = new Field(hiddenObjects.listVisibleEntries(path), path.length);
    return field.getDisplayedValue().entries().getFirst();
  }

  private boolean displaysReturnedBlank(byte[] path) {
    List<Entry> blanks = TimedBlanks.listReturned(record, path);
    return !blanks.isEmpty()
        && !hiddenObjects.listVisibleEntries(path).isEmpty()
        && blanks.stream().anyMatch(getDisplayedEntry(path)::hasSameId);
  }

  /** Returns the ancestor of {@code path}, or optionally that field itself, that is blank. */
  private byte @Nullable [] findBlankPath(byte[] path, boolean includesField) {
    for (int length = 0; length < path.length; ) {
      length = EntryKey.skipName(path, length);
      byte[] prefix = Arrays.copyOf(path, length);
      if ((includesField || length < path.length)
          && reader.findFirst(EntryKey.appendKind(prefix, EntryKey.REGISTER)) != null
          && displaysReplaceableBlank(prefix)) {
        return prefix;
      }
    }
    return null;
  }

  /**
   * Only a timed edit may replace a null without an event time. Before format version 6, that also
   * holds for the values that a blank hides, unless an earlier edit has discarded that blank.
   */
  private boolean displaysReplaceableBlank(byte[] path) {
    if (!delta.isTimed()
        && delta.getRules().isBeforeVersion6()
        && !TimedBlanks.hasOnlyTimedBlanks(reader, path)
        && !displaysReturnedBlank(path)) {
      return false;
    }
    List<Entry> entries = hiddenObjects.listVisibleEntries(path);
    Field value = entries.isEmpty() ? null : new Field(entries, path.length).getDisplayedValue();
    if (value == null || value.getKind() != EntryKey.REGISTER) {
      return false;
    }
    Entry register = value.entries().getFirst();
    return TimedBlanks.isTimedBlank(register)
        || (delta.isTimed() && register.readValue().readByte() == ValueCodec.NULL);
  }

  private void declareSets(ValueAssigner assigner, FieldEdit.FormInput input) {
    input.setPaths().forEach(path -> assigner.declareSet(EntryKey.encodePath(path)));
    if (input.value().type() == TypedValue.Type.SET) {
      checkSetDepth(input);
    }
  }

  /** An input that writes nothing is valid under an ancestor of any type. */
  private void saveInput(ValueAssigner assigner, FieldEdit.FormInput input) {
    int addedCount = delta.getAddedCount();
    input.setPaths().forEach(path -> assigner.declareSet(EntryKey.encodePath(path)));
    assigner.saveInput(
        isLegacy ? resolvePath(input) : EntryKey.encodePath(input.path()), input.value());
    if (delta.getAddedCount() > addedCount) {
      if (delta.getRules().isBeforeVersion5()
          || !tryRemoveBlank(EntryKey.encodePath(input.path()), /* includesField= */ false)) {
        resolvePath(input);
      }
      if (input.value().type() == TypedValue.Type.SET) {
        checkSetDepth(input);
      }
    }
  }

  /** A read shows a set as an array, which is one more level. */
  private void checkSetDepth(FieldEdit edit) {
    if (!isLegacy) {
      Limits.checkNestingDepth(edit.path().segments().size() + 1);
    }
  }

  private void updateExistenceEntry(boolean keep, VersionVector sequences) {
    Set<Existence> kinds = Existence.listKinds(reader);
    boolean isMarked =
        !kinds.contains(Existence.CREATION)
            && record.isPresent()
            && Existence.isDeletedConcurrently(reader);
    boolean needsFields =
        kinds.contains(Existence.FIELD_CONFIRMATION)
            && !kinds.contains(Existence.CONFIRMATION)
            && !kinds.contains(Existence.CREATION);
    if (isMarked && keep) {
      delta.clearTombstones(sequences);
      boolean confirmsFields =
          delta.getRules().isBeforeVersion4()
              && protection != Protection.NONE
              && delta.getResultDataSize() > 0;
      delta.clearExistence(kinds);
      delta.add(
          EntryKey.EXISTENCE_KEY,
          confirmsFields
              ? Version3Existence.confirmEntries(delta.listRemainingEntries())
              : Existence.CONFIRMATION.toValue());
    } else if (isMarked) {
      if (needsFields && delta.getAddedCount() > 0 && delta.getResultDataSize() > 0) {
        // A new field must not make a void confirmation valid again.
        delta.clearExistence(Set.of(Existence.FIELD_CONFIRMATION));
      }
    } else if (keep) {
      writeExistenceEntry(Existence.PRESENCE, Set.of(Existence.PRESENCE));
    }
  }

  private void writeExistenceEntry(Existence kind, Set<Existence> replacedKinds) {
    delta.clearExistence(replacedKinds);
    delta.add(EntryKey.EXISTENCE_KEY, kind.toValue());
  }

  private void updateVersion2Existence(boolean keep) {
    if (!keep
        && !(reader.hasExistenceEntry()
            && Existence.of(reader.getEntry(0)) != Existence.CREATION)) {
      return;
    }
    boolean isCreation =
        (keep && protection == Protection.NONE)
            || (record.isPresent() && delta.getResultDataSize() == 0);
    if (keep || isCreation) {
      delta.clearNamed(EntryKey.EXISTENCE_KEY, _ -> true);
      writeExistenceEntry(isCreation ? Existence.CREATION : Existence.FIELD_CONFIRMATION, Set.of());
    }
  }

  private void setValue(ValueAssigner assigner, FieldEdit.SetValue set) {
    byte[] path = resolvePath(set);
    TypedValue value = TypedValue.plain(set.value());
    if (protection == Protection.NONE && baseline.isFullyRead(path)) {
      delta.clear(path);
      delta.addTypedValue(path, value);
    } else {
      assigner.setValue(path, value);
    }
  }

  /** Like {@link #setValue}, but it may skip what the context's read displayed. */
  private void putValue(ValueAssigner assigner, FieldEdit edit, TypedValue value) {
    byte[] path = resolvePath(edit);
    boolean comparesWithRead = followsRead && !isLegacy && edit instanceof FieldEdit.SetValue;
    if (comparesWithRead) {
      assigner.checkIsComparable(path, value.value());
    }
    boolean copiesCounter = !isLegacy && value.type() == TypedValue.Type.COUNTER;
    List<Entry> counter = copiesCounter ? baseline.listCounterEntries(path) : List.of();
    if (!counter.isEmpty() && assigner.isUnchanged(path, value.value())) {
      delta.addConditionalFloor(path, counter);
    } else if (protection != Protection.NONE || !baseline.isFullyRead(path)) {
      assigner.putValue(path, value);
    } else if (!comparesWithRead || !assigner.isUnchanged(path, value.value())) {
      delta.clear(path);
      if (counter.isEmpty()) {
        delta.addTypedValue(path, value);
      } else {
        delta.addAssignment(path, counter, ValueAssigner.toInteger(value), List.of());
      }
    }
  }

  /** Returns the encoded path of {@code edit}, each of whose ancestors must be a map or absent. */
  private byte[] resolvePath(FieldEdit edit) {
    byte[] path = EntryKey.ROOT_PATH;
    for (String name : edit.path().segments()) {
      Entry first = path.length == 0 ? null : reader.findFirst(path);
      int kind =
          first == null
              ? EntryKey.CHILD
              : hiddenObjects.findLaterKind(path).orElse(first.getKindAt(path.length));
      if (kind > EntryKey.CHILD) {
        throw createTypeError("a dotted name", EntryKey.MARKER, kind);
      }
      path = EntryKey.appendName(path, name);
    }
    return path;
  }

  private void checkElements(byte[] path, FieldEdit.EditElements edit) {
    if ((long) path.length * (edit.added().size() + edit.removed().size())
        > MAX_EXPANDED_PATH_BYTES) {
      throw CurieException.tooLarge("field name of add or remove is too long for its elements");
    }
    if (!edit.added().isEmpty()) {
      checkSetDepth(edit);
    }
  }

  private void editElements(byte[] path, FieldEdit.EditElements edit) {
    checkElements(path, edit);
    resolveKind(path, EntryKey.ELEMENT, "add or remove");
    for (Entry element : delta.createElements(path, edit.removed())) {
      delta.clearNamed(element.copyPrefix(element.keyLength()), _ -> true);
    }
    for (Entry element : delta.createElements(path, edit.added())) {
      byte[] key = element.copyPrefix(element.keyLength());
      Entry latest = delta.findLatestEvent(key);
      delta.clearNamed(key, entry -> latest == null || !entry.hasSameId(latest));
      delta.add(element);
    }
  }

  /**
   * Checks that the field is absent or has a value of {@code kind}. Without protection, an edit of
   * the displayed value removes the conflicting values of other types.
   */
  private void resolveKind(byte[] path, int kind, String operation) {
    Entry first = reader.findFirst(path);
    if (first == null) {
      return;
    }
    if (kind == EntryKey.COUNTER
        && first.getKindAt(path.length) == kind
        && hiddenObjects.findLaterNumber(path) != null) {
      // The retraction stays, or the earlier increments would be displayed again.
      return;
    }
    int laterKind = hiddenObjects.findLaterKind(path).orElse(kind);
    if (laterKind != kind) {
      // The edit would make an older value the displayed one again.
      throw createTypeError(operation, kind, laterKind);
    }
    if (first.getKindAt(path.length) != kind) {
      if (reader.findFirst(EntryKey.appendKind(path, kind)) == null) {
        throw createTypeError(operation, kind, first.getKindAt(path.length));
      }
    } else if (protection == Protection.NONE && baseline.isFullyRead(path)) {
      for (Entry element : hiddenObjects.listRetractedElements(path)) {
        delta.clearNamed(element.copyPrefix(element.keyLength()), element::hasSameId);
      }
      for (int otherKind = kind + 1; otherKind <= EntryKey.REGISTER; otherKind++) {
        delta.clear(EntryKey.appendKind(path, otherKind));
      }
    }
  }

  private static CurieException createTypeError(String operation, int expected, int actual) {
    return new CurieException(
        ErrorCode.TYPE_MISMATCH,
        operation
            + " needs a "
            + EntryKey.getTypeName(expected)
            + ", but the field is a "
            + EntryKey.getTypeName(actual));
  }
}
