package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Condition;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class EditDistanceTest {
  private static final int[] ALPHABET = "aüи𠮷".codePoints().toArray();

  @Test
  void similarAgreesWithTheDistanceMatrixInAnyScript() {
    var random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      int[] left =
          random
              .ints(random.nextInt(8), 0, ALPHABET.length)
              .map(index -> ALPHABET[index])
              .toArray();
      int[] right =
          random
              .ints(random.nextInt(8), 0, ALPHABET.length)
              .map(index -> ALPHABET[index])
              .toArray();
      var similar = new Condition.Similar(new String(left, 0, left.length), 1 + step % 3);
      Value name = Value.of(new String(right, 0, right.length));

      assertThat(
              FieldMatcher.of(IndexedField.of(FieldPath.of("name")), similar)
                  .matchesValue(TermCodec.encode(name)))
          .as("%s %s", similar, name)
          .isEqualTo(computeDistance(left, right) <= similar.maxEditCount());
    }
  }

  @Test
  void oneEditOfANameWithinOneEditIsWithinTwo() {
    int[] typed = "Thosmon".codePoints().toArray();
    assertThat(new EditDistance(typed, "Thomson".codePoints().toArray()).isAtMost(1)).isTrue();
    assertThat(new EditDistance(typed, "Thompson".codePoints().toArray()).isAtMost(2)).isTrue();
  }

  private static int computeDistance(int[] left, int[] right) {
    int[][] costs = new int[left.length + 1][right.length + 1];
    for (int row = 0; row <= left.length; row++) {
      for (int column = 0; column <= right.length; column++) {
        int cost = row + column;
        if (row > 0 && column > 0) {
          cost =
              Math.min(
                  1 + Math.min(costs[row - 1][column], costs[row][column - 1]),
                  costs[row - 1][column - 1] + (left[row - 1] == right[column - 1] ? 0 : 1));
        }
        // Lowrance and Wagner's rule: a swap, with deletions or insertions between its characters.
        for (int swapRow = 1; swapRow < row; swapRow++) {
          for (int swapColumn = 1; swapColumn < column; swapColumn++) {
            if (left[swapRow - 1] == right[column - 1] && left[row - 1] == right[swapColumn - 1]) {
              int editCount = (row - swapRow) + (column - swapColumn) - 1;
              cost = Math.min(cost, costs[swapRow - 1][swapColumn - 1] + editCount);
            }
          }
        }
        costs[row][column] = cost;
      }
    }
    return costs[left.length][right.length];
  }
}
