package io.curie.crdt;

import static io.curie.protocol.FieldEdit.FormInput.isBlank;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Assigns JSON values to fields without changing their types. JSON shows a set as an array and a
 * counter as a number, so the {@link Baseline} tells the type, and what a form has changed.
 */
final class ValueAssigner {
  /** Which of the values that the read displayed a whole value writes again. */
  private enum Rewrite {
    /** The registers that no write has replaced or removed since. */
    REMAINING,
    /** All registers, because each of several concurrent objects must be complete by itself. */
    REGISTERS,
    /** Also sets and counters, so that no concurrent write removes a part of the value. */
    ALL
  }

  private final Baseline baseline;
  private final EntryReader reader;
  private final DeltaBuilder delta;
  private final RoundedInputs roundedInputs;
  private final boolean followsRead;
  private final boolean isLegacy;
  private final NavigableSet<byte[]> setPaths = new TreeSet<>(Arrays::compareUnsigned);
  private long expandedPathBytes;
  private long elementCount;

  /** Without {@code followsRead}, {@link #putValue} writes a value even if the field has it. */
  ValueAssigner(Baseline baseline, EntryReader reader, DeltaBuilder delta, boolean followsRead) {
    this.baseline = baseline;
    this.reader = reader;
    this.delta = delta;
    roundedInputs = new RoundedInputs(baseline, delta.getRules());
    this.followsRead = followsRead;
    isLegacy = delta.getRules().isLegacy();
  }

  /** Replaces all observed values of the field, and writes all of {@code value}. */
  void setValue(byte[] path, TypedValue value) {
    assignValue(path, value, /* writesAll= */ true);
  }

  /** Replaces all observed values of the field, unless the read saw just {@code value}. */
  void putValue(byte[] path, TypedValue value) {
    if (!followsRead || !isUnchanged(path, value.value())) {
      assignValue(path, value, /* writesAll= */ false);
    }
  }

  /** Like {@link #setValue} for a write without a context, with the sets of {@link #declareSet}. */
  void replaceField(byte[] path, TypedValue value) {
    replaceValue(path, value, Rewrite.ALL);
  }

  /** Like {@link #replaceField}, for a field whose ancestor this write has removed. */
  void addField(byte[] path, TypedValue typed) {
    Value value = typed.value();
    if (value instanceof Value.ObjectValue object) {
      delta.add(EntryKey.appendKind(path, EntryKey.MARKER), DeltaBuilder.NO_VALUE);
      object
          .members()
          .forEach((name, member) -> addField(appendName(path, name), TypedValue.plain(member)));
    } else if (isTimedEmptyArray(value)) {
      delta.add(delta.createRegister(path, value));
    } else if (setPaths.contains(path) && canHold(EntryKey.ELEMENT, value)) {
      createAssignedElements(path, value).forEach(delta::add);
    } else {
      delta.addTypedValue(path, typed);
    }
  }

  private void assignValue(byte[] path, TypedValue value, boolean writesAll) {
    if (!followsRead && reader.findFirst(path) == null) {
      if (delta.mayReplace() && !delta.getRules().isBeforeVersion4()) {
        // A field that displays no value can still have discarded ones.
        delta.clearSuppressed(path);
      }
      delta.addTypedValue(path, value);
      return;
    }
    List<Integer> kinds = baseline.listKinds(path);
    if (!kinds.isEmpty() && kinds.stream().noneMatch(kind -> baseline.isDisplayed(path, kind))) {
      addToUnreadField(path, value, kinds);
      return;
    }
    baseline.checkIsFullyRead(path);
    if (writesAll) {
      replaceValue(path, value, Rewrite.ALL);
    } else {
      replaceValue(path, value, hadConflictAbove(path) ? Rewrite.REGISTERS : Rewrite.REMAINING);
    }
  }

  /**
   * Checks that the context tells, for each leaf of {@code value}, whether the read displayed it.
   */
  void checkIsComparable(byte[] path, Value value) {
    if (!baseline.lacksValues()) {
      return;
    }
    baseline.checkValueIsKnown(baseline.listKinds(path));
    if (value instanceof Value.ObjectValue object) {
      object
          .members()
          .forEach((name, member) -> checkIsComparable(EntryKey.appendName(path, name), member));
    }
  }

