package dev.rangefence.simulation;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.FrontedStore.Owners;
import dev.rangefence.store.FrontedStore.Standing;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Plays the database's part in F1 to F8, with a delay between any two steps. The SQL that it stands
 * for has its tests on real PostgreSQL.
 */
final class SimFrontedDatabase {
  private static final Duration CLOSING = Duration.ofMillis(2300);

  private final SimWorld world;
  private final RandomGenerator random;
  private final Tally tally;

  /** The table after each commit. */
  private final List<Map<Key, Bytes>> states = new ArrayList<>();

  private final List<Key> intents = new ArrayList<>();
  private final Map<SimProcess, Owners> servers = new LinkedHashMap<>();
  private final Map<String, FrontedStore.Register> registers = new LinkedHashMap<>();
  private long lastGeneration = 1L << 62;
  private long generation = FrontedStore.NO_GENERATION;
  private CompletableFuture<Void> closed = CompletableFuture.completedFuture(null);

  /** The server that gets no lease just now. */
  private String cutOff = "";

  private boolean allCutOff;
  private long lastLeaseNanos;

  /** The server that can read nothing. */
  private String severed = "";

  /** How many of the states the standby has, if there is one. */
  private int replicated = Integer.MAX_VALUE;

  SimFrontedDatabase(SimWorld world, Tally tally, Map<Key, Bytes> rows) {
    this.world = world;
    this.random = world.random();
    this.tally = tally;
    states.add(rows);
    reopenLater();
  }

  List<Map<Key, Bytes>> states() {
    return states;
  }

  /** The standby gets all commits so far, and then no more. */
  void replicate() {
    replicated = states.size();
  }

  void failOver() {
    states.add(states.get(replicated - 1));
    replicated = Integer.MAX_VALUE;
    closeGeneration();
  }

  void sever(String server) {
    cutOff = server;
    severed = server;
  }

  void cutOffAll(boolean cut) {
    allCutOff = cut;
  }

  void cutOff(String server) {
    cutOff = server;
  }

  /**
   * Starts a transaction, which ends the generation if it is not acknowledged within its patience.
   */
  void write(Map<Key, Bytes> changes, Duration patience) {
    intents.addAll(changes.keySet());
    tell(List.copyOf(changes.keySet()), patience)
        .thenRun(() -> soon(() -> commit(changes, changes.keySet())));
  }

  /** Starts one that tells its keys one at a time, and gives up on the first (F8). */
  void writeInRounds(Map<Key, Bytes> changes, boolean intendsAll) {
    List<Key> held = new ArrayList<>(intendsAll ? states.getFirst().keySet() : Set.of());
    intents.addAll(held);
    CompletableFuture<Boolean> skips = CompletableFuture.completedFuture(false);
    int round = 0;
    for (Key key : changes.keySet()) {
      Duration patience = Duration.ofSeconds(round++ == 0 ? 0 : 10);
      skips =
          skips.thenCompose(skipping -> {
            intents.add(key);
            held.add(key);
            return skipping
                ? CompletableFuture.completedFuture(true)
                : tell(List.of(key), patience)
                    .thenApplyAsync(
                        acknowledged -> !acknowledged && maySkipDrops(intendsAll), this::afterWork);
          });
    }
    skips.thenRun(() -> commit(changes, held));
  }

  private static boolean maySkipDrops(boolean intendsAll) {
    return intendsAll;
  }

  /** Returns what a restore of a dump that is taken now does to the state (F12). */
  Runnable dumpState() {
    long dumped = generation;
    return () -> {
      if (isSealedAfterARestore()) {
        generation = dumped;
      } else {
        closeGeneration();
      }
    };
  }

  private static boolean isSealedAfterARestore() {
    return false;
  }

  /** Long enough for another generation to open and fill. */
  private void afterWork(Runnable step) {
    world.after(random.nextLong(1_500_000_000), step);
  }

