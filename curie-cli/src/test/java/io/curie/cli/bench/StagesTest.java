package io.curie.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StagesTest {
  @ParameterizedTest
  @CsvSource({
    "[shard0];ShardLoop.runIo;GroupHost.flush;ShardLog.flush;Arrays.fill, log",
    "[curie-reader];IndexPage.step, readers",
    "[shard0];.unknown_Java, other"
  })
  void threadPrecedesTheInnermostKnownFrame(String stack, String expectedStage) {
    assertThat(Stages.sumByStage(Map.of(stack, 7L))).isEqualTo(Map.of(expectedStage, 7L));
  }
}