  /** Makes {@link #saveInput} create a set from an array at {@code path}, inside an object. */
  void declareSet(byte[] path) {
    setPaths.add(path);
  }

  private boolean hasDeclaredSet(byte[] objectPath) {
    byte[] prefix = EntryKey.appendKind(objectPath, EntryKey.CHILD);
    byte[] next = setPaths.higher(prefix);
    return next != null && Arrays.mismatch(prefix, next) == prefix.length;
  }

  /** Writes the leaves in which {@code input} differs from the value that the read displayed. */
  void saveInput(byte[] path, TypedValue input) {
    Value value = input.value();
    if (isUnchangedInput(path, value)) {
      return;
    }
    List<Integer> kinds = baseline.listInputKind(path);
    if (kinds.isEmpty() && isBlank(value)) {
      baseline.checkWasAbsent(path);
      return;
    }
    baseline.checkValueIsKnown(kinds);
    if (kinds.isEmpty()) {
      baseline.checkFieldsAreKnown();
    } else if (baseline.hasAllTypes()
        && hasOnlyBlanks(value)
        && !baseline.getValues().displaysType(path, kinds.getFirst())) {
      return;
    } else if (!baseline.isDisplayed(path, kinds.getFirst())) {
      if (value instanceof Value.ObjectValue && kinds.contains(EntryKey.MARKER)) {
        saveMembers(path, value);
      } else if (!isBlank(value)) {
        addToUnreadField(path, input, kinds);
      }
      return;
    } else if (value instanceof Value.NullValue && kinds.getFirst() != EntryKey.REGISTER) {
      if (delta.isTimed() && baseline.isFullyRead(path)) {
        replaceValue(path, input, Rewrite.ALL);
      } else {
        removeDisplayed(path);
      }
      return;
    } else if (isTimedEmptyArray(value) && kinds.getFirst() == EntryKey.ELEMENT) {
      replaceValue(path, input, Rewrite.ALL);
      return;
    } else if (!delta.getRules().isBeforeVersion5() && fillsHidingNull(path, value, kinds)) {
      replaceValue(path, input, Rewrite.ALL);
      return;
    } else if (!(value instanceof Value.ObjectValue) && fillsBlank(path, input, kinds)) {
      replaceValue(path, input, Rewrite.ALL);
      return;
    }
    switch (chooseKind(path, input, kinds)) {
      case EntryKey.ELEMENT -> assignElements(path, roundedInputs.restoreElements(path, value));
      case EntryKey.COUNTER -> {
        if (!kinds.isEmpty() && roundedInputs.isUnchangedCounter(path, toInteger(input))) {
          return;
        } else if (isConflictChoice(path, toInteger(input))) {
          replaceValue(path, TypedValue.plain(value), Rewrite.ALL);
        } else {
          addDifference(path, toInteger(input), kinds.isEmpty());
        }
      }
      case EntryKey.REGISTER -> assignRegister(path, value);
      default -> {
        if (kinds.contains(EntryKey.REGISTER)) {
          delta.replace(EntryKey.appendKind(path, EntryKey.REGISTER));
        }
        listOtherMembers(path, value.asMap()).forEach(this::removeDisplayed);
        saveMembers(path, value);
      }
    }
  }

  /** The members of a map that a later null hides must not reappear beside those of a form. */
  private boolean fillsHidingNull(byte[] path, Value input, List<Integer> kinds) {
    return input instanceof Value.ObjectValue
        && kinds.getFirst() == EntryKey.REGISTER
        && isUnchangedRegister(path, Value.NULL)
        && baseline.listKinds(path).contains(EntryKey.MARKER);
  }