  /** The result is false if it took a closing. */
  private CompletableFuture<Boolean> tell(List<Key> keys, Duration patience) {
    CompletableFuture<Boolean> told = new CompletableFuture<>();
    List<Owners> relays =
        servers.entrySet().stream()
            .filter(server -> !server.getKey().crashed() && server.getValue().cluster() != null)
            .map(Map.Entry::getValue)
            .toList();
    boolean asks = generation != FrontedStore.NO_GENERATION && patience.isPositive();
    if (asks && !relays.isEmpty()) {
      Owners relay = relays.get(random.nextInt(relays.size()));
      soon(() -> relay.drop(keys).thenRun(() -> told.complete(true)));
    }
    world.after(
        asks ? patience : Duration.ZERO,
        () -> {
          if (!told.isDone()) {
            boolean lapsed = leasesHaveLapsed();
            closeGeneration().thenRun(() -> told.complete(false));
            if (lapsed) {
              told.complete(false);
            }
          }
        });
    return told;
  }

  private boolean leasesHaveLapsed() {
    return world.nowNanos() - lastLeaseNanos >= CLOSING.toNanos();
  }

  private Standing grantLease() {
    lastLeaseNanos = world.nowNanos();
    return new Standing(generation, Set.of(FrontedLoad.NAME), Map.of());
  }

  private void commit(Map<Key, Bytes> changes, Collection<Key> held) {
    Map<Key, Bytes> next = new HashMap<>(states.getLast());
    next.putAll(changes);
    states.add(next);
    tally.add("commits of fronted rows");
    soon(() -> held.forEach(intents::remove));
  }

  private CompletableFuture<Void> closeGeneration() {
    if (generation != FrontedStore.NO_GENERATION) {
      generation = FrontedStore.NO_GENERATION;
      tally.add("generations closed");
      closed = new CompletableFuture<>();
      world.after(
          CLOSING,
          () -> {
            closed.complete(null);
            reopenLater();
          });
    }
    return closed;
  }

  private void reopenLater() {
    soon(() -> {
      lastGeneration += random.nextLong(1, 1L << 50);
      generation = lastGeneration;
    });
  }

  private void soon(Runnable step) {
    world.after(random.nextLong(random.nextInt(30) == 0 ? 300_000_000 : 1_000_000), step);
  }

  private <T> CompletableFuture<T> answer(Supplier<T> statement) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    soon(() -> {
      T result = statement.get();
      soon(() -> reply.complete(result));
    });
    return reply;
  }

  FrontedStore.Register registerOf(String server) {
    return requireNonNull(registers.get(server));
  }

  FrontedStore storeOf(SimProcess process) {
    return new FrontedStore() {
      @Override
      public CompletableFuture<Standing> lease(ClusterId cluster) {
        return allCutOff || process.name().equals(cutOff)
            ? unreachable()
            : answer(SimFrontedDatabase.this::grantLease);
      }

      @Override
      public CompletableFuture<Filled> fill(Key key) {
        if (process.name().equals(severed)) {
          return unreachable();
        }
        return answer(() -> intents.contains(key) ? NO_GENERATION : generation)
            .thenCompose(probed ->
                answer(() -> new Filled(valueOf(key), probed, states.size(), replicated)));
      }

      @Override
      public CompletableFuture<List<Bytes>> readTogether(List<Key> keys) {
        if (process.name().equals(severed)) {
          return unreachable();
        }
        tally.add("fronted keys read together");
        return answer(() -> keys.stream().map(key -> valueOf(key)).toList());
      }

      @Override
      public void recordIn(Register register) {
        registers.put(process.name(), register);
      }

      @Override
      public void relayTo(Owners owners) {
        servers.put(process, owners);
      }

      @Override
      public void close() {}
    };
  }

  private static <T> CompletableFuture<T> unreachable() {
    return CompletableFuture.failedFuture(StoreUnavailable.unreachable("cut off"));
  }

  private Bytes valueOf(Key key) {
    return requireNonNull(states.getLast().get(key));
  }
}
