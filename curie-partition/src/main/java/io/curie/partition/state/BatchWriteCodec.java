package io.curie.partition.state;

import io.curie.crdt.Mutation;
import io.curie.crdt.Restriction;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Encodes the writes of a batch, which all have their token's restriction. Since format version 5,
 * {@link #REPEATED} stands for the restriction of an earlier write.
 */
public final class BatchWriteCodec {
  /** It permits no record. If a token has this very restriction, it stands for itself. */
  private static final Restriction REPEATED =
      new Restriction(
          List.of(new Restriction.Limit(FieldPath.of("repeated"), List.of())), List.of());

  private Restriction lastRestriction = REPEATED;

  private BatchWriteCodec() {}

  public static void encode(List<WriteCommand> writes, ByteWriter writer) {
    writer.writeList(writes, new BatchWriteCodec()::encodeWrite);
  }

  public static List<WriteCommand> decode(ByteReader reader) {
    return reader.readList(new BatchWriteCodec()::decodeWrite);
  }

  /** The same, with the index of each write before it. */
  static final class Parts {
    private Parts() {}

    static void encode(List<BatchIntent.Part> parts, ByteWriter writer) {
      var codec = new BatchWriteCodec();
      writer.writeList(
          parts, (part, _) -> codec.encodeWrite(part.write(), writer.writeVarInt(part.index())));
    }

    static List<BatchIntent.Part> decode(ByteReader reader) {
      var codec = new BatchWriteCodec();
      return reader.readList(
          _ -> new BatchIntent.Part(reader.readVarInt(), codec.decodeWrite(reader)));
    }
  }

  private void encodeWrite(WriteCommand write, ByteWriter writer) {
    WriteCommandCodec.encode(replaceRestriction(write, this::omitRepetition), writer);
  }

  private WriteCommand decodeWrite(ByteReader reader) {
    return replaceRestriction(WriteCommandCodec.decode(reader), this::restoreRepetition);
  }

  private Restriction omitRepetition(Restriction restriction) {
    boolean isRepeated = restriction.equals(lastRestriction);
    lastRestriction = restriction;
    return isRepeated ? REPEATED : restriction;
  }

  private Restriction restoreRepetition(Restriction restriction) {
    if (!restriction.equals(REPEATED)) {
      lastRestriction = restriction;
    }
    return lastRestriction;
  }

  private static WriteCommand replaceRestriction(
      WriteCommand write, UnaryOperator<Restriction> function) {
    Mutation mutation = replaceRestriction(write.mutation(), function);
    return new WriteCommand(write.key(), mutation, write.context(), write.id());
  }

  private static Mutation replaceRestriction(
      Mutation mutation, UnaryOperator<Restriction> function) {
    return switch (mutation) {
      case Mutation.Recorded recorded ->
          recorded.withMutation(replaceRestriction(recorded.mutation(), function));
      case Mutation.Restricted write ->
          write.replaceContent(function.apply(write.restriction()), write.mutation());
      default -> mutation;
    };
  }
}
