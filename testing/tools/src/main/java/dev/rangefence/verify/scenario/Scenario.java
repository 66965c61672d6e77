package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.verify.load.Traffic;
import java.util.List;

/**
 * A story of faults. {@link Runner} starts a cluster and its load, has the story played, waits for
 * recovery, reads storage back and checks the promises. {@link Scenarios} lists them all.
 */
public interface Scenario {
  /** What users type. */
  String name();

  /** The names of its parts that can be played alone. */
  default List<String> episodes() {
    return List.of();
  }

  /** Adjusts the usual cluster, which has three nodes of each kind, the proxy and no gateway. */
  default ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    return usual;
  }

  default Traffic traffic(Settings settings) {
    return Traffic.USUAL;
  }

  /** Whether it runs on a PostgreSQL server that it starts itself, and may break. */
  default boolean hasOwnDatabase() {
    return false;
  }

  /** Whether its cluster starts on an older release, which the user must then name. */
  default boolean startsOnOldRelease() {
    return false;
  }

  /** Whether an application in this process joins as a linked cache server and shares the load. */
  default boolean hasLinkedServer() {
    return true;
  }

  /**
   * Causes the faults, and states by {@link Run#expect} what must hold beyond the promises. It
   * leaves every node running. An exception fails the run, whose history is checked all the same.
   */
  void play(Run run) throws Exception;
}
