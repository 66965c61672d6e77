package dev.rangefence.cli.data;

import static java.util.Objects.requireNonNull;

import dev.rangefence.client.Page.Item;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.backup.ClusterView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every key of a view, with its value, in order. */
final class ViewScan {
  private final ClusterView view;
  private final Deque<Key> keys = new ArrayDeque<>();
  private final Deque<Stored> values = new ArrayDeque<>();
  private @Nullable Cursor cursor = Cursor.over(Interval.ALL);

  ViewScan(ClusterView view) {
    this.view = view;
  }

  /** Null after the last key. */
  @Nullable Item next() {
    while (keys.isEmpty() && cursor != null) {
      Page page = view.keys(cursor).join();
      page.entries().forEach(entry -> keys.add(entry.key()));
      cursor = page.next();
    }
    if (keys.isEmpty()) {
      return null;
    } else if (values.isEmpty()) {
      values.addAll(view.values(List.copyOf(keys)).join());
    }
    Stored stored = values.remove();
    return new Item(keys.remove(), requireNonNull(stored.value()), stored.version());
  }
}
