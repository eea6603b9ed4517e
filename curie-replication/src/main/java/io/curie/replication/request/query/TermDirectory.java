package io.curie.replication.request.query;

import io.curie.crdt.IndexTerms;
import io.curie.crdt.Mutation;
import io.curie.crdt.TermRange;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Condition;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.replication.request.call.ReplicaReply;
import io.curie.replication.request.call.ReplicaRequest;
import io.curie.replication.request.call.ReplicaRequest.PartitionKey;
import io.curie.replication.request.call.Scatter;
import io.curie.replication.request.call.SiteClient;
import io.curie.replication.request.catalog.Catalog;
import io.curie.replication.request.catalog.CatalogCache;
import io.curie.replication.request.replica.Tokens;
import io.curie.storage.records.IndexDefinition;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Maps each value of a table's routed fields to the partitions that may hold it, so that a lookup
 * need not ask every shard.
 *
 * <p>An entry is an ordinary record of a hidden table, with a grow-only set of partitions. A
 * gateway registers a value before it writes it, so the registration is a cause of the write, and
 * every site that shows the write also shows the entry.
 *
 * <p>No field is routed by default: routing makes a lookup's cost independent of the site's size,
 * but adds a write, and its latency, to each write of the field. It pays for selective fields that
 * rarely change, in sites of about ten shards or more. See journal/term-routing.md.
 */
public final class TermDirectory {
  private static final String TABLE = "_terms";
  private static final String PARTITIONS_FIELD = "partitions";
  private static final int MAX_ENTRY_COUNT_PER_UPDATE = 256;

  /** A lookup takes two calls in sequence, so it loses to a scatter to this many shards. */
  private static final int MAX_SCATTER_SHARD_COUNT = 3;

  private final SiteClient siteClient;
  private final CatalogCache catalogs;
  private final Tokens tokens;

  public TermDirectory(SiteClient siteClient, CatalogCache catalogs, Tokens tokens) {
    this.siteClient = siteClient;
    this.catalogs = catalogs;
    this.tokens = tokens;
  }

  /** Returns the mutation that adds {@code partition} to an entry. */
  public static Mutation createRegistration(int partition) {
    return Mutation.of(Update.builder().add(PARTITIONS_FIELD, partition).build());
  }

  /**
   * Returns the entries that must name the record's partition before {@code update} is applied.
   *
   * @throws CurieException if the values of a routed field are too many or cannot be foreseen
   */
  public List<PartitionKey> listEntries(Catalog.Table table, Update update) {
    List<PartitionKey> entries = new ArrayList<>();
    for (FieldPath field : table.routedFields()) {
      for (FieldEdit edit : update.edits()) {
        for (Value value : listWrittenValues(field, edit)) {
          if (entries.size() == MAX_ENTRY_COUNT_PER_UPDATE) {
            throw CurieException.tooLarge(
                "update writes over " + MAX_ENTRY_COUNT_PER_UPDATE + " values of routed fields");
          }
          entries.add(getEntry(table.name(), field, value));
        }
      }
    }
    return entries;
  }

  /** Calls back with a set, possibly empty, of the partitions that may have a match. */
  void findPartitions(
      Catalog.Table table,
      IndexDefinition index,
      Where where,
      Consumer<BitSet> onSuccess,
      Consumer<? super Failure> onFailure) {
    FieldPath field = index.fields().getFirst();
    if (!table.routedFields().contains(field)
        || !(where.conditions().get(field) instanceof Condition.Equal(Value value))
        || siteClient.selector().estimateCoverSize() <= MAX_SCATTER_SHARD_COUNT
        || !catalogs.checkFreshness()) {
      onSuccess.accept(siteClient.getAllPartitions());
      return;
    }
    PartitionKey entry = getEntry(table.name(), field, value);
    var partitions = new BitSet();
    Scatter.start(
        siteClient,
        entry.partition(),
        ReplicaReply.Found.class,
        new ReplicaRequest.GetRecord(entry, null),
        found -> {
          for (Value members : found.record().decodeBody().fields().members().values()) {
            members.asList().forEach(partition -> partitions.set((int) partition.asLong()));
          }
          onSuccess.accept(partitions);
        },
        failure -> {
          if (failure.code() == ErrorCode.NOT_FOUND) {
            onSuccess.accept(partitions);
          } else {
            onFailure.accept(failure);
          }
        });
  }

  /** The key is a keyed hash of the index term, so it holds no field data and 1 equals 1.0. */
  private PartitionKey getEntry(String table, FieldPath field, Value value) {
    var where = new Where(Map.of(field, new Condition.Equal(value)));
    TermRange term = new IndexTerms(List.of(field)).createQuery(where).getRanges().getFirst();
    var scope = new ByteWriter().writeByte(0xFE).writeString(table);
    field.encode(scope);
    byte[] hash = tokens.computeMac(scope.toByteArray(), term.from(), term.from().length);
    return siteClient.getPartitionKey(TABLE, Base64.getEncoder().encodeToString(hash));
  }

  private static List<Value> listWrittenValues(FieldPath field, FieldEdit edit) {
    return switch (edit) {
      case FieldEdit.SetValue(FieldPath path, Value value) when field.startsWith(path) -> {
        Value nested = value;
        for (String segment :
            field.segments().subList(path.segments().size(), field.segments().size())) {
          nested = nested instanceof Value.ObjectValue object ? object.get(segment) : null;
        }
        yield switch (nested) {
          case null -> List.of();
          case Value.ArrayValue array -> array.elements().stream().filter(Value::isScalar).toList();
          case Value.ObjectValue _ -> List.of();
          default -> List.of(nested);
        };
      }
      case FieldEdit.EditElements elements when field.equals(edit.path()) -> elements.added();
      case FieldEdit.Increment _ when field.equals(edit.path()) -> throw createCounterError(field);
      case FieldEdit.Put(FieldPath path, TypedValue value, _) when field.startsWith(path) -> {
        if (value.type() == TypedValue.Type.COUNTER && field.equals(path)) {
          throw createCounterError(field);
        }
        yield listWrittenValues(field, new FieldEdit.SetValue(path, value.value()));
      }
      default -> List.of();
    };
  }

  private static CurieException createCounterError(FieldPath field) {
    return CurieException.invalidRequest("routed field " + field + " cannot be a counter");
  }
}