  /**
   * Returns whether {@code input} gets its own type in spite of the observed blank, which either is
   * a {@linkplain TimedBlanks timed one} or has been replaced by a value of that type.
   */
  private boolean fillsBlank(byte[] path, TypedValue input, List<Integer> kinds) {
    if (delta.getRules().isBeforeVersion5()
        || !kinds.equals(List.of(EntryKey.REGISTER))
        || TimedBlanks.VALUES.contains(input.value())) {
      return false;
    }
    Entry first = reader.findFirst(path);
    if (first == null) {
      return false;
    }
    if (TimedBlanks.hasOnlyTimedBlanks(reader, path)) {
      return reader.list(path).stream().allMatch(delta::isObserved);
    }
    int kind = getOwnKind(path, input);
    return (kind == EntryKey.ELEMENT || kind == EntryKey.COUNTER)
        && first.getKindAt(path.length) == kind
        && wasBlank(path);
  }

  /** The writer has not seen the field's values, so it removes only those that were suppressed. */
  private void addToUnreadField(byte[] path, TypedValue input, List<Integer> kinds) {
    Value value = input.value();
    switch (chooseKind(path, input, kinds)) {
      case EntryKey.ELEMENT -> createAssignedElements(path, value).forEach(delta::add);
      case EntryKey.REGISTER -> {
        if (baseline.getValues().containsSuppressedField(path)) {
          assignRegister(path, value);
        } else {
          delta.add(delta.createRegister(path, value));
        }
      }
      case EntryKey.COUNTER ->
          throw new CurieException(
              ErrorCode.PRECONDITION_FAILED,
              "update assigns a counter that the context's read did not select");
      default -> {
        if (hasDeclaredSet(path)) {
          saveMembers(path, value);
        } else {
          delta.addTypedValue(path, input);
        }
      }
    }
  }

  private void saveMembers(byte[] path, Value object) {
    object
        .asMap()
        .forEach((name, member) -> saveInput(appendName(path, name), TypedValue.plain(member)));
  }

  private boolean hadConflict(byte[] path) {
    // Without a context, getValues() decodes the edited fields.
    return !isLegacy
        && (followsRead || (delta.mayReplace() && delta.getRecord().hasConflicts()))
        && baseline.getValues().containsConflict(path);
  }

  private boolean hadConflictAbove(byte[] path) {
    for (int length = EntryKey.skipName(path, 0);
        length < path.length;
        length = EntryKey.skipName(path, length)) {
      if (hadConflict(Arrays.copyOf(path, length))) {
        return true;
      }
    }
    return false;
  }

  private void replaceValue(byte[] path, TypedValue typed, Rewrite outerRewrite) {
    Rewrite rewrite = hadConflict(path) ? Rewrite.ALL : outerRewrite;
    List<Integer> kinds = baseline.listKinds(path);
    int kind = chooseKind(path, typed, kinds);
    for (int otherKind : kinds) {
      if (otherKind != kind) {
        delta.replace(EntryKey.appendKind(path, otherKind));
        if (otherKind == EntryKey.MARKER) {
          delta.replace(EntryKey.appendKind(path, EntryKey.CHILD));
        }
      }
    }
    if (!isLegacy) {
      // A value that was discarded since the read can return.
      for (int otherKind = EntryKey.MARKER; otherKind <= EntryKey.REGISTER; otherKind++) {
        if (Math.max(otherKind, EntryKey.CHILD) != Math.max(kind, EntryKey.CHILD)) {
          delta.clearSuppressed(EntryKey.appendKind(path, otherKind));
        }
      }
    }
    switch (kind) {
      case EntryKey.ELEMENT -> {
        if (rewrite == Rewrite.ALL) {
          replaceElements(path, typed.value());
        } else {
          assignElements(path, typed.value());
        }
      }
      case EntryKey.COUNTER -> {
        if (rewrite == Rewrite.ALL || isChangedCopy(path, typed)) {
          delta.assignCounter(path, baseline.listCounterEntries(path), toInteger(typed));
        } else {
          addDifference(path, toInteger(typed), kinds.isEmpty());
        }
      }
      case EntryKey.REGISTER -> assignRegister(path, typed.value());
      default -> replaceObject(path, typed.value().asMap(), rewrite);
    }
  }

