package dev.rangefence.placement;

import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that the plan has on record against its own history, and the words for an operator (G18). */
record Dispute(List<Fate> groups, @Nullable Predecessor older) {
  boolean isEmpty() {
    return groups.isEmpty() && older == null;
  }

  /** Names this very dispute, so that an operator ends only what was shown. */
  List<GroupPoint> asPoints() {
    return Stream.concat(
            groups.stream().map(Fate::asPoint), Stream.ofNullable(older).map(Predecessor::asPoint))
        .toList();
  }

  /**
   * {@code witnesses} yields the nodes that are heard to know of a group, or of the predecessor.
   */
  Optional<String> describe(IntFunction<List<String>> witnesses) {
    List<String> parts = new ArrayList<>();
    if (older != null) {
      parts.add(
          "this cluster was created empty, but a storage node%s has the data of another cluster. Keep that node's folder, and see \"A cluster created by mistake\" in deployment.md. To go on without its keys, run 'rangefence disown'"
              .formatted(named(witnesses.apply(Predecessor.GROUP))));
    }
    if (!groups.isEmpty()) {
      parts.add(
          "storage has two histories, as after machines went back to a snapshot: %s. Nothing was deleted. Choose one, as \"Two histories\" in deployment.md says"
              .formatted(
                  groups.stream()
                      .map(it ->
                          "group " + it.group() + named(witnesses.apply(it.group())) + fault(it))
                      .collect(Collectors.joining("; "))));
    }
    return parts.isEmpty() ? Optional.empty() : Optional.of(String.join(". Also, ", parts));
  }

  private static String fault(Fate fate) {
    return switch (fate.kind()) {
      case NONE -> " has writes that the controllers do not know of";
      case STRANGER -> " is unknown to the controllers";
      case OUTLIVED -> " has ended, and may have lacked writes that a replica has";
      default -> " has the keys or the id of another group";
    };
  }

  private static String named(List<String> nodes) {
    return nodes.isEmpty() ? "" : " (" + String.join(", ", nodes) + ")";
  }
}
