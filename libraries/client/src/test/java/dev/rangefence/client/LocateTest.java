package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A front end's client, which reads nothing and only asks for owners. */
class LocateTest {
  private static final Key KEY = Key.of("{table}/schema");

  private final FakeCluster cluster = new FakeCluster();
  private final RangefenceClient client = cluster.client(builder -> builder);

  private String ownerAfterAskingFor(int millis) {
    for (int i = 0; i < millis; i++) {
      assertThat(client.locate(KEY)).isPresent();
      cluster.world.runFor(ofMillis(1));
    }
    return client.locate(KEY).orElseThrow().name();
  }

  @Test
  void followsMovesThatComeCloseTogether() {
    assertThat(client.locate(KEY)).contains(new Location("a", SimWorld.addressOf("a")));
    for (String owner : new String[] {"b", "c", "a", "b"}) {
      cluster.moveAllTo(owner);
      assertThat(ownerAfterAskingFor(150)).isEqualTo(owner);
    }
    assertThat(cluster.heard(Request.Ping.class).count()).isLessThan(10);
  }

  @Test
  void hearsOfATakeoverFromTheServerThatItWasFollowing() {
    cluster.world.wires().hold("a", "app");
    cluster.moveAllTo("b");

    assertThat(ownerAfterAskingFor(1500)).isEqualTo("b");
  }

  @Test
  void aClientThatSeldomAsksDoesNotStayWithADrainedServersMap() {
    cluster.drained.add("a");
    cluster.moveAllTo("b");
    cluster.world.runFor(ofMillis(1500));

    assertThat(client.locate(KEY)).isPresent();
    cluster.world.runFor(ofMillis(1500));

    assertThat(client.locate(KEY).orElseThrow().name()).isEqualTo("b");
  }

  @Test
  void betweenItsCallsItFollowsEachMoveAtOnce() {
    assertThat(client.locate(KEY)).isPresent();
    cluster.world.runFor(ofMillis(1500));
    cluster.drained.add("a");
    cluster.moveAllTo("b");
    cluster.world.runFor(ofMillis(100));
    cluster.moveAllTo("c");
    cluster.world.runFor(ofMillis(100));

    assertThat(client.locate(KEY).orElseThrow().name()).isEqualTo("c");
  }

  @Test
  @ExpectedToFail(
      value = "it follows a second server only from its first call on, which does not wait",
      withExceptions = AssertionError.class)
  void itsFirstCallAfterAPauseIsAsFreshAsAnyOther() {
    cluster.drained.add("a");
    cluster.moveAllTo("b");
    cluster.world.runFor(ofMillis(1500));

    assertThat(client.locate(KEY).orElseThrow().name()).isEqualTo("b");
  }
}