  private void replaceObject(byte[] path, Map<String, Value> members, Rewrite outerRewrite) {
    byte[] markerKey = EntryKey.appendKind(path, EntryKey.MARKER);
    Rewrite rewrite =
        outerRewrite == Rewrite.REMAINING
                && !reader.list(markerKey).stream().allMatch(delta::isObserved)
            ? Rewrite.REGISTERS
            : outerRewrite;
    delta.clearResolutions(path);
    delta.replace(markerKey);
    delta.add(markerKey, DeltaBuilder.NO_VALUE);
    listOtherMembers(path, members).forEach(delta::replace);
    members.forEach(
        (name, member) -> {
          byte[] memberPath = appendName(path, name);
          if (rewrite != Rewrite.REMAINING
              || !baseline.listEntries(memberPath).isEmpty()
              || !isUnchanged(memberPath, member)) {
            replaceValue(memberPath, TypedValue.plain(member), rewrite);
          }
        });
  }

  /** Removes what the read displayed of a field. A read of some fields displays only those. */
  private void removeDisplayed(byte[] path) {
    ObservedValues values = baseline.getValues();
    if (values.containsType(path, EntryKey.MARKER)) {
      removeDisplayedMap(path);
    } else if (values.containsType(path, EntryKey.ELEMENT)) {
      delta.replace(EntryKey.appendKind(path, EntryKey.ELEMENT));
    } else if (values.containsType(path, EntryKey.COUNTER)) {
      delta.replace(EntryKey.appendKind(path, EntryKey.COUNTER));
    } else {
      byte[] key = EntryKey.appendKind(path, EntryKey.REGISTER);
      if (values.displaysType(path, EntryKey.REGISTER)
          || baseline.listEntries(key).stream().anyMatch(values::containsRegister)) {
        delta.replace(key);
      }
    }
  }

  /** The markers stay with any unread member, because they keep concurrent objects apart. */
  private void removeDisplayedMap(byte[] path) {
    boolean isFullyRead = baseline.isFullyRead(path);
    if (isFullyRead) {
      delta.replace(EntryKey.appendKind(path, EntryKey.MARKER));
    }
    boolean removesAll = isLegacy ? baseline.getValues().containsConflict(path) : isFullyRead;
    listOtherMembers(path, Map.of()).forEach(removesAll ? delta::replace : this::removeDisplayed);
  }

  private void assignRegister(byte[] path, Value value) {
    delta.clearResolutions(path);
    delta.replace(EntryKey.appendKind(path, EntryKey.REGISTER));
    delta.add(delta.createRegister(path, value));
  }

  private void replaceElements(byte[] path, Value array) {
    List<Entry> elements = createAssignedElements(path, array);
    byte[] prefix = EntryKey.appendKind(path, EntryKey.ELEMENT);
    delta.checkMayRemove(prefix, elements);
    delta.clearResolutions(path);
    delta.clear(prefix);
    elements.forEach(delta::add);
    if (delta.isTimed()) {
      delta.addElementTombstone(
          path,
          Entries.listDistinctKeys(Entries.subtractKeys(baseline.listEntries(prefix), elements)));
    }
  }

  private void assignElements(byte[] path, Value array) {
    List<Entry> elements = createAssignedElements(path, array);
    byte[] prefix = EntryKey.appendKind(path, EntryKey.ELEMENT);
    delta.checkMayRemove(prefix, elements);
    ObservedValues values = baseline.getValues();
    if (values.containsSet(path, elements)) {
      return;
    }
    // A retracted element is no part of the displayed set, so an input that has it adds it.
    List<Entry> remaining =
        Slot.subtract(
            baseline.listEntries(prefix), new HiddenObjects(reader).listRetractedElements(path));
    List<Entry> omitted = Entries.listDistinctKeys(Entries.subtractKeys(remaining, elements));
    omitted.forEach(removed -> delta.replace(removed.copyPrefix(removed.keyLength())));
    delta.addElementTombstone(path, omitted);
    if (!isLegacy) {
      // An element that was discarded since the read can return.
      for (Entry removed :
          Entries.subtractKeys(delta.getSuppressedEntries().list(prefix), elements)) {
        delta.clearSuppressed(removed.copyPrefix(removed.keyLength()));
      }
    }
    List<Entry> added = Entries.subtractKeys(elements, remaining);
    added.removeIf(values::containsElement);
    if (!added.isEmpty()) {
      baseline.checkElementsAreKnown(path, remaining);
      added.forEach(delta::add);
    }
  }

