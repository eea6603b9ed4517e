package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldEditCodec;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's write to one record, without its context. */
@Encoded
public sealed interface Mutation {
  Mutation DELETE = new Delete(Requirement.NONE, Protection.NONE);
  Mutation ERASE = new Erase();

  /** What a mutation refuses to change. It is logged, so that every replay has the same result. */
  enum Protection {
    /** A write replaces a field of any type, and an edit of a displayed type removes the others. */
    NONE,

    /** Fields keep their types. */
    TYPES,

    /** As {@link #TYPES}, and without a context no existing value is replaced or removed. */
    VALUES,

    /** As {@link #VALUES}, but the record may grow past its size limit. */
    RESTORE
  }

  /** The evaluation rules of the format version that logged a mutation. */
  enum Rules {
    /** Versions 1 and 2. Only the replay of their logs uses these rules. */
    VERSION_2,

    /** As before it, a {@code set} writes only what differs from its context's read. */
    VERSION_3,

    /** As before it, event times order and protect only values of one type. */
    VERSION_4,
    /** As before it, a backdated write or an assignment ends the effect of a timed null. */
    VERSION_5,

    /** See {@link RetractionKeeper}. Its deltas need format version 6 in every site. */
    VERSION_6;

    /**
     * The rules of a mutation that names none. Every node that may run beside this one has them.
     */
    static final Rules CURRENT = VERSION_5;

    void encode(ByteWriter writer) {
      writer.writeEnum(this);
    }

    static Rules decode(ByteReader reader) {
      Rules rules = reader.readEnum(values());
      if (rules == VERSION_6) {
        FormatVersion.checkDecodable(FormatVersion.V6);
      }
      return rules;
    }

    boolean isBeforeVersion6() {
      return compareTo(VERSION_6) < 0;
    }

    boolean isLegacy() {
      return this == VERSION_2;
    }

    boolean isBeforeVersion4() {
      return compareTo(VERSION_4) < 0;
    }

    boolean isBeforeVersion5() {
      return compareTo(VERSION_5) < 0;
    }
  }

  /** The parts of a validated {@link Update}: no path of {@code edits} is a prefix of another. */
  @Tag({5, 3, 0})
  record Edit(
      List<FieldEdit> edits, boolean keep, Requirement require, Protection protection, Rules rules)
      implements Mutation {
    public Edit(List<FieldEdit> edits, boolean keep, Requirement require, Protection protection) {
      this(edits, keep, require, protection, Rules.CURRENT);
    }

    /** Version 1 logged tag 0 and no protection, and version 2 tag 3 and no rules. */
    static Edit decodeFields(ByteReader reader, int tag) {
      return new Edit(
          reader.readList(FieldEditCodec::decode),
          reader.readBoolean(),
          reader.readEnum(Requirement.values()),
          tag == 0 ? Protection.NONE : reader.readEnum(Protection.values()),
          tag == 5 ? Rules.decode(reader) : Rules.VERSION_2);
    }
  }

  /** Removes what the writer observed. */
  @Tag({6, 4, 1})
  record Delete(Requirement require, Protection protection, Rules rules) implements Mutation {
    public Delete(Requirement require, Protection protection) {
      this(require, protection, Rules.CURRENT);
    }

    /** Version 1 logged only tag 1, and version 2 tag 4 and no rules. */
    static Mutation decodeFields(ByteReader reader, int tag) {
      return tag == 1
          ? new Delete(Requirement.NONE, Protection.NONE, Rules.VERSION_2)
          : new Delete(
              reader.readEnum(Requirement.values()),
              reader.readEnum(Protection.values()),
              tag == 6 ? reader.readEnum(Rules.values()) : Rules.VERSION_2);
    }
  }

  /**
   * Applies a row of an import; see {@link ImportEvaluator}.
   *
   * @param keepRefusal the error if the row would lift {@code deleted_concurrently}; null if it may
   */
  @Encoded
  @Tag(20)
  record Import(
      RecordImport row, Protection protection, @Nullable CurieException keepRefusal, Rules rules)
      implements Mutation {
    public Import(RecordImport row, Protection protection, @Nullable CurieException keepRefusal) {
      this(row, protection, keepRefusal, Rules.CURRENT);
    }
  }

  /** Removes everything, including concurrent and later writes. */
  @Tag(2)
  record Erase() implements Mutation {}

  /**
   * Stands for a write whose context the gateway refused. An earlier attempt may have been applied,
   * which only the partition can tell.
   */
  @Tag(7)
  record Refuse(CurieException error) implements Mutation {}

  /**
   * The write of a restricted token; see {@link RecordAccess#evaluateWrite}.
   *
   * @param isVersion4 whether format version 4 logged it, whose writes could leave their record
   *     inaccessible, and whose batches counted hidden bytes exactly
   * @param recordsAccess whether it leaves one of the {@link AccessEntries}, which all sites must
   *     be able to decode
   */
  @Tag({40, 30, 41})
  @Encoded.Since(value = FormatVersion.V6, tags = 41)
  record Restricted(
      Restriction restriction, Mutation mutation, boolean isVersion4, boolean recordsAccess)
      implements Mutation {
    public Restricted(Restriction restriction, Mutation mutation) {
      this(restriction, mutation, false, false);
    }

    public Restricted replaceContent(Restriction newRestriction, Mutation newMutation) {
      return new Restricted(newRestriction, newMutation, isVersion4, recordsAccess);
    }

    int getTag() {
      return isVersion4 ? 30 : recordsAccess ? 41 : 40;
    }

    void encodeFields(ByteWriter writer) {
      restriction.encode(writer);
      MutationCodec.encode(mutation, writer);
    }

    static Restricted decodeFields(ByteReader reader, int tag) {
      return new Restricted(
          Restriction.decode(reader), MutationCodec.decode(reader), tag == 30, tag == 41);
    }
  }

