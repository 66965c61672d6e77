package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.directory.StorageOverview;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A tablet splits while a new owner's install is on its way to it (G3). Owners soon hear of a
 * split, so the install is held in the network until the split is done.
 */
final class StraddlingInstall {
  private static final Duration COUNTED = Duration.ofSeconds(5);

  /** A try is void if storage moves the tablet or its lead meanwhile, for no guard is looked at. */
  private static final int MAX_TRIES = 4;

  private StraddlingInstall() {}

  static void play(Run run) {
    run.admin().setSharder(false).join();
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      run.await("no range is moving", () -> run.admin().status().join().unsettledRanges() == 0);
      RangeInfo range = run.admin().locate(run.random().nextLong()).join();
      Interval tablet = carveTabletOutOf(run, range.interval());
      long before = straddlingInstalls(run);
      splitUnderAMove(run, range, tablet);
      if (Waiting.until(COUNTED, () -> straddlingInstalls(run) > before)) {
        expectFenced(run, range, tablet);
        return;
      }
    }
    run.expect("an install straddles tablets", false, "never in " + MAX_TRIES + " moves");
  }

  static long straddlingInstalls(Run run) {
    return overview(run).counters().partialInstalls();
  }

  /** Wherever the tablet that this returns is cut, the cut is inside {@code range}. */
  private static Interval carveTabletOutOf(Run run, Interval range) {
    Interval tablet = tabletAt(run, range.middle());
    while (!range.contains(tablet)) {
      Interval whole = tablet;
      run.storage().split(range.middle()).join();
      run.await("the split shows", () -> !tabletAt(run, range.middle()).equals(whole));
      tablet = tabletAt(run, range.middle());
    }
    run.await("storage has settled", () -> overview(run).settled());
    return tablet;
  }

  private static void splitUnderAMove(Run run, RangeInfo range, Interval tablet) {
    String target =
        run.cluster().nodes(Role.CACHE).stream()
            .map(LocalNode::name)
            .filter(name -> !name.equals(range.owner()))
            .findFirst()
            .orElseThrow();
    Rule hold = Rule.hold(target, Role.STORAGE.label());
    Bytes install = Bytes.wrap(Codec.of(Interval.class).encode(tablet));
    run.fault(hold + ", from an install on", () -> run.faults().addAt(install, hold));
    CompletableFuture<RangeInfo> move = run.admin().move(tablet.first(), target);
    run.await(
        "the proxy has caught the install",
        () -> run.faults().rules().contains(hold) || move.isDone());
    run.step("split the tablet under it", () -> run.storage().split(tablet.first()).join());
    run.step("heal", run.faults()::heal);
    move.join();
  }

  private static void expectFenced(Run run, RangeInfo before, Interval tablet) {
    try (DirectStore direct = new DirectStore(run.cluster(), "former-owner")) {
      InstallResult[] result = new InstallResult[1];
      run.await(
          "storage answers the former owner",
          () -> {
            result[0] =
                direct.call(store ->
                    store.install(Interval.at(tablet.last()), before.token(), HolderId.NOBODY));
            return !(result[0] instanceof InstallResult.Retry);
          });
      run.expect(
          "an install that straddles tablets fences the former owner beyond the cut",
          result[0] instanceof InstallResult.Outranked found
              && found.guard().isAbove(before.token()),
          result[0] + ", against " + before.token());
    }
  }

  private static Interval tabletAt(Run run, long position) {
    return overview(run).locate(position).orElseThrow().route().bounds();
  }

  private static StorageOverview overview(Run run) {
    return run.storage().overview().join();
  }
}