  private boolean isChangedCopy(byte[] path, TypedValue number) {
    return !isLegacy
        && number.type() == TypedValue.Type.COUNTER
        && !Counters.containsValue(baseline.listCounterEntries(path), toInteger(number));
  }

  private void addDifference(byte[] path, BigInteger value, boolean wasAbsent) {
    boolean isVersion4 = delta.getRules().isBeforeVersion5();
    if (wasAbsent && !isVersion4) {
      delta.assignCounter(path, List.of(), value);
      return;
    }
    if (baseline.displaysLaterNumber(path)) {
      // The context has only the number's fingerprint, which gives no difference.
      if (!baseline.displaysNumber(path, value)) {
        delta.checkMayReplace();
        delta.assignCounter(path, baseline.listCounterEntries(path), value);
        TimedBlanks.discardBesideCounter(reader, delta, path);
      }
      return;
    }
    BigInteger observedValue = baseline.getCounterValue(path);
    if (!wasAbsent) {
      if (value.equals(observedValue)) {
        return;
      }
      delta.checkMayReplace();
    }
    baseline.checkCounterRemains(path);
    delta.incrementCounter(path, value.subtract(observedValue));
    if (!isVersion4) {
      // The terms name nothing that a revert in this site has removed since the read.
      BaseTerms terms = BaseTerms.collect(baseline.listRemainingCounterEntries(path));
      delta.replaceBase(path, baseline.listCounterEntries(path), observedValue, terms);
    }
  }

  /** Returns whether the read listed a form's {@code value} after the displayed one. */
  private boolean isConflictChoice(byte[] path, BigInteger value) {
    if (!hadConflict(path) || baseline.displaysNumber(path, value)) {
      return false;
    }
    if (!baseline.hasAllTypes()) {
      throw Baseline.createScopeError();
    }
    return Counters.containsValue(baseline.listCounterEntries(path), value)
        || baseline
            .getValues()
            .containsListedRegister(delta.createRegister(path, Value.from(value)));
  }

  static BigInteger toInteger(TypedValue number) {
    return ((Value.NumberValue) number.value()).toBigDecimal().toBigInteger();
  }

  /** Returns whether the read displayed exactly {@code value}, with no conflict in it. */
  boolean isUnchanged(byte[] path, Value value) {
    ObservedValues values = baseline.getValues();
    if (values.containsConflict(path)) {
      return false;
    }
    if (value instanceof Value.ObjectValue object) {
      return values.containsMap(path, object.members().size())
          && object.members().entrySet().stream()
              .allMatch(
                  member -> isUnchanged(appendName(path, member.getKey()), member.getValue()));
    }
    if (values.containsType(path, EntryKey.ELEMENT)) {
      return canHold(EntryKey.ELEMENT, value)
          && values.containsSet(path, createElements(path, value));
    }
    if (values.containsType(path, EntryKey.COUNTER)) {
      return baseline.displaysLaterNumber(path)
          ? canHold(EntryKey.COUNTER, value)
              && baseline.displaysNumber(path, toInteger(TypedValue.plain(value)))
          : value.equals(Value.from(baseline.getCounterValue(path)));
    }
    return isUnchangedRegister(path, value);
  }

  /** Returns whether a form's {@code input} is what the read displayed, and so writes nothing. */
  boolean ignoresInput(byte[] path, Value input) {
    return isUnchanged(path, input)
        || isUnchangedInput(path, input)
        || (isBlank(input) && !mayHaveBeenDisplayed(path));
  }

