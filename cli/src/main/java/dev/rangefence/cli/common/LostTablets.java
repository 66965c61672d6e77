package dev.rangefence.cli.common;

import static java.util.stream.Collectors.toMap;

import dev.rangefence.cluster.Waiting;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;

/** Tells lost tablets from those that are only between two leaders, or between two groups. */
public final class LostTablets {
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** Over 10 s, which is several elections. Time in which no controller answers does not count. */
  private static final int LOOKS_TO_BE_LOST = 41;

  private static final int MAX_LOOKS = 6 * LOOKS_TO_BE_LOST;

  private LostTablets() {}

  /** Returns an overview that is ready, or in which whatever is out has long been out. */
  public static StorageOverview confirm(StorageAdmin storage) {
    return confirm(() -> storage.overview().join(), () -> Waiting.sleep(PAUSE));
  }

  static StorageOverview confirm(Supplier<StorageOverview> look, Runnable pause) {
    Map<TabletRoute, Integer> looksOut = Map.of();
    for (int i = 0; i < MAX_LOOKS; i++) {
      StorageOverview overview = look.get();
      Map<TabletRoute, Integer> before = looksOut;
      looksOut =
          overview.tablets().stream()
              .filter(overview::isOut)
              .collect(toMap(TabletInfo::route, it -> before.getOrDefault(it.route(), 0) + 1));
      if (overview.ready() || looksOut.values().stream().allMatch(n -> n >= LOOKS_TO_BE_LOST)) {
        return overview;
      }
      pause.run();
    }
    throw new CommandFailure(
        Exit.REFUSED, "cannot tell which storage groups are lost, since their leaders come and go");
  }
}
