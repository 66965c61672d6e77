package dev.rangefence.cli.data;

import dev.rangefence.cli.common.LostTablets;
import dev.rangefence.cli.common.Target;
import dev.rangefence.client.Page.Item;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.backup.ClusterView;
import dev.rangefence.store.directory.StorageOverview;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Like {@link Scan}, but it passes over groups that were lost before it or are lost meanwhile. */
final class SurvivorScan implements AutoCloseable {
  private final Target target;
  private final Set<Integer> lostGroups = new HashSet<>();
  private final IntervalMap<Boolean> missing = new IntervalMap<>();
  private Cursor rest = Cursor.over(Interval.ALL);
  private Supplier<@Nullable Item> source;
  private @Nullable ClusterView view;

  SurvivorScan(Target target, Duration timeout) {
    this.target = target;
    this.source = withoutNewLosses().orElseGet(() -> new Scan(target.client(timeout))::next);
  }

  /** Null after the last key. */
  @Nullable Item next() {
    while (true) {
      try {
        Item item = source.get();
        if (item != null) {
          rest = rest.past(item.key());
        }
        return item;
      } catch (CompletionException e) {
        source = withoutNewLosses().orElseThrow(() -> e);
      }
    }
  }

  /** The positions whose keys it has left out, or will. */
  List<Interval> missing() {
    return missing.spans(Interval.ALL).stream().map(IntervalMap.Span::interval).toList();
  }

  /** The rest of the keys, if a group is lost that was not before. */
  private Optional<Supplier<@Nullable Item>> withoutNewLosses() {
    StorageOverview overview = LostTablets.confirm(target.storage());
    if (!lostGroups.addAll(
        overview.leaderless().stream().map(StorageOverview.Group::id).toList())) {
      return Optional.empty();
    }
    close();
    ClusterAccess access = target.access();
    ClusterView opened = ClusterView.open(access.network(), access.loop(), overview, true).join();
    view = opened;
    for (Interval gap : opened.missing()) {
      Interval unread = gap.intersection(rest.interval());
      if (unread != null) {
        missing.put(unread, true);
      }
    }
    return Optional.of(new ViewScan(opened, rest)::next);
  }

  @Override
  public void close() {
    if (view != null) {
      view.close().join();
      view = null;
    }
  }
}
