package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Partitioner;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A table of a partition's own metadata. Each record holds an encoded list in {@code field}, and
 * reaches other sites and backups in order with the partition's other deltas.
 */
record InternalRecords<T>(
    String table,
    FieldPath field,
    BiConsumer<T, ByteWriter> encoder,
    Function<ByteReader, T> decoder) {

  /** Returns the first key of the form {@code prefix/N} that belongs to {@code partition}. */
  RecordKey findKey(String prefix, int partition, int partitionCount) {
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

  boolean contains(RecordKey key) {
    return key.getTable().equals(table);
  }

  /** Returns whether all keys of this table sort before {@code key}. */
  boolean precedes(RecordKey key) {
    return key.getTable().compareTo(table) > 0;
  }

  List<T> readList(CrdtRecord record) {
    Value text =
        record.isPresent()
            ? RecordBody.fromBytes(record.render(null, List.of())).fields().get(field)
            : null;
    return text == null
        ? List.of()
        : new ByteReader(Base64.getDecoder().decode(text.asString())).readList(decoder);
  }

  /** Returns the list in the field {@code name} of the same records. */
  InternalRecords<T> withField(String name) {
    return new InternalRecords<>(table, FieldPath.parse(name), encoder, decoder);
  }

  Mutation createMutation(List<T> elements) {
    return Mutation.of(setList(Update.builder(), elements).build());
  }

  Update.Builder setList(Update.Builder update, List<T> elements) {
    byte[] bytes = new ByteWriter().writeList(elements, encoder).toByteArray();
    return update.set(field, Value.of(Base64.getEncoder().encodeToString(bytes)));
  }
}
