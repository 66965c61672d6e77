package dev.rangefence.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Failures;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageCounters;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.StorageOverview.Group;
import dev.rangefence.store.directory.StorageOverview.Node;
import dev.rangefence.store.directory.StorageOverview.NodeState;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the command says once the controllers have taken the order to drain a storage node. */
class DrainsTest {
  private static final StorageOverview DRAINING = overview("leaving", NodeState.DRAINING);

  @Test
  void aNodeIsDrainedOnceItIsEmptyOrHasBeenForgottenForThat() {
    assertThat(exitAfter(DRAINING, overview("heir", NodeState.DRAINED))).isEqualTo(Exit.DONE);
    assertThat(exitAfter(DRAINING, overview("heir"))).isEqualTo(Exit.DONE);
  }

  @Test
  void controllersThatWereRebuiltDoNotMakeItPassForDrained() {
    StorageOverview rebuilt = overview("leaving", NodeState.UP);

    assertThat(exitAfter(StorageOverview.EMPTY, overview("leaving"), rebuilt))
        .isEqualTo(Exit.UNKNOWN);
  }

  @Test
  void silentControllersDoNotMakeItPassForRefused() {
    CompletableFuture<StorageOverview> silence =
        CompletableFuture.failedFuture(
            new StorageAdminException(StorageAdminException.Kind.UNAVAILABLE, "no leader"));

    assertThat(exitOf(silence::join)).isEqualTo(Exit.UNKNOWN);
  }

  private static int exitAfter(StorageOverview... looks) {
    var left = List.of(looks).iterator();
    return exitOf(() -> left.hasNext() ? left.next() : overview("heir", NodeState.DRAINED));
  }

  private static int exitOf(Supplier<StorageOverview> look) {
    return CompletableFuture.runAsync(
            () -> Drains.awaitEmpty(look, "leaving", Duration.ofMinutes(1)), Runnable::run)
        .handle((_, failure) -> failure == null ? Exit.DONE : Failures.report(failure))
        .join();
  }

  /** With no state, the node that is leaving is not listed. */
  private static StorageOverview overview(String holder, NodeState... state) {
    return new StorageOverview(
        Stream.of(state)
            .map(it ->
                new Node("leaving", Address.loopback(1), "", it, 1, 0, 0, StorageCounters.ZERO))
            .toList(),
        List.of(new Group(1, List.of("leader", holder), "leader", true, true, 0)),
        List.of(new TabletInfo(new TabletRoute(Interval.ALL, 1, 1), TabletPhase.SERVING, 0, 0)),
        true,
        0);
  }
}
