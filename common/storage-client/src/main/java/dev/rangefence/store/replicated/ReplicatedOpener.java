package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.Witness;
import dev.rangefence.store.directory.WitnessReporter;
import java.time.Duration;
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

  private final Network network;
  private final List<Address> controllers;
  private final Witness witness = new Witness();
  private final Map<Integer, LeaderNews> news = new ConcurrentHashMap<>();
  private final SequencedMap<ReplicatedStore, Loop> open = new LinkedHashMap<>();
  private @Nullable WitnessReporter reporter;
  private @Nullable RouteWatch routes;

  ReplicatedOpener(Network network, List<Address> controllers) {
    this.network = network;
    this.controllers = controllers;
  }

  @Override
  public synchronized Store open(Loop loop) {
    ReplicatedStore store =
        new ReplicatedStore(network, loop, controllers, witness, news, this::closed);
    open.put(store, loop);
    keepReporting();
    return store;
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
    }
  }

  private synchronized void share(PlacementMessage.Routes page) {
    open.keySet().forEach(store -> store.learn(page));
  }

  private void stopReporting() {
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
