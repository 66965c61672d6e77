package dev.rangefence.store.replicated;

import dev.rangefence.core.time.Timer;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.Witness;
import dev.rangefence.store.directory.WitnessReporter;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One process's stores. They share news of the leaders, a witness and a watch on the routes, which
 * run on the loop of the oldest open one.
 */
final class ReplicatedOpener implements Store.Opener {
  private static final Duration REPORT_PAUSE = Duration.ofMillis(250);
  private static final Duration REMINDER_PAUSE = Duration.ofSeconds(1);

  /**
   * Up to this many stores after the first have connections of their own, and further ones share
   * those. That costs a call two changes of thread, and keeps a storage node from having three
   * connections for each core of the fleet.
   */
  private static final int MAX_SETS_OF_LINKS = 8;

  private final Network network;
  private final List<Address> controllers;
  private final Witness witness = new Witness();
  private final Map<Integer, LeaderNews> news = new ConcurrentHashMap<>();
  private final SequencedMap<ReplicatedStore, Loop> open = new LinkedHashMap<>();
  private final Map<Integer, SharedLinks> links = new HashMap<>();
  private int opened;
  private Timer reminders = Timer.NONE;
  private @Nullable WitnessReporter reporter;
  private @Nullable RouteWatch routes;

  ReplicatedOpener(Network network, List<Address> controllers) {
    this.network = network;
    this.controllers = controllers;
  }

  @Override
  public synchronized Store open(Loop loop) {
    ReplicatedStore store =
        new ReplicatedStore(
            network, nextLinks().join(loop), loop, controllers, witness, news, this::closed);
    open.put(store, loop);
    keepReporting();
    return store;
  }

  /** A cache server renews its lease through its first store, which so waits for no busy loop. */
  private SharedLinks nextLinks() {
    return opened++ == 0
        ? new SharedLinks(network)
        : links.computeIfAbsent(opened % MAX_SETS_OF_LINKS, _ -> new SharedLinks(network));
  }

  @Override
  public synchronized Optional<String> witnessTrouble() {
    return reporter == null ? Optional.empty() : reporter.trouble();
  }

  @Override
  public synchronized void close() {
    open.clear();
    stopReporting();
  }

  private synchronized void closed(Store store) {
    if (!open.isEmpty() && open.firstEntry().getKey().equals(store)) {
      stopReporting();
    }
    open.remove(store);
    keepReporting();
  }

  private void keepReporting() {
    if (reporter == null && !open.isEmpty()) {
      Loop loop = open.firstEntry().getValue();
      reporter =
          WitnessReporter.start(
              witness, new PlacementCaller(network, loop, controllers), loop, REPORT_PAUSE);
      routes = new RouteWatch(loop, new PlacementCaller(network, loop, controllers), this::share);
      reminders = loop.every(REMINDER_PAUSE, this::remindGroups);
    }
  }

  private synchronized void share(PlacementMessage.Routes page) {
    open.keySet().forEach(store -> store.learn(page));
  }

  /** Only the store that wrote to a group is sure to know its members. */
  private synchronized void remindGroups() {
    if (!witness.groupsToRemind().isEmpty()) {
      open.keySet().forEach(ReplicatedStore::remindGroups);
    }
  }

  private void stopReporting() {
    reminders.cancel();
    if (reporter != null) {
      reporter.close();
      reporter = null;
    }
    if (routes != null) {
      routes.close();
      routes = null;
    }
  }
}
