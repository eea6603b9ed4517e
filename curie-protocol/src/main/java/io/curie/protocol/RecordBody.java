package io.curie.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The decoded content of a record. Values use {@link ValueCodec}'s encoding:
 *
 * <pre>
 * body      = OBJECT member* END  conflict* 0  boolean(deletedConcurrently)
 * conflict  = 1 path candidate* 0
 * candidate = 1 string(site) varint(timeMillis) value
 * </pre>
 *
 * @param fields the displayed values; a set is a sorted array and a counter is a number
 * @param conflicts all distinct values of each field that has several, the displayed one first
 * @param deletedConcurrently whether an edit survived a concurrent delete
 */
public record RecordBody(
    Value.ObjectValue fields,
    Map<FieldPath, List<Candidate>> conflicts,
    boolean deletedConcurrently) {
  /** One value of a field in conflict, with the site that wrote it and that site's wall time. */
  public record Candidate(Value value, String site, long timeMillis) {}

  /** Decodes what a {@link RecordBodyWriter} wrote. */
  public static RecordBody fromBytes(byte[] bytes) {
    var reader = new ByteReader(bytes);
    if (!(Value.decode(reader) instanceof Value.ObjectValue fields)) {
      throw new MalformedDataException("fields of a record are not an object");
    }
    return new RecordBody(fields, readConflicts(reader), reader.readBoolean());
  }

  /** Decodes the conflicts of a body whose fields {@code reader} has passed. */
  public static Map<FieldPath, List<Candidate>> readConflicts(ByteReader reader) {
    Map<FieldPath, List<Candidate>> conflicts = new TreeMap<>();
    while (reader.readBoolean()) {
      conflicts.put(FieldPath.decode(reader), readCandidates(reader));
    }
    return Collections.unmodifiableMap(conflicts);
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
