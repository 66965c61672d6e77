package dev.rangefence.linked;

import static java.util.stream.Collectors.groupingBy;

import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Loops;
import dev.rangefence.node.About;
import dev.rangefence.node.StartupException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Finds the cluster that a linked cache joins. As for a client, it is that of most addresses, since
 * a node of another cluster may have taken one over (I3).
 */
final class Introductions {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private record Heard(Optional<ClusterId> cluster, About.Answer answer) {}

  private Introductions() {}

  /**
   * @param networks each must be new, since it takes the id of the first cluster that it meets
   * @param chosen the cluster that wins, if any. It is asked only if several have answered
   */
  static About.Answer ofMost(
      List<Address> nodes, Supplier<Network> networks, Supplier<Optional<ClusterId>> chosen) {
    List<Heard> heard = askAll(nodes, networks);
    Collection<List<Heard>> clusters =
        heard.stream()
            .filter(each -> each.cluster.isPresent())
            .collect(groupingBy(Heard::cluster))
            .values();
    Optional<ClusterId> id = clusters.size() > 1 ? chosen.get() : Optional.empty();
    for (List<Heard> cluster : clusters) {
      if (cluster.getFirst().cluster.equals(id)) {
        return cluster.getFirst().answer;
      }
    }
    int most = clusters.stream().mapToInt(List::size).max().orElse(0);
    List<List<Heard>> leading = clusters.stream().filter(each -> each.size() == most).toList();
    if (leading.size() > 1) {
      throw new StartupException("the addresses " + nodes + " belong to different clusters");
    }
    return (leading.isEmpty() ? heard : leading.getFirst()).getFirst().answer;
  }

  private static List<Heard> askAll(List<Address> nodes, Supplier<Network> networks) {
    List<Heard> heard = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    try (Loops loops = new Loops("rangefence-join", 1)) {
      for (CompletableFuture<Heard> asked :
          nodes.stream().distinct().map(node -> ask(node, networks.get(), loops.next())).toList()) {
        try {
          heard.add(asked.join());
        } catch (CompletionException e) {
          failures.add(String.valueOf(Causes.unwrap(e).getMessage()));
        }
      }
    }
    if (heard.isEmpty()) {
      throw new StartupException("no node of the cluster answered: " + String.join("; ", failures));
    }
    return heard;
  }

  private static CompletableFuture<Heard> ask(Address node, Network network, Loop loop) {
    Caller<About> caller = new Caller<>(network, About.PROTOCOL, loop);
    return caller
        .call(node, new About.Ask(), TIMEOUT)
        .thenApply(answer ->
            new Heard(Optional.ofNullable(network.affiliation().id()), (About.Answer) answer))
        .whenComplete((_, _) -> caller.close());
  }
}
