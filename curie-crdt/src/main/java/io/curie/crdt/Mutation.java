package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import java.util.List;

/** A client's write to one record, without its context. */
public sealed interface Mutation {
  Mutation DELETE = new Delete();
  Mutation ERASE = new Erase();

  /** The parts of a validated {@link Update}: no path of {@code edits} is a prefix of another. */
  record Edit(List<FieldEdit> edits, boolean keep, Requirement require) implements Mutation {
    private static final int TAG = 0;

    /** The index of a requirement is its code. */
    private static final List<Requirement> REQUIREMENTS =
        List.of(Requirement.NONE, Requirement.EXISTS, Requirement.ABSENT, Requirement.UNCHANGED);

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeList(edits, FieldEdit::encode);
      writer.writeBoolean(keep).writeByte(REQUIREMENTS.indexOf(require));
    }

    private static Edit decode(ByteReader reader) {
      List<FieldEdit> edits = reader.readList(FieldEdit::decode);
      boolean keep = reader.readBoolean();
      int code = reader.readByte();
      if (code >= REQUIREMENTS.size()) {
        throw new MalformedDataException("mutation has an unknown requirement");
      }
      return new Edit(edits, keep, REQUIREMENTS.get(code));
    }
  }

  /** Removes what the writer observed. */
  record Delete() implements Mutation {
    private static final int TAG = 1;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG);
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

  /** Returns {@code update} without its context, which the caller authenticates separately. */
  static Mutation of(Update update) {
    return new Edit(update.edits(), update.keep(), update.require());
  }

  void encode(ByteWriter writer);

  static Mutation decode(ByteReader reader) {
    return switch (reader.readByte()) {
      case Edit.TAG -> Edit.decode(reader);
      case Delete.TAG -> DELETE;
      case Erase.TAG -> ERASE;
      default -> throw new MalformedDataException("mutation has an unknown tag");
    };
  }
}
