package io.curie.client;

import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A record as one read saw it. Thread-safe; the content is decoded on first use. */
public final class CurieRecord {
  private final Table table;
  private final RecordData data;

  // A race only decodes twice: all fields of RecordBody are final.
  private @Nullable RecordBody body;

  CurieRecord(Table table, RecordData data) {
    this.table = table;
    this.data = data;
  }

  public String getKey() {
    return data.key();
  }

  public Value.ObjectValue getFields() {
    return getBody().fields();
  }

  /** Returns the displayed value of the field with the dotted name {@code path}. */
  public Optional<Value> getField(String path) {
    return Optional.ofNullable(getFields().get(FieldPath.parse(path)));
  }

  /** Returns all values of each field that has several, the displayed one first. */
  public Map<FieldPath, List<RecordBody.Candidate>> getConflicts() {
    return getBody().conflicts();
  }

  /** Returns whether the record is an edit that survived a concurrent delete. */
  public boolean isDeletedConcurrently() {
    return getBody().deletedConcurrently();
  }

  public byte[] getContext() {
    return data.context().clone();
  }

  public byte[] getVersion() {
    return data.version().clone();
  }

  /** Starts an edit that replaces only what this read saw. */
  public RecordEditor edit() {
    return new RecordEditor(table, this);
  }

  /** Deletes what this read saw, and returns the version. A newer edit survives. */
  public byte[] delete() {
    return table.delete(getKey(), data.context());
  }

  private RecordBody getBody() {
    RecordBody decoded = body;
    if (decoded == null) {
      decoded = data.decodeBody();
      body = decoded;
    }
    return decoded;
  }
}
