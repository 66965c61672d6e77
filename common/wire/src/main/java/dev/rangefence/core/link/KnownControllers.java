package dev.rangefence.core.link;

import dev.rangefence.core.Address;
import java.util.List;
import java.util.stream.Stream;

/**
 * One process's list of the controllers, which all of its callers feed and use. For any thread.
 *
 * <p>A controller that does not lead may have been replaced long ago, so its word only adds. A
 * leader's word replaces what was added. That leader may just have been deposed, so the controllers
 * of the newest {@link Affiliation.SignOfLife} stay until there is a newer one.
 */
public final class KnownControllers {
  private static final int MAX_NAMED = 4 * Affiliation.SignOfLife.MAX_CONTROLLERS;

  private List<Address> alive = List.of();
  private List<Address> named = List.of();

  /** Where to look for the controllers, the likeliest first, and {@code seeds} in any case. */
  public synchronized List<Address> and(List<Address> seeds) {
    return Stream.of(alive, named, seeds).flatMap(List::stream).distinct().toList();
  }

  /** Takes the word of a controller that leads. */
  public synchronized void replace(List<Address> controllers) {
    if (!controllers.isEmpty()) {
      named = List.copyOf(controllers);
    }
  }

  /** Takes the word of any controller. */
  public synchronized void add(List<Address> controllers) {
    if (!named.containsAll(controllers)) {
      List<Address> all = Stream.concat(named.stream(), controllers.stream()).distinct().toList();
      named = List.copyOf(all.subList(Math.max(0, all.size() - MAX_NAMED), all.size()));
    }
  }

  synchronized void onSignOfLife(List<Address> controllers) {
    if (!controllers.isEmpty()) {
      alive = List.copyOf(controllers);
    }
  }
}
