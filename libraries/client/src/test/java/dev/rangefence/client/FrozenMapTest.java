package dev.rangefence.client;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrozenMapTest {
  private final FakeCluster cluster = new FakeCluster(List.of("a"));
  private final RangefenceClient client = cluster.client(builder -> builder);

  @Test
  void aClientThatHeardOnlyADrainedServerForAWhileFindsTheOwnerAgain() {
    cluster.replaceAllBy("b");
    cluster.world.runFor(ofSeconds(3));
    assertThat(write()).isInstanceOf(WriteOutcome.Committed.class);
    cluster.drained.add("a");
    cluster.refusing.put("a", Refusal.WRONG_OWNER);

    cluster.process("b").crash();
    cluster.world.runFor(ofSeconds(1));
    assertThat(write()).isInstanceOf(WriteOutcome.Refused.class);
    cluster.start("b");

    assertThat(write()).isInstanceOf(WriteOutcome.Committed.class);
  }

  private WriteOutcome write() {
    return cluster.world.await(client.write(Key.of("key"), null, Condition.always()));
  }
}
