package io.curie.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import io.curie.server.net.ConnectionQuota;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ConnectionQuotaTest {
  private static final int CHECK_PERIOD_SECONDS = 1000;

  private ConnectionQuota quota = new ConnectionQuota(2, 1);

  @Test
  void limitsConnectionsToShareOfDescriptors() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    quota = new ConnectionQuota(100, 3.5 / system.getMaxFileDescriptorCount());
    for (int index = 0; index < 5; index++) {
      assertThat(connect(true).isOpen()).isEqualTo(index < 3);
    }
  }

  @Test
  void evictsUnauthenticatedConnectionsButNoActiveOne() {
    EmbeddedChannel active = connect(true);
    EmbeddedChannel unauthenticated = connect(false);

    assertThat(connect(true).isOpen()).isTrue();
    assertThat(unauthenticated.isOpen()).isFalse();
    assertThat(connect(true).isOpen()).isFalse();
    assertThat(active.isOpen()).isTrue();

    active.close();
    assertThat(connect(true).isOpen()).isTrue();
  }

  @Test
  void evictsIdleConnectionsUnlessTheySendAgain() {
    EmbeddedChannel resumed = connect(true);
    EmbeddedChannel idle = connect(true);
    for (EmbeddedChannel channel : new EmbeddedChannel[] {resumed, idle, resumed, idle}) {
      channel.advanceTimeBy(CHECK_PERIOD_SECONDS, SECONDS);
      channel.runScheduledPendingTasks();
    }
    resumed.writeInbound("request");

    assertThat(connect(true).isOpen()).isTrue();
    assertThat(idle.isOpen()).isFalse();
    assertThat(resumed.isOpen()).isTrue();
  }

  private EmbeddedChannel connect(boolean isAuthenticated) {
    var channel = new EmbeddedChannel();
    if (quota.admit(channel)) {
      var activity = new ClientActivity(channel, quota, Duration.ofSeconds(CHECK_PERIOD_SECONDS));
      channel.pipeline().addLast(activity);
      if (isAuthenticated) {
        activity.onAuthenticated();
      }
    }
    return channel;
  }
}
