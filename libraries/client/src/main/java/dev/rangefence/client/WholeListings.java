package dev.rangefence.client;

import dev.rangefence.core.internal.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Follows listings from their first pages to their ends, side by side, in one snapshot. */
final class WholeListings {
  private final List<List<Listing>> pages = new ArrayList<>();

  /** The listings that go on, and where. */
  private List<List<Listing>> open = pages;

  private List<ListCursor> next = List.of();

  private WholeListings(int listings) {
    for (int i = 0; i < listings; i++) {
      pages.add(new ArrayList<>());
    }
  }

  static List<Listing> read(Snapshot view, List<ListCursor> cursors) {
    cursors.forEach(WholeListings::requireNoLimit);
    List<Listing> first = view.listPages(cursors);
    if (areWhole(first)) {
      return first;
    }
    WholeListings all = new WholeListings(first.size());
    all.take(first);
    while (!all.next.isEmpty()) {
      all.take(view.listPages(all.next));
    }
    return all.joined();
  }

  static CompletableFuture<List<Listing>> readAsync(Snapshot view, List<ListCursor> cursors) {
    cursors.forEach(WholeListings::requireNoLimit);
    return view.listPagesAsync(cursors)
        .thenCompose(first ->
            areWhole(first)
                ? CompletableFuture.completedFuture(first)
                : new WholeListings(first.size()).follow(view, first));
  }

  /** A caller that sets a limit expects no more keys than that, so it has mistaken the call. */
  static void requireNoLimit(ListCursor cursor) {
    if (cursor.limit() != Limits.MAX_KEYS_PER_PAGE) {
      throw new IllegalArgumentException(
          "list gives all the keys: pass a cursor that has a limit to listPage or listPages");
    }
  }

  private static boolean areWhole(List<Listing> first) {
    return first.stream().noneMatch(Listing::hasMore);
  }

  private CompletableFuture<List<Listing>> follow(Snapshot view, List<Listing> step) {
    take(step);
    return next.isEmpty()
        ? CompletableFuture.completedFuture(joined())
        : view.listPagesAsync(next).thenCompose(following -> follow(view, following));
  }

  private void take(List<Listing> step) {
    List<List<Listing>> asked = open;
    open = new ArrayList<>();
    next = new ArrayList<>();
    for (int i = 0; i < step.size(); i++) {
      Listing page = step.get(i);
      List<Listing> soFar = asked.get(i);
      soFar.add(page);
      if (soFar.stream().mapToInt(Listing::size).sum() > Listing.MAX_KEYS) {
        throw new ReadException(
            Reason.TOO_LARGE,
            "over %d keys are under %s: read them in pages"
                .formatted(Listing.MAX_KEYS, page.prefix()));
      }
      page.next()
          .ifPresent(cursor -> {
            open.add(soFar);
            next.add(cursor);
          });
    }
  }

  private List<Listing> joined() {
    return pages.stream().map(Listing::joining).toList();
  }
}
