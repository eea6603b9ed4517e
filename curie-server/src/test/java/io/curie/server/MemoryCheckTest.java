package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class MemoryCheckTest {
  @Test
  void warnsOnlyIfHeapCacheAndOverheadExceedTheLimit() {
    assertThat(MemoryCheck.findWarning(8192, 1024, 10_240)).isEmpty();
    assertThat(MemoryCheck.findWarning(8192, 1025, 10_240).orElseThrow())
        .contains("cache_mebibytes=1025", "10240 MiB");
  }

  @Test
  void readsTheLimitOfThisProcess() {
    assertThat(MemoryCheck.findWarning(Integer.MAX_VALUE)).isPresent();
  }
}
