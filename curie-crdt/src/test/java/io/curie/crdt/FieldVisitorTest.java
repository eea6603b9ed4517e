package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares what whole reads compute in place with what decoded entries and Guava give. */
final class FieldVisitorTest {
  @Test
  void wholeReadEqualsASelectionOfAllFields() {
    Seeds.runEach(
        48,
        seed -> {
          var history = new RandomHistory(seed);
          for (int step = 0; step < 80; step++) {
            var replica = history.chooseReplica();
            history.runStep(replica);
            if (replica.record.isPresent()) {
              verifyRead(replica.record);
            }
          }
        });
  }

  @Test
  void hashesEqualThoseOfRelease020() {
    var random = new Random(1);
    for (int length = 0; length < 300; length++) {
      var bytes = new byte[length + 3];
      random.nextBytes(bytes);
      assertThat(new SipHash(length, ~length).computeMac(bytes, length))
          .isEqualTo(Hashing.sipHash24(length, ~length).hashBytes(bytes, 0, length).asLong());
      assertThat(ContentDigest.hashBytes(bytes, 2, length))
          .isEqualTo(Hashing.farmHashFingerprint64().hashBytes(bytes, 2, length).asLong());
    }
  }

  private static void verifyRead(CrdtRecord record) {
    var entries = new ArrayList<>(record.openReader().listAll());
    var visible = Entries.removeOrphanFloors(entries);
    assertThat(record.openReader().listCounterEntries())
        .containsExactlyElementsOf(
            entries.stream().filter(entry -> entry.getKind() == EntryKey.COUNTER).toList());
    assertThat(record.getStateDigest())
        .isEqualTo(Summary.of(entries).idDigest() + ContentDigest.sumHashes(visible));
    List<FieldPath> paths =
        new Field(visible, 0).listChildren().stream().map(Field::getPath).toList();
    if (paths.isEmpty()) {
      return;
    }
    assertThat(record.render(null, Replica.SITE_NAMES))
        .isEqualTo(record.render(new Projection(paths), Replica.SITE_NAMES));
    var observed = ObservedValues.ofRead(record, null);
    if (observed != null && observed.hasAllElements() && record.getSuppressedEntries().isEmpty()) {
      assertThat(listFingerprints(observed))
          .isEqualTo(
              listFingerprints(ObservedValues.ofEntries(record, visible, Mutation.Rules.CURRENT)));
    }
  }

  private static List<Long> listFingerprints(ObservedValues values) {
    var writer = new ByteWriter();
    values.encode(writer);
    var reader = new ByteReader(writer.toByteArray());
    reader.readBoolean();
    var fingerprints = new ArrayList<Long>();
    for (int count = reader.readVarInt() / Long.BYTES; count > 0; count--) {
      fingerprints.add(reader.readLong());
    }
    fingerprints.sort(null);
    return fingerprints;
  }
}
