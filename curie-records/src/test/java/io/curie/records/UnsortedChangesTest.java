package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UnsortedChangesTest {
  /**
   * Keys end in zeros and are prefixes of each other, which the padding of a digit must survive.
   */
  private static final byte[] KEY_BYTES = {0, 0, 0, 1, -1};

  @ParameterizedTest(name = "changeCount={0} prefixLength={1} maxSuffixLength={2}")
  @CsvSource({"0, 0, 1", "40, 0, 3", "49, 7, 2", "5000, 0, 1", "5000, 3, 12", "20000, 300, 30"})
  void netEffectEqualsModel(int changeCount, int prefixLength, int maxSuffixLength) {
    var random = new Random(changeCount + prefixLength);
    NavigableMap<Posting, Posting> netChanges = new TreeMap<>();
    var changes = new ByteWriter();
    for (int count = 0; count < changeCount; count++) {
      var key = new byte[prefixLength + random.nextInt(maxSuffixLength + 1)];
      for (int index = prefixLength; index < key.length; index++) {
        key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
      }
      int tag = random.nextBoolean() ? Posting.PENDING_ADDITION : 0;
      var posting = new Posting(key, 0, tag | random.nextInt(2));
      Posting earlier = netChanges.remove(posting);
      if (earlier == null) {
        netChanges.put(posting, posting);
        posting.encode(changes);
      } else {
        new Posting(key, 0, earlier.flags() ^ Posting.REMOVAL).encode(changes);
      }
    }

    byte[] block = new UnsortedChanges(changes.array(), changes.size()).sortNetEffect();

    List<Posting> actual = new ArrayList<>();
    for (var reader = new BlockReader(block); reader.isValid(); reader.advance()) {
      actual.add(reader.toPosting());
    }
    assertThat(actual)
        .usingElementComparator(
            (left, right) -> left.flags() == right.flags() ? left.compareTo(right) : 1)
        .isEqualTo(List.copyOf(netChanges.values()));
  }
}