  /** Returns whether the read displayed a map at {@code path}, and no conflict. */
  boolean wasUnambiguousMap(byte[] path) {
    return baseline.getValues().displaysType(path, EntryKey.MARKER) && !hadConflict(path);
  }

  /**
   * Returns the paths of the members that the read displayed, and a form's {@code members} lack.
   */
  List<byte[]> listOmittedMembers(byte[] path, Map<String, Value> members) {
    return listOtherMembers(path, members).stream().filter(this::mayHaveBeenDisplayed).toList();
  }

  private boolean mayHaveBeenDisplayed(byte[] path) {
    return !baseline.hasAllTypes() || baseline.lacksValues() || !baseline.listKinds(path).isEmpty();
  }

  private boolean isUnchangedRegister(byte[] path, Value value) {
    return canHold(EntryKey.REGISTER, value)
        && baseline.getValues().containsRegister(delta.createRegister(path, value));
  }

  private boolean isUnchangedInput(byte[] path, Value value) {
    if (!baseline.hasAllTypes()) {
      return isUnchangedRegister(path, value) || isShortenedNumber(path, value);
    }
    if (!delta.getRules().isBeforeVersion5() && differsOnlyInBlanks(path, value)) {
      return true;
    }
    if (value instanceof Value.ObjectValue) {
      // A form shows a null object as blank members.
      return hasOnlyBlanks(value) && isUnchangedRegister(path, Value.NULL);
    }
    return baseline.getValues().containsEquivalentRegister(delta.createRegister(path, value));
  }

  /**
   * A form shows all blank values alike, and a field's type turns its empty input into null. So an
   * untouched input can be another blank than the one that was read, also inside an array.
   */
  private boolean differsOnlyInBlanks(byte[] path, Value input) {
    if (hasOnlyBlanks(input)) {
      return wasBlank(path);
    }
    return input instanceof Value.ArrayValue
        && baseline.getValues().containsArrayIgnoringBlanks(delta.createRegister(path, input));
  }

  private boolean wasBlank(byte[] path) {
    return TimedBlanks.VALUES.stream().anyMatch(blank -> isUnchangedRegister(path, blank));
  }

  /** Finds a read of 38.50 for the input 38.5, in a context without {@link CanonicalNumbers}. */
  private boolean isShortenedNumber(byte[] path, Value value) {
    return CanonicalNumbers.listPaddedNumbers(value).stream()
        .anyMatch(padded -> isUnchangedRegister(path, padded));
  }

  /**
   * Returns the first of the observed {@code kinds} that can hold the value. A field that was
   * absent joins a set that was created since, and otherwise gets the value's own type.
   */
  private int chooseKind(byte[] path, TypedValue typed, List<Integer> kinds) {
    int kind = findFittingKind(path, typed, kinds);
    return kind == EntryKey.ELEMENT && isTimedEmptyArray(typed.value()) ? EntryKey.REGISTER : kind;
  }

  /** An empty set has no entry that could hold the event time, so it is written as a register. */
  private boolean isTimedEmptyArray(Value value) {
    return delta.isTimed() && value instanceof Value.ArrayValue array && array.elements().isEmpty();
  }

  private int findFittingKind(byte[] path, TypedValue typed, List<Integer> kinds) {
    Value value = typed.value();
    if (value instanceof Value.NullValue && delta.isTimed()) {
      // A retraction must leave its event time, whatever the type of the field.
      return EntryKey.REGISTER;
    }
    if (fillsBlank(path, typed, kinds)) {
      return getOwnKind(path, typed);
    }
    for (int kind : kinds) {
      if (canHold(kind, value)) {
        return kind;
      }
    }
    if (!kinds.isEmpty() && !(kinds.getFirst() == EntryKey.REGISTER && isNull(path))) {
      throw new CurieException(
          ErrorCode.TYPE_MISMATCH,
          "value does not fit its field, which is a "
              + EntryKey.getTypeName(kinds.getFirst())
              + "; unset the field first to change its type");
    }
    Entry newer = reader.findFirst(path);
    if (newer != null && canHold(newer.getKindAt(path.length), value)) {
      if (kinds.isEmpty() && !Field.canHide(newer) && newer.pathLength() == path.length) {
        baseline.checkWasAbsent(path);
      }
      if (isLegacy
          || (typed.type() == TypedValue.Type.PLAIN
              && newer.getKindAt(path.length) != EntryKey.COUNTER)) {
        return newer.getKindAt(path.length);
      }
    }
    return getOwnKind(path, typed);
  }

