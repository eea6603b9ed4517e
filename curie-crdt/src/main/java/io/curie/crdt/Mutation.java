package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Codecs;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import java.util.List;

/** A client's write to one record, without its context. */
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
  record Edit(List<FieldEdit> edits, boolean keep, Requirement require, Protection protection)
      implements Mutation {
    private static final int TAG = 3;

    /** Version 1 logged no protection. */
    private static final int VERSION_1_TAG = 0;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeList(edits, FieldEdit::encode).writeBoolean(keep);
      Codecs.writeEnum(require, writer);
      Codecs.writeEnum(protection, writer);
    }
  }

  /** Removes what the writer observed. */
  record Delete(Requirement require, Protection protection) implements Mutation {
    private static final int TAG = 4;
    private static final int VERSION_1_TAG = 1;

    @Override
    public void encode(ByteWriter writer) {
      Codecs.writeEnum(require, writer.writeByte(TAG));
      Codecs.writeEnum(protection, writer);
    }
  }

  /** Removes everything, including concurrent and later writes. */
  record Erase() implements Mutation {
    private static final int TAG = 2;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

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

  void encode(ByteWriter writer);

  static Mutation decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Edit.TAG, Edit.VERSION_1_TAG ->
          new Edit(
              reader.readList(FieldEdit::decode),
              reader.readBoolean(),
              Codecs.readEnum(Requirement.values(), reader),
              tag == Edit.TAG ? Codecs.readEnum(Protection.values(), reader) : Protection.NONE);
      case Delete.TAG ->
          new Delete(
              Codecs.readEnum(Requirement.values(), reader),
              Codecs.readEnum(Protection.values(), reader));
      case Delete.VERSION_1_TAG -> DELETE;
      case Erase.TAG -> ERASE;
      default -> throw new MalformedDataException("mutation has an unknown tag");
    };
  }
}
