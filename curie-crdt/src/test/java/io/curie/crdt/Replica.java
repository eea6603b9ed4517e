package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** One site's copy of one record. Everything that it exchanges passes through its codec. */
final class Replica {
  static final List<String> SITE_NAMES = List.of("site0", "site1", "site2", "site3", "site4");

  final int actor;
  CrdtRecord record = CrdtRecord.EMPTY;
  VersionVector sequences = VersionVector.EMPTY;
  long clockMillis = 1_800_000_000_000L;

  /** Unless null, it replaces the rules of each mutation. */
  Mutation.@Nullable Rules rules;

  Replica(int site) {
    this(site, /* incarnationSeed= */ site);
  }

  Replica(int site, long incarnationSeed) {
    actor = Actor.create(site, new Random(incarnationSeed));
  }

  Delta update(Update.Builder update) {
    return write(Mutation.of(update.build()), null);
  }

  Delta update(Update.Builder update, ReadContext context) {
    return write(Mutation.of(update.build()), context);
  }

  /** Updates as in a table that requires contexts. */
  Delta save(Update.Builder update, @Nullable ReadContext context) {
    byte[] token = context == null ? null : new byte[0];
    return write(Mutation.of(update.context(token).build(), Mutation.Protection.VALUES), context);
  }

  Delta write(Mutation mutation, @Nullable ReadContext context) {
    var writer = new ByteWriter();
    MutationCodec.encode(selectRules(mutation), writer);
    writer.writeNullable(context, ReadContext::encode);
    var reader = new ByteReader(writer.toByteArray());
    Delta delta =
        record.evaluate(
            MutationCodec.decode(reader),
            reader.readNullable(ReadContext::decode),
            new Dot(actor, sequences.get(actor) + 1),
            clockMillis++,
            0,
            sequences);
    record = record.apply(delta);
    sequences = sequences.including(delta.getDot());
    return delta;
  }

  /** Returns {@code mutation} with {@link #rules}, or else those of an upgraded cluster. */
  Mutation selectRules(Mutation mutation) {
    if (rules != null) {
      return replaceRules(mutation, rules);
    }
    return Mutation.unwrap(mutation) instanceof Mutation.Edit edit
            && edit.rules() == Mutation.Rules.CURRENT
            && edit.protection() != Mutation.Protection.RESTORE
        ? replaceRules(mutation, Mutation.Rules.VERSION_6)
        : mutation;
  }

  private static Mutation replaceRules(Mutation mutation, Mutation.Rules newRules) {
    return switch (mutation) {
      case Mutation.Edit edit ->
          new Mutation.Edit(edit.edits(), edit.keep(), edit.require(), edit.protection(), newRules);
      case Mutation.Delete delete ->
          new Mutation.Delete(delete.require(), delete.protection(), newRules);
      case Mutation.Timed timed ->
          new Mutation.Timed(
              timed.eventTimeMillis(), (Mutation.Edit) replaceRules(timed.edit(), newRules));
      default -> mutation;
    };
  }

  void receive(Delta delta) {
    record = record.apply(Delta.fromBytes(delta.toBytes()));
    sequences = sequences.including(delta.getDot());
  }

  void join(Replica source) {
    join(source, sequences);
  }

  /** Joins a diff that {@code source} created for an earlier vector of this replica. */
  void join(Replica source, VersionVector reportedSequences) {
    RecordDiff diff = RecordDiff.fromBytes(source.record.diff(reportedSequences).toBytes());
    CrdtRecord joined = record.join(sequences, diff, source.sequences);
    CrdtRecord expected = record.joinEntries(sequences, diff, source.sequences);
    if (!joined.hasSameEncoding(expected)
        || joined.equals(record) != expected.equals(record)
        || (expected.getChangedFieldMask(record) & ~joined.getChangedFieldMask(record)) != 0) {
      throw new AssertionError("the join of a fragment differs from that of its entries");
    }
    record = joined;
    sequences = sequences.max(source.sequences);
  }

  static void converge(Replica... replicas) {
    for (Replica target : replicas) {
      for (Replica source : replicas) {
        target.join(source);
      }
    }
  }

  Replica copy() {
    var copy = new Replica(Actor.getSite(actor));
    copy.record = record;
    copy.sequences = sequences;
    return copy;
  }

  ReadContext getContext() {
    return record.getContext(sequences, null);
  }

  ReadContext getContext(List<FieldPath> fields) {
    return record.getContext(sequences, Projection.of(fields));
  }

  /** Returns what the entity tag of a read of {@code fields} becomes in a write. */
  ReadContext getEntityTag(List<FieldPath> fields) {
    RecordKey key = RecordKey.of("cases", "k");
    byte[] token = new ContextAuthenticator(new byte[] {1}).sign(key, getContext(fields));
    return ContextAuthenticator.parseEntityTag(
        key, ContextAuthenticator.getEntityTag(token, fields));
  }

  RecordBody readProjection(List<FieldPath> fields) {
    return RecordBody.fromBytes(record.render(Projection.of(fields), SITE_NAMES));
  }

  boolean isBehind(ReadContext context) {
    return record.isBehind(context, sequences);
  }

  /** Returns the record without the ids of its conflicting values, which name dots. */
  RecordBody readWithoutIds() {
    RecordBody body = read();
    var conflicts = new HashMap<>(body.conflicts());
    conflicts.replaceAll((_, values) -> values.stream().map(value -> value.withId("")).toList());
    return new RecordBody(
        body.fields(), conflicts, body.deletedConcurrently(), body.survivingEdit());
  }

  RecordBody read() {
    return RecordBody.fromBytes(record.render(null, SITE_NAMES));
  }

  Value readFields() {
    return read().fields();
  }
}