  private int getOwnKind(byte[] path, TypedValue typed) {
    Value value = typed.value();
    if (setPaths.contains(path) && canHold(EntryKey.ELEMENT, value)) {
      return EntryKey.ELEMENT;
    }
    return switch (typed.type()) {
      case SET -> EntryKey.ELEMENT;
      case COUNTER -> EntryKey.COUNTER;
      case PLAIN -> value instanceof Value.ObjectValue ? EntryKey.MARKER : EntryKey.REGISTER;
    };
  }

  /** Returns whether the observed registers are all null, which an object may replace. */
  private boolean isNull(byte[] path) {
    if (baseline.hasAllTypes()
        && baseline.getValues().displaysType(path, EntryKey.REGISTER)
        && !isUnchangedRegister(path, Value.NULL)) {
      return false;
    }
    return baseline.listEntries(EntryKey.appendKind(path, EntryKey.REGISTER)).stream()
        .allMatch(register -> register.readValue().readByte() == ValueCodec.NULL);
  }

  /** Returns the paths of the map's observed members that {@code members} lacks. */
  private List<byte[]> listOtherMembers(byte[] path, Map<String, Value> members) {
    byte[] prefix = EntryKey.appendKind(path, EntryKey.CHILD);
    // A member that was discarded since the read can return.
    boolean hasSuppressed = !isLegacy && !delta.getSuppressedEntries().list(prefix).isEmpty();
    var map =
        new Field(
            hasSuppressed ? delta.listStoredEntries(prefix) : reader.list(prefix), path.length);
    return map.listChildren().stream()
        .filter(child -> !members.containsKey(child.getPath().segments().getLast()))
        .map(child -> child.entries().getFirst().copyPrefix(child.pathLength()))
        .toList();
  }

  private List<Entry> createAssignedElements(byte[] path, Value array) {
    elementCount += array.asList().size();
    if (elementCount > Limits.MAX_UPDATE_ENTRY_COUNT) {
      throw CurieException.tooLarge(
          "update has more than " + Limits.MAX_UPDATE_ENTRY_COUNT + " set elements");
    }
    return createElements(path, array);
  }

  private List<Entry> createElements(byte[] path, Value array) {
    countExpandedPaths(path, array.asList().size());
    return Entries.listDistinctKeys(delta.createElements(path, array.asList()));
  }

  private byte[] appendName(byte[] path, String name) {
    countExpandedPaths(path, 1);
    return EntryKey.appendName(path, name);
  }

  /** Unchanged values add nothing to the delta, so its size limit does not bound their work. */
  private void countExpandedPaths(byte[] path, int count) {
    expandedPathBytes += (long) path.length * count;
    if (expandedPathBytes > Limits.MAX_EXPANDED_UPDATE_BYTES) {
      throw CurieException.tooLarge("field names are too long for their members and elements");
    }
  }

  static boolean canHold(int kind, Value value) {
    return switch (kind) {
      case EntryKey.ELEMENT ->
          value instanceof Value.ArrayValue array
              && array.elements().stream()
                  .allMatch(
                      each ->
                          each instanceof Value.StringValue || each instanceof Value.NumberValue);
      case EntryKey.COUNTER ->
          value instanceof Value.NumberValue number
              && number.toBigDecimal().stripTrailingZeros().scale() <= 0;
      case EntryKey.REGISTER -> !(value instanceof Value.ObjectValue);
      default -> value instanceof Value.ObjectValue;
    };
  }

  private static boolean hasOnlyBlanks(Value value) {
    return value instanceof Value.ObjectValue object
        ? object.members().values().stream().allMatch(ValueAssigner::hasOnlyBlanks)
        : isBlank(value);
  }
}
