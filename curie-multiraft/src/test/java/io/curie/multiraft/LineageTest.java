package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class LineageTest {
  @Test
  void generationsRiseWithAClockThousandsOfYearsAhead() {
    var lineage = new Lineage();
    var random = new Random(1);
    long previous = 0;
    for (int year : new int[] {2027, 7000, 9999, 2027}) {
      long wallMillis = Instant.parse(year + "-01-01T00:00:00Z").toEpochMilli();
      long next = lineage.chooseGeneration(previous, wallMillis, random);
      assertThat(next).as("year=%d", year).isGreaterThan(previous);
      previous = next;
    }
  }
}
