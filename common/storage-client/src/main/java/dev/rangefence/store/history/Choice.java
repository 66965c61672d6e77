package dev.rangefence.store.history;

import java.util.List;
import java.util.Map;

/**
 * The primary that controllers with no mark would go on with, and what speaks against it (H9).
 *
 * @param ahead the other servers that have commits which it lacks, or may. A standby may until it
 *     has replayed a fresh commit of this primary
 * @param unheard the servers whose commits could not be read, each with the reason
 * @param stalled whether its commits wait for more standbys than follow it
 */
public record Choice(
    Sighting found, String name, List<String> ahead, Map<String, String> unheard, boolean stalled) {
  public static Choice undisputed(Sighting found) {
    return new Choice(found, "the primary", List.of(), Map.of(), false);
  }
}
