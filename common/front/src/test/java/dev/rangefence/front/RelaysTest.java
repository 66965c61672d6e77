package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.FrontedStore.Owners;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The seat goes from a relay that cannot reach every server to one that can. */
final class RelaysTest extends Stage {
  private static final String CUT_OFF = "cache-3" + TAKES_NO_DROPS;

  /** It counts how often its relay's thread has come round. */
  private record Rival(Optional<String> own, CountDownLatch passes) implements Owners {
    @Override
    public String name() {
      return "cache-2";
    }

    @Override
    public ClusterId cluster() {
      passes.countDown();
      return CLUSTER;
    }

    @Override
    public CompletableFuture<Void> drop(List<Key> keys) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Optional<String>> trouble() {
      return CompletableFuture.completedFuture(own);
    }
  }

  private @Nullable String relayBeside(Optional<String> rivalsTrouble) throws InterruptedException {
    Rival rival = new Rival(rivalsTrouble, new CountDownLatch(7));
    keep(serverOf(url("owner"))).relayTo(rival);
    rival.passes().await();
    return admin.status().relay();
  }

  private void report(@Nullable String trouble) throws SQLException {
    relay.run("select rangefence_front.tend(?, ?)", CLUSTER.random(), trouble);
  }

  @Test
  void aServerThatReachesAllTakesOverAndTheGenerationGoesOn() throws Exception {
    long generation = standing().generation();
    report(CUT_OFF);
    assertThat(relayBeside(Optional.empty())).isEqualTo("cache-2");
    owner.run(REVOKE);
    assertThat(standing().generation()).isEqualTo(generation);
  }

  @Test
  void aServerThatWouldDoNoBetterLeavesTheSeatAlone() throws Exception {
    report(CUT_OFF);
    assertThat(relayBeside(Optional.of(CUT_OFF))).isEqualTo("cache-1");
  }

  @Test
  void aServerOfAnotherClusterLeavesTheSeatAlone() throws Exception {
    relay.run("select rangefence_front.tend(78, null)");
    relay.run("select rangefence_front.tend(78, ?)", CUT_OFF);
    assertThat(relayBeside(Optional.empty())).isEqualTo("cache-1");
  }

  @Test
  void aRelayKeepsTheSeatOnceTheCutHasHealed() throws Exception {
    report(CUT_OFF);
    report(null);
    assertThat(relayBeside(Optional.empty())).isEqualTo("cache-1");
  }

  /** A new relay would not know of them, and would open a generation for the next writer. */
  @Test
  void aRelayWhoseDropsAreStuckForAnotherReasonKeepsTheSeat() throws Exception {
    report("a range has no working owner");
    assertThat(relayBeside(Optional.empty())).isEqualTo("cache-1");
  }
}
