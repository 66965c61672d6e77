package dev.rangefence.controller;

import dev.rangefence.cache.owner.DataPath;
import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.Store;
import dev.rangefence.testkit.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A cache server with no cache: the real agent, and a data path that notes what it is told. */
final class Owner implements DataPath {
  final SimProcess process;
  final OwnerAgent agent;
  final List<String> events = new ArrayList<>();
  boolean finishesPrefetches = true;
  boolean finishesRecalls = true;
  boolean fronts;
  long shed;
  Duration lag = Duration.ZERO;
  boolean asked = true;
  CompletableFuture<Void> recallsEnd = CompletableFuture.completedFuture(null);
  CompletableFuture<Void> writesSettle = CompletableFuture.completedFuture(null);

  Owner(
      SimProcess process, List<Address> controllers, Store store, CompletableFuture<Void> warmUp) {
    this.process = process;
    this.agent =
        new OwnerAgent(
            process.name(),
            process.address(),
            "",
            controllers,
            process,
            process,
            process.loop(),
            store);
    agent.warmUpWith(() -> warmUp);
    agent.start(this);
  }

  String name() {
    return process.name();
  }

  /** Whether it would answer a hit at {@code position}, were it asked this instant. */
  boolean serves(long position) {
    Tenure tenure = agent.tenureAt(position);
    return !process.crashed()
        && tenure != null
        && tenure.isUnbroken(position)
        && tenure.isLeasedAt(position);
  }

  boolean writes(long position) {
    return serves(position)
        && agent.map().epoch() >= agent.tenureAt(position).firstEpoch()
        && agent.nextVersion(agent.tenureAt(position), position) != null;
  }

  @Override
  public void reserveFronted(Runnable done) {
    fronts = true;
    done.run();
  }

  @Override
  public boolean hasBeenAsked() {
    return asked;
  }

  @Override
  public long shedCount() {
    return shed;
  }

  @Override
  public long takeLagNanos() {
    return lag.toNanos();
  }

  @Override
  public void prefetch(Interval interval, CacheServer from, Runnable done) {
    events.add("prefetch from " + from.name());
    if (finishesPrefetches) {
      done.run();
    }
  }

  @Override
  public void recall(Interval interval, Runnable done) {
    events.add("recall");
    if (finishesRecalls) {
      recallsEnd.thenRun(done);
    }
  }

  @Override
  public void drain(Interval interval, Runnable done) {
    events.add("drain");
    done.run();
  }

  @Override
  public void returning(Deed deed, Runnable done) {
    writesSettle.thenRun(done);
  }

  @Override
  public void ended(Interval interval) {
    events.add("ended");
  }

  @Override
  public void writable(Interval interval) {
    events.add("writable");
  }

  @Override
  public void leaseChanged(boolean valid) {
    events.add(valid ? "lease valid" : "lease lapsed");
  }

  @Override
  public void mapChanged() {}
}
