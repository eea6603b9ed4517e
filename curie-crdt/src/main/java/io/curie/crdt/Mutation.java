package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldEditCodec;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import java.util.List;

/** A client's write to one record, without its context. */
@Encoded
public sealed interface Mutation {
  Mutation DELETE = new Delete(Requirement.NONE, Protection.NONE);
  Mutation ERASE = new Erase();

  /** What a mutation refuses to change. It is logged, so that every replay has the same result. */
  enum Protection {
    /** A write replaces a field of any type, and an edit of a displayed type removes the others. */
    NONE,

    /** Fields keep their types, and a value that equals what the context read is not written. */
    TYPES,

    /** As {@link #TYPES}, and without a context no existing value is replaced or removed. */
    VALUES,

    /** As {@link #VALUES}, but the record may grow past its size limit. */
    RESTORE
  }

  /** The parts of a validated {@link Update}: no path of {@code edits} is a prefix of another. */
  @Tag({3, 0})
  record Edit(List<FieldEdit> edits, boolean keep, Requirement require, Protection protection)
      implements Mutation {

    /** Version 1 logged tag 0 and no protection. */
    static Edit decodeFields(ByteReader reader, int tag) {
      return new Edit(
          reader.readList(FieldEditCodec::decode),
          reader.readBoolean(),
          reader.readEnum(Requirement.values()),
          tag == 0 ? Protection.NONE : reader.readEnum(Protection.values()));
    }
  }

  /** Removes what the writer observed. */
  @Tag({4, 1})
  record Delete(Requirement require, Protection protection) implements Mutation {
    /** Version 1 logged only tag 1. */
    static Mutation decodeFields(ByteReader reader, int tag) {
      return tag == 1
          ? DELETE
          : new Delete(reader.readEnum(Requirement.values()), reader.readEnum(Protection.values()));
    }
  }

  /** Removes everything, including concurrent and later writes. */
  @Tag(2)
  record Erase() implements Mutation {}

  /** Returns {@code update} without protection. */
  static Mutation of(Update update) {
    return of(update, Protection.NONE);
  }

  /** Returns {@code update} without its context, which the caller authenticates separately. */
  static Mutation of(Update update, Protection protection) {
    return new Edit(update.edits(), update.keep(), update.require(), protection);
  }

  /** Returns whether {@code edit} has a value to compare with what its context read. */
  static boolean isAssignment(FieldEdit edit) {
    return edit instanceof FieldEdit.SetValue
        || edit instanceof FieldEdit.Put
        || edit instanceof FieldEdit.FormInput;
  }
}
