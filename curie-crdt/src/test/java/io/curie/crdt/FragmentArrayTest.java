package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.FragmentArray.Replacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FragmentArrayTest {
  @Test
  void replacementChangesOnlyTheNewVersion() {
    var random = new Random(1);
    List<byte[]> expected = createFragments(300);
    FragmentArray array = FragmentArray.copyOf(expected);
    for (int step = 0; step < 500; step++) {
      List<Replacement> replacements = new ArrayList<>();
      for (int start = random.nextInt(100); start + 2 <= array.size(); ) {
        boolean keepsSize = random.nextInt(8) > 0;
        int end = start + (keepsSize ? 1 : 1 + random.nextInt(2));
        replacements.add(
            new Replacement(start, end, createFragments(keepsSize ? 1 : random.nextInt(4))));
        start = end + random.nextInt(100);
      }
      List<byte[]> next = new ArrayList<>(expected);
      for (Replacement replacement : replacements.reversed()) {
        next.subList(replacement.start(), replacement.end()).clear();
        next.addAll(replacement.start(), replacement.fragments());
      }

      FragmentArray replaced = array.replace(replacements);

      // List.equals compares the arrays by identity.
      assertThat(next.equals(replaced)).as("new version in step=%d", step).isTrue();
      assertThat(expected.equals(array)).as("old version in step=%d", step).isTrue();
      expected = next;
      array = replaced;
    }
  }

  private static List<byte[]> createFragments(int count) {
    return Stream.generate(() -> new byte[1]).limit(count).toList();
  }
}
