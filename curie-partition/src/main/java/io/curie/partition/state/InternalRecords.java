package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Partitioner;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table of a partition's own metadata. Each record holds an encoded list in {@code field}, and
 * reaches other sites and backups in order with the partition's other deltas.
 */
public record InternalRecords<T>(
    String table,
    FieldPath field,
    BiConsumer<T, ByteWriter> encoder,
    Function<ByteReader, T> decoder) {

  /** Returns the first key of the form {@code prefix/N} that belongs to {@code partition}. */
  public RecordKey findKey(String prefix, int partition, int partitionCount) {
    for (int suffix = 0; ; suffix++) {
      String key = prefix + "/" + suffix;
      if (Partitioner.getPartition(table, key, partitionCount) == partition) {
        return RecordKey.of(table, key);
      }
    }
  }

  /** Returns the result of {@link #findKey} for each partition, from one search. */
  List<RecordKey> findKeys(String prefix, int partitionCount) {
    Map<Integer, RecordKey> keys = new TreeMap<>();
    for (int suffix = 0; keys.size() < partitionCount; suffix++) {
      String key = prefix + "/" + suffix;
      keys.computeIfAbsent(
          Partitioner.getPartition(table, key, partitionCount), _ -> RecordKey.of(table, key));
    }
    return List.copyOf(keys.values());
  }

  public boolean contains(RecordKey key) {
    return key.getTable().equals(table);
  }

  /** Returns whether all keys of this table sort before {@code key}. */
  public boolean precedes(RecordKey key) {
    return key.getTable().compareTo(table) > 0;
  }

  public List<T> readList(CrdtRecord record) {
    Value text = findValue(record);
    return text == null ? List.of() : openText(text).readList(decoder);
  }

  /** Reads a field that {@link #createAddition} has written. */
  List<T> readSet(CrdtRecord record) {
    Value set = findValue(record);
    return set == null
        ? List.of()
        : set.asList().stream().map(text -> decoder.apply(openText(text))).toList();
  }

  private @Nullable Value findValue(CrdtRecord record) {
    return record.isPresent()
        ? RecordBody.fromBytes(record.render(null, List.of())).fields().get(field)
        : null;
  }

  private static ByteReader openText(Value text) {
    return new ByteReader(Base64.getDecoder().decode(text.asString()));
  }

  private static Value encodeText(ByteWriter writer) {
    return Value.of(Base64.getEncoder().encodeToString(writer.toByteArray()));
  }

  /** Returns a write that adds {@code element} to a set, whose concurrent writes all remain. */
  Mutation createAddition(T element, boolean clearsSet) {
    var writer = new ByteWriter();
    encoder.accept(element, writer);
    List<Value> added = List.of(encodeText(writer));
    FieldEdit edit =
        clearsSet
            ? new FieldEdit.Put(
                field,
                new TypedValue(TypedValue.Type.SET, Value.from(added)),
                /* isConcurrent= */ false)
            : new FieldEdit.EditElements(field, added, List.of());
    return new Mutation.Edit(List.of(edit), false, Requirement.NONE, Mutation.Protection.NONE);
  }

  /** Returns the list in the field {@code name} of the same records. */
  public InternalRecords<T> withField(String name) {
    return new InternalRecords<>(table, FieldPath.parse(name), encoder, decoder);
  }

  public Mutation createMutation(List<T> elements) {
    return Mutation.of(setList(Update.builder(), elements).build());
  }

  public Update.Builder setList(Update.Builder update, List<T> elements) {
    return update.set(field, encodeText(new ByteWriter().writeList(elements, encoder)));
  }
}
