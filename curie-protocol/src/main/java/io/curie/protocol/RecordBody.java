package io.curie.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The decoded content of a record. Values use {@link ValueCodec}'s encoding:
 *
 * <pre>
 * body      = OBJECT member* END  conflict* 0  boolean(deletedConcurrently)  string(candidate id)*
 *             [string(site) varint(timeMillis) [list(shared path)]]
 * conflict  = 1 path candidate* 0
 * candidate = 1 string(site) varint(timeMillis) value
 * </pre>
 *
 * @param fields the displayed values; a set is a sorted array and a counter is a number
 * @param conflicts all distinct values of each field that has several, the displayed one first
 * @param deletedConcurrently whether an edit survived a concurrent delete
 * @param survivingEdit the latest such edit, if there is one
 */
public record RecordBody(
    Value.ObjectValue fields,
    Map<FieldPath, List<Candidate>> conflicts,
    boolean deletedConcurrently,
    @Nullable SurvivingEdit survivingEdit) {
  public RecordBody(
      Value.ObjectValue fields,
      Map<FieldPath, List<Candidate>> conflicts,
      boolean deletedConcurrently) {
    this(fields, conflicts, deletedConcurrently, null);
  }

  /** The site that wrote an edit, and that site's wall time. */
  public record SurvivingEdit(String site, long timeMillis) {}

  /**
   * One value of a field in conflict, with the site that wrote it and that site's wall time.
   *
   * @param id names the value in a {@link FieldEdit.Discard}, in any site; empty if unknown
   */
  public record Candidate(Value value, String site, long timeMillis, String id) {
    public Candidate(Value value, String site, long timeMillis) {
      this(value, site, timeMillis, "");
    }

    public Candidate withId(String newId) {
      return new Candidate(value, site, timeMillis, newId);
    }
  }

  /** Decodes what a {@link RecordBodyWriter} wrote. */
  public static RecordBody fromBytes(byte[] bytes) {
    var reader = new ByteReader(bytes);
    if (!(Value.decode(reader) instanceof Value.ObjectValue fields)) {
      throw new MalformedDataException("fields of a record are not an object");
    }
    return decodeRest(fields, reader);
  }

  /** Decodes what follows the {@code fields} that {@code reader} has passed. */
  public static RecordBody decodeRest(Value.ObjectValue fields, ByteReader reader) {
    Map<FieldPath, List<Candidate>> conflicts = new LinkedHashMap<>();
    while (reader.readBoolean()) {
      conflicts.put(FieldPathCodec.decode(reader), readCandidates(reader));
    }
    boolean deletedConcurrently = reader.readBoolean();
    if (reader.hasRemaining()) {
      conflicts.replaceAll(
          (path, candidates) ->
              candidates.stream().map(candidate -> candidate.withId(reader.readString())).toList());
    }
    return new RecordBody(
        fields,
        Collections.unmodifiableMap(new TreeMap<>(conflicts)),
        deletedConcurrently,
        deletedConcurrently && reader.hasRemaining()
            ? new SurvivingEdit(reader.readString(), reader.readVarLong())
            : null);
  }

  private static List<Candidate> readCandidates(ByteReader reader) {
    List<Candidate> candidates = new ArrayList<>();
    while (reader.readBoolean()) {
      String site = reader.readString();
      long timeMillis = reader.readVarLong();
      candidates.add(new Candidate(Value.decode(reader), site, timeMillis));
    }
    return List.copyOf(candidates);
  }
}
