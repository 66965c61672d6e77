package dev.rangefence.bench.deploy;

import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** A failure that the benchmark can cause in its own cluster, to time the load through it. */
public enum Fault {
  KILL_CACHE(Duration.ofSeconds(12)),
  PAUSE_CACHE(Duration.ofSeconds(12)),

  /** The server is frozen for a tenth of each half second: too briefly to be taken for dead. */
  SLOW_CACHE(Duration.ofSeconds(12)),

  KILL_CONTROLLERS(Duration.ofSeconds(61)),
  KILL_STORAGE(Duration.ofSeconds(12)),
  PAUSE_STORAGE(Duration.ofSeconds(12)),
  /** The node is started again at once. It replays its log, catches up, and is given a lead. */
  RESTART_STORAGE(Duration.ofSeconds(40));

  private static final Duration FREEZE = Duration.ofMillis(100);
  private static final Duration THAW = Duration.ofMillis(400);

  /** How long the step lasts in which it strikes. It outlasts a takeover, but not by much. */
  public final Duration step;

  Fault(Duration step) {
    this.step = step;
  }

  /** Whether it strikes one cache server, whose ranges are then timed apart from the others. */
  public boolean hasVictim() {
    return role() == Role.CACHE;
  }

  Role role() {
    return switch (this) {
      case KILL_CACHE, PAUSE_CACHE, SLOW_CACHE -> Role.CACHE;
      case KILL_CONTROLLERS -> Role.CONTROLLER;
      case KILL_STORAGE, PAUSE_STORAGE, RESTART_STORAGE -> Role.STORAGE;
    };
  }

  /** Returns once the fault is in place, or when {@code time} is up if it needs keeping up. */
  void strike(LocalCluster cluster, LocalNode victim, Duration time) {
    switch (this) {
      case KILL_CACHE, KILL_STORAGE -> victim.kill();
      case PAUSE_CACHE, PAUSE_STORAGE -> victim.pause();
      case RESTART_STORAGE -> {
        victim.kill();
        victim.start();
      }
      case SLOW_CACHE -> stutter(victim, time);
      case KILL_CONTROLLERS ->
          cluster.nodes(Role.CONTROLLER).parallelStream().forEach(LocalNode::kill);
    }
  }

  void repair(LocalCluster cluster, LocalNode victim) {
    List<LocalNode> struck =
        this == KILL_CONTROLLERS ? cluster.nodes(Role.CONTROLLER) : List.of(victim);
    if (this == PAUSE_CACHE || this == PAUSE_STORAGE) {
      victim.resume();
    }
    struck.forEach(LocalNode::start);
    struck.forEach(LocalNode::awaitReady);
  }

  private static void stutter(LocalNode victim, Duration time) {
    long endNanos = System.nanoTime() + time.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      victim.pause();
      Waiting.sleep(FREEZE);
      victim.resume();
      Waiting.sleep(THAW);
    }
  }

  /** As users type it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
