package io.curie.bench.oracle;

import io.curie.bench.oracle.EventLog.Event;
import io.curie.bench.oracle.EventLog.Kind;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The writes to one field of one record. Not thread-safe. */
final class FieldModel {
  private enum Type {
    NONE,
    REGISTER,
    SET,
    COUNTER,
    /** The field was written with several types or at several depths, and is not checked. */
    MIXED
  }

  /** A register's puts or a counter's increments, and all removals of the whole field. */
  private final EventLog log = new EventLog();

  private Map<Long, EventLog> logsByElement = Map.of();
  private Type type = Type.NONE;

  void append(Write write, Edits.Action action, long operand, long settledNanos) {
    switch (action) {
      case SET -> {
        setType(Type.REGISTER);
        log.append(new Event(write, Kind.PUT, operand), settledNanos);
      }
      case INCREMENT -> {
        setType(Type.COUNTER);
        log.append(new Event(write, Kind.INCREMENT, operand), settledNanos);
      }
      case ADD, REMOVE -> {
        setType(Type.SET);
        Kind kind = action == Edits.Action.ADD ? Kind.PUT : Kind.REMOVAL;
        getElementLog(operand).append(new Event(write, kind, operand), settledNanos);
      }
      case UNSET -> {
        var removal = new Event(write, Kind.REMOVAL, 0);
        log.append(removal, settledNanos);
        logsByElement.values().forEach(elementLog -> elementLog.append(removal, settledNanos));
      }
    }
  }

  void markMixed() {
    type = Type.MIXED;
  }

  void forEachWrite(Consumer<Write> action) {
    log.getEvents().forEach(event -> action.accept(event.write()));
    for (EventLog elementLog : logsByElement.values()) {
      elementLog.getEvents().forEach(event -> action.accept(event.write()));
    }
  }

  /** Returns what is wrong with the field's displayed value and its conflicts, or null. */
  @Nullable String findFault(
      @Nullable Value displayed, List<RecordBody.Candidate> conflicts, Observation observation) {
    return switch (type) {
      case NONE -> displayed == null ? null : "has a value that was never written";
      case REGISTER -> findRegisterFault(displayed, conflicts, observation);
      case SET -> findSetFault(displayed, observation);
      case COUNTER ->
          (displayed == null || displayed instanceof Value.NumberValue)
                  && log.maySumTo(displayed == null ? 0 : displayed.asLong(), observation)
              ? null
              : "is outside the bounds that its increments allow";
      case MIXED -> null;
    };
  }

  /** Returns whether the field may match an index query for {@code term} in {@code view}. */
  boolean mayMatch(Value term, View view) {
    long expected = Fingerprints.compute(term);
    return switch (type) {
      case NONE -> false;
      case REGISTER -> log.mayHold(put -> put == expected || Fingerprints.isArray(put), view);
      case SET -> mayHoldElement(expected, view);
      case COUNTER, MIXED -> true;
    };
  }

  private @Nullable String findRegisterFault(
      @Nullable Value displayed, List<RecordBody.Candidate> conflicts, Observation observation) {
    List<Long> observed = new ArrayList<>(1 + conflicts.size());
    if (displayed != null) {
      observed.add(Fingerprints.compute(displayed));
    }
    conflicts.forEach(candidate -> observed.add(Fingerprints.compute(candidate.value())));
    for (long fingerprint : observed) {
      if (!log.mayHold(put -> put == fingerprint, observation.view())) {
        return "has a value that was replaced, or never written";
      }
    }
    return log.hasLostPut(observed::contains, observation) ? "lacks an acknowledged value" : null;
  }

  private @Nullable String findSetFault(@Nullable Value displayed, Observation observation) {
    if (displayed != null && !(displayed instanceof Value.ArrayValue)) {
      return "is not a set";
    }
    Set<Long> observed = new HashSet<>();
    for (Value element : displayed == null ? List.<Value>of() : displayed.asList()) {
      long fingerprint = Fingerprints.compute(element);
      if (!observed.add(fingerprint) || !mayHoldElement(fingerprint, observation.view())) {
        return "has an element twice, or one that was removed or never added";
      }
    }
    for (Map.Entry<Long, EventLog> element : logsByElement.entrySet()) {
      if (!observed.contains(element.getKey())
          && element.getValue().hasLostPut(_ -> false, observation)) {
        return "lacks an acknowledged element";
      }
    }
    return null;
  }

  private boolean mayHoldElement(long fingerprint, View view) {
    EventLog elementLog = logsByElement.get(fingerprint);
    return elementLog != null && elementLog.mayHold(_ -> true, view);
  }

  private EventLog getElementLog(long fingerprint) {
    if (logsByElement.isEmpty()) {
      logsByElement = new HashMap<>(4);
    }
    return logsByElement.computeIfAbsent(
        fingerprint,
        _ -> {
          // A removal of the whole set that is still in flight can observe the new element.
          var elementLog = new EventLog();
          elementLog.getEvents().addAll(log.getEvents());
          return elementLog;
        });
  }

  private void setType(Type writtenType) {
    type = type == Type.NONE || type == writtenType ? writtenType : Type.MIXED;
  }
}
