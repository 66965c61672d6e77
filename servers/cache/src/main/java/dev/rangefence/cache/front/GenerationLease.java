package dev.rangefence.cache.front;

import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.owner.Lease;
import dev.rangefence.core.Interval;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.FrontedStore.Standing;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a server's lease from the fronted database (F7). On one loop, but for the methods that say
 * otherwise.
 *
 * <pre>
 * none --an answer names a generation--> capped --it outlasts every read lease--> serving
 * serving --an answer names another, or none comes in time--> recalling --> none
 * </pre>
 *
 * <p>All read leases of a link share one deadline. So while a generation is served, this lease caps
 * every reply. Before the cap goes, all read leases are recalled, and no reply extends one until
 * that recall has been sent (R4). Other keys thus outlive the database's outage.
 */
final class GenerationLease {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long RENEWAL_NANOS = Duration.ofMillis(400).toNanos();

  /** A lease that lapsed while it was the cap would stop the hits of other keys too. */
  private static final long LEAST_NANOS = 2 * TICK.toNanos();

  private final Shared shared;
  private final Supplier<@Nullable ClusterId> cluster;
  private final Loop loop;
  private final Timer ticks;
  private long generation = FrontedStore.NO_GENERATION;
  private long nextNanos;
  private boolean asking;
  private volatile Lease current = () -> 0;
  private volatile Standing standing = new Standing(generation, Set.of(), Map.of());
  private volatile @Nullable String failure = "it has not answered yet";

  GenerationLease(Shared shared, Supplier<@Nullable ClusterId> cluster, Loop loop) {
    this.shared = shared;
    this.cluster = cluster;
    this.loop = loop;
    this.nextNanos = loop.clock().nanos();
    this.ticks = loop.every(TICK, this::tick);
  }

  private void tick() {
    if (current.nanosLeft() < LEAST_NANOS) {
      end();
    }
    ClusterId id = cluster.get();
    if (!asking && id != null && loop.clock().nanos() - nextNanos >= 0) {
      asking = true;
      nextNanos = loop.clock().nanos() + RENEWAL_NANOS;
      Lease term = termFromNow(loop.clock());
      Futures.whenDone(
          shared.fronting().store().lease(id),
          loop,
          (answer, error) -> {
            asking = false;
            failure = error == null ? null : Decline.after(error).cause();
            if (answer != null) {
              take(answer, term);
            }
          });
    }
  }

  /** A suspended machine stops the monotonic clock, so the wall clock must agree too. */
  private static Lease termFromNow(Clock clock) {
    long endNanos = clock.nanos() + FrontedStore.USABLE_TERM.toNanos();
    long endMillis = clock.wallMillis() + FrontedStore.USABLE_TERM.toMillis();
    return () ->
        Math.min(
            endNanos - clock.nanos(),
            TimeUnit.MILLISECONDS.toNanos(endMillis - clock.wallMillis()));
  }

  private void take(Standing answer, Lease term) {
    if (answer.generation() != generation) {
      end();
    }
    standing = answer;
    current = term;
    if (answer.generation() != generation) {
      begin(answer);
    }
  }

  /** The time is checked after the cap is in: a deadline from before that must end first. */
  private void begin(Standing answer) {
    shared.fronting().cap(() -> current.nanosLeft());
    if (current.nanosLeft() > shared.leases().longestTermNanos()) {
      generation = answer.generation();
      shared.fronting().serve(generation, answer.kept());
    } else {
      shared.fronting().liftCap();
    }
  }

  private void end() {
    if (generation != FrontedStore.NO_GENERATION) {
      generation = FrontedStore.NO_GENERATION;
      shared.fronting().cap(() -> 0);
      recallAll();
      shared.fronting().liftCap();
    }
  }

  /** Leases are known by their keys' hashes alone, so those of other keys go too. */
  private void recallAll() {
    shared.leases().tenureEnded(Interval.ALL);
  }

  /** For each table, why this server does not serve it from memory, if it does not. Any thread. */
  Map<String, Optional<String>> tables() {
    Standing last = standing;
    Map<String, Optional<String>> tables = new TreeMap<>();
    last.kept().forEach(name -> tables.put(name, silence()));
    last.problems().forEach((name, why) -> tables.put(name, silence().or(() -> Optional.of(why))));
    return tables;
  }

  /** Says so if the database has not answered within a term. Any thread. */
  Optional<String> silence() {
    return current.isValid()
        ? Optional.empty()
        : Optional.of(
            "no lease from the fronted database: "
                + Objects.requireNonNullElse(failure, "it does not answer"));
  }

  void close() {
    ticks.cancel();
  }
}