  /** An edit whose values carry their source's time; see {@link EventTimes}. */
  @Tag(31)
  record Timed(long eventTimeMillis, Edit edit) implements Mutation {
    /** A value from the future would hide and refuse all others until then. */
    public static final Duration MAX_LEAD = Duration.ofMinutes(30);

    void encodeFields(ByteWriter writer) {
      MutationCodec.encode(edit, writer.writeVarLong(eventTimeMillis));
    }

    static Timed decodeFields(ByteReader reader) {
      long eventTimeMillis = reader.readVarLong();
      if (!(MutationCodec.decode(reader) instanceof Edit edit)) {
        throw new MalformedDataException("a timed mutation is not an edit");
      }
      return new Timed(eventTimeMillis, edit);
    }
  }

  /**
   * A write to a table with history. Its last delta holds a {@link RecordedWrite}.
   *
   * @param isVersion4 whether format version 4 logged it, whose entries have no {@link
   *     WriteEffect.Details}
   */
  @Tag({122, 120})
  record Recorded(Author author, int retentionDays, Mutation mutation, boolean isVersion4)
      implements Mutation {
    public Recorded(Author author, int retentionDays, Mutation mutation) {
      this(author, retentionDays, mutation, false);
    }

    public Recorded withMutation(Mutation newMutation) {
      return new Recorded(author, retentionDays, newMutation, isVersion4);
    }

    int getTag() {
      return isVersion4 ? 120 : 122;
    }

    void encodeFields(ByteWriter writer) {
      AuthorCodec.encode(author, writer);
      writer.writeVarInt(retentionDays);
      MutationCodec.encode(mutation, writer);
    }

    static Recorded decodeFields(ByteReader reader, int tag) {
      return new Recorded(
          AuthorCodec.decode(reader),
          reader.readVarInt(),
          MutationCodec.decode(reader),
          tag == 120);
    }
  }

  /**
   * Applies an encoded {@link RevertPlan}, which gives up to {@code deltaCount} deltas.
   *
   * @param oldestWriteId the job's oldest write that the plan has read; null in format version 4
   */
  @Tag({123, 121})
  record Revert(byte[] plan, int deltaCount, @Nullable String oldestWriteId) implements Mutation {
    int getTag() {
      return oldestWriteId == null ? 121 : 123;
    }

    void encodeFields(ByteWriter writer) {
      writer.writeBytes(plan).writeVarInt(deltaCount);
      if (oldestWriteId != null) {
        writer.writeString(oldestWriteId);
      }
    }

    static Revert decodeFields(ByteReader reader, int tag) {
      return new Revert(
          reader.readBytes(), reader.readVarInt(), tag == 121 ? null : reader.readString());
    }
  }

  /** One part of a {@link CopySteps}, whose {@code steps} are encoded deltas. */
  @Tag(124)
  @Encoded.Since(FormatVersion.V6)
  record Copy(boolean isFirst, List<byte[]> steps) implements Mutation {}

  /** Adds an entry to a record's history, which all sites must be able to decode. */
  @Tag(125)
  @Encoded.Since(FormatVersion.V6)
  record CopyHistory(CopiedWrite entry) implements Mutation {}

  static Mutation withoutHistory(Mutation mutation) {
    return mutation instanceof Recorded recorded ? recorded.mutation() : mutation;
  }

  static @Nullable Restricted findRestricted(Mutation mutation) {
    return withoutHistory(mutation) instanceof Restricted restricted ? restricted : null;
  }

  static @Nullable Timed findTimed(Mutation mutation) {
    return switch (mutation) {
      case Recorded recorded -> findTimed(recorded.mutation());
      case Restricted restricted -> findTimed(restricted.mutation());
      case Timed timed -> timed;
      default -> null;
    };
  }

  /** Returns {@code mutation} without its wrappers. */
  static Mutation unwrap(Mutation mutation) {
    return switch (mutation) {
      case Recorded recorded -> unwrap(recorded.mutation());
      case Restricted restricted -> unwrap(restricted.mutation());
      case Timed timed -> timed.edit();
      default -> mutation;
    };
  }

  /** Returns {@code update} without protection. */
  static Mutation of(Update update) {
    return of(update, Protection.NONE);
  }

  /** Returns {@code update} without its context, which the caller authenticates separately. */
  static Mutation of(Update update, Protection protection) {
    return of(update, protection, Rules.CURRENT);
  }

  static Mutation of(Update update, Protection protection, Rules rules) {
    var edit = new Edit(update.edits(), update.keep(), update.require(), protection, rules);
    return update.eventTime() == null ? edit : new Timed(update.eventTime().toEpochMilli(), edit);
  }

  /** Returns whether {@code mutation} is an edit or delete that format version 1 or 2 logged. */
  static boolean isLegacy(Mutation mutation) {
    return (mutation instanceof Edit edit && edit.rules().isLegacy())
        || (mutation instanceof Delete delete && delete.rules().isLegacy());
  }

  /** Returns whether {@code edit} has a value to compare with what its context read. */
  static boolean isAssignment(FieldEdit edit) {
    return edit instanceof FieldEdit.SetValue
        || edit instanceof FieldEdit.Put
        || edit instanceof FieldEdit.FormInput;
  }
}
