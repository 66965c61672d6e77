package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.JRaftUtils;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class TimerFactoryTest {
  @Test
  void aHeartbeatWhoseDelayHoldsAStepOfTheWallClockIsStillDueSoon() {
    ScheduledFuture<?> heartbeat =
        JRaftUtils.raftTimerFactory()
            .getRaftScheduler(false, 1, "test")
            .schedule(() -> {}, TimeUnit.HOURS.toMillis(1) + 100, TimeUnit.MILLISECONDS);

    assertThat(heartbeat.getDelay(TimeUnit.MILLISECONDS)).isLessThanOrEqualTo(1000);
  }
}
