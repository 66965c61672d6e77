package dev.rangefence.simulation;

import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.store.replicated.StorageMessage;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Makes trouble. Each seed uses its own subset of the faults, at its own pace, since a run with all
 * of them at once keeps the cluster too broken to reach its subtler states.
 */
final class Nemesis {
  private static final Logger LOG = System.getLogger(Nemesis.class.getName());
  private static final Duration MAX_FAULT = Duration.ofSeconds(12);
  private static final Duration STRANDED = Duration.ofSeconds(5);
  private static final Duration EXPIRY_POLL = Duration.ofMillis(50);
  private static final Bytes INTRUDER = Bytes.utf8("from another holder");

  private static final List<Class<?>> MOVE_STEPS =
      List.of(
          LeaseMessage.Release.class,
          LeaseMessage.Released.class,
          LeaseMessage.Assigned.class,
          LeaseMessage.Installed.class);

  private enum Fault {
    MOVE_RANGE,
    SPLIT_RANGE,
    MERGE_RANGES,
    DRAIN_CACHE,
    SPLIT_TABLET,
    MOVE_TABLET,
    DROP_GUARDS,
    KILL,
    WIPE,
    STOP_GRACEFULLY,
    PAUSE,
    ISOLATE,
    CUT_STORAGE_NODE_FROM_ITS_PEERS,
    CUT_OWNER_FROM_CONTROLLERS,
    HOLD_ONE_WAY,
    STALL_WRITE,
    STALL_READ_REPLY,
    DELAY,
    RESET,
    CLOCK,
    CUT_OWNER_FROM_ONE_STORAGE_NODE,
    REISSUE_TOKEN,
    REPEAT_VERSION,
    KILL_ALL_CONTROLLERS,
    CUT_OWNER_UNTIL_EXPIRY,
    SILENCE_CONTROLLERS_IN_MID_MOVE
  }

  private final SimCluster cluster;
  private final SimWorld world;
  private final RandomGenerator random;
  private final Workload workload;
  private final Tally tally;
  private final AdminClient admin;
  private final StorageAdmin storageAdmin;
  private final List<String> everybody;
  private final List<Fault> faults = new ArrayList<>(List.of(Fault.MOVE_RANGE));
  private final long maxGapNanos;

  /** A machine that is suspended while its wall clock is set back has no clock left to trust. */
  private final boolean suspends;

  /** How to end each lasting fault, by what it holds. A node has one such fault at a time. */
  private final Map<String, Runnable> undo = new LinkedHashMap<>();

  private boolean stopped;

  Nemesis(SimCluster cluster, Workload workload, Tally tally, boolean aboutMoves) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.random = world.random();
    this.workload = workload;
    this.tally = tally;
    SimProcess operator = world.process("operator", Role.CLIENT);
    admin =
        new AdminClient(operator, operator.loop(), cluster.controllerAddresses())
            .withTimeout(Duration.ofSeconds(2));
    storageAdmin = new StorageAdmin(operator, operator.loop(), cluster.controllerAddresses());
    everybody =
        Stream.of(cluster.controllers, cluster.storage, cluster.caches, workload.clientNames)
            .flatMap(List::stream)
            .toList();
    double share = random.nextDouble(0.15, 0.7);
    Arrays.stream(Fault.values()).filter(_ -> random.nextDouble() < share).forEach(faults::add);
    if (aboutMoves) {
      Collections.shuffle(faults, random);
      faults.subList(Math.min(faults.size(), 2), faults.size()).clear();
      faults.addAll(Collections.nCopies(3, Fault.SILENCE_CONTROLLERS_IN_MID_MOVE));
      faults.add(Fault.STALL_WRITE);
    }
    maxGapNanos =
        Duration.ofMillis((aboutMoves ? 1000L : 200L) << random.nextInt(aboutMoves ? 3 : 4))
            .toNanos();
    suspends = random.nextBoolean();
  }

  void start() {
    world.after(
        random.nextLong(maxGapNanos),
        () -> {
          if (!stopped) {
            inflict(pick(faults));
            start();
          }
        });
  }

  /** Ends every fault, and delivers everything that was held. */
  void heal() {
    stopped = true;
    LOG.log(Level.INFO, "HEAL");
    List.copyOf(undo.keySet()).forEach(this::end);
    world.wires().heal();
  }

  private void inflict(Fault fault) {
    LOG.log(Level.INFO, () -> fault + " near " + workload.focus());
    tally.add("fault " + fault);
    long position = workload.focus().position();
    switch (fault) {
      case MOVE_RANGE ->
          admin.move(position, pick(cluster.caches)).thenRun(() -> tally.add("move"));
      case SPLIT_RANGE -> admin.split(position);
      case MERGE_RANGES -> admin.merge(position);
      case DRAIN_CACHE -> drain(pick(cluster.caches));
      case SPLIT_TABLET -> storageAdmin.split(position);
      case MOVE_TABLET ->
          storageAdmin
              .overview()
              .thenAccept(now -> storageAdmin.move(position, pick(now.groups()).id()));
      case DROP_GUARDS -> storageAdmin.dropGuards(random.nextBoolean());
      case KILL -> kill(pickNode(), false);
      case KILL_ALL_CONTROLLERS -> cluster.controllers.forEach(node -> kill(node, false));
      case WIPE -> kill(pick(random.nextBoolean() ? cluster.storage : cluster.controllers), true);
      case STOP_GRACEFULLY -> stopGracefully(owner());
      case PAUSE -> pause(random.nextBoolean() ? owner() : pick(everybody));
      case ISOLATE -> isolate(random.nextBoolean() ? pickNode() : pick(everybody));
      case CUT_STORAGE_NODE_FROM_ITS_PEERS -> cutFromPeers(pick(cluster.storage));
      case CUT_OWNER_FROM_CONTROLLERS -> holdOneWay(owner(), "controller-*");
      case CUT_OWNER_UNTIL_EXPIRY -> cutUntilExpiry(owner());
      case SILENCE_CONTROLLERS_IN_MID_MOVE -> silenceInMidMove(position);
      case HOLD_ONE_WAY -> holdOneWay(pick(everybody), pick(everybody));
      case STALL_WRITE -> stall(Nemesis::isWrite);
      case STALL_READ_REPLY -> stall(Nemesis::isValue);
      case CUT_OWNER_FROM_ONE_STORAGE_NODE -> holdOneWay(owner(), pick(cluster.storage));
      case REISSUE_TOKEN -> cluster.observer.run(() -> reissueToken(workload.focus()));
      case REPEAT_VERSION -> cluster.observer.run(() -> repeatVersion(workload.focus()));
      case DELAY -> delay(pick(everybody));
      case RESET -> world.wires().reset(pick(everybody), "*");
      case CLOCK -> upsetClock(random.nextBoolean() ? owner() : pick(everybody));
    }
  }

  /** Plays a server to which restored controllers have granted the owner's token again (G10). */
  private void reissueToken(Key key) {
    Store store = cluster.observerStore;
    Interval at = Interval.at(key.position());
    store
        .install(at, Token.NONE, HolderId.NOBODY)
        .thenAccept(probed -> {
          if (probed instanceof InstallResult.Outranked(_, Token guard)) {
            store
                .install(at, guard, new HolderId(random.nextLong()))
                .thenAccept(result -> {
                  if (result instanceof InstallResult.Covered) {
                    store.write(key, Version.of(guard, Version.MAX_SEQUENCE), INTRUDER);
                  }
                });
          }
        });
  }

  /** Sends another value under the key's version, which must not pass for a resend (G10). */
  private void repeatVersion(Key key) {
    Store store = cluster.observerStore;
    store
        .read(key)
        .thenAccept(stored -> {
          if (stored.value() != null) {
            store.write(key, stored.version(), INTRUDER);
          }
        });
  }

  private void drain(String cache) {
    lasting("drain", () -> admin.drain(cache), () -> undrain(cache));
  }

  private void undrain(String cache) {
    admin
        .undrain(cache)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            undrain(cache);
          }
        });
  }

  private void kill(String node, boolean wipe) {
    lasting(
        node,
        () -> {
          cluster.kill(node);
          if (wipe) {
            cluster.raft.wipe(node);
          }
        },
        () -> cluster.start(node));
  }

  private void stopGracefully(String name) {
    SimCache cache = cluster.cache(name);
    lasting(
        name,
        () ->
            cache
                .process()
                .run(() -> cache.cache().leave().whenComplete((_, _) -> cache.process().crash())),
        () -> cluster.start(name));
  }

  private void pause(String name) {
    lasting(name, cluster.process(name)::pause, cluster.process(name)::resume);
  }

  private void isolate(String name) {
    lasting(
        name,
        () -> {
          world.wires().isolate(name);
          cluster.raft.isolate(name);
        },
        () -> {
          world.wires().release(name, "*");
          world.wires().release("*", name);
          cluster.raft.reconnect(name);
        });
  }

  /** Owners still reach it, so where it led, it answers them as a deposed leader (G8, G14). */
  private void cutFromPeers(String name) {
    lasting(name, () -> cluster.raft.isolate(name), () -> cluster.raft.reconnect(name));
  }

  private void holdOneWay(String one, String other) {
    String from = random.nextBoolean() ? one : other;
    String to = from.equals(one) ? other : one;
    lasting(
        from + " to " + to,
        () -> world.wires().hold(from, to),
        () -> world.wires().release(from, to));
  }

  /**
   * The owner hears of its lease's end while storage still keeps that lease valid (L10), and has
   * its next one at once. A cut of a random length seldom ends in that half second.
   */
  private void cutUntilExpiry(String owner) {
    String subject = owner + " to controller-*";
    if (undo.putIfAbsent(subject, () -> world.wires().release(owner, "controller-*")) == null) {
      world.wires().hold(owner, "controller-*");
      endOnceExpired(subject, owner);
    }
  }

  private void endOnceExpired(String subject, String owner) {
    admin
        .status()
        .whenComplete((status, _) -> {
          if (status == null
              || status.servers().stream().noneMatch(it -> it.name().equals(owner))) {
            world.after(0, () -> end(subject));
          } else if (!stopped) {
            world.after(EXPIRY_POLL, () -> endOnceExpired(subject, owner));
          }
        });
  }

  /**
   * Starts a move, and at one of its steps cuts the controllers off from the old owner, the target
   * or all servers (M6, M7). A move is over too soon for other faults to hit it often.
   */
  private void silenceInMidMove(long position) {
    String owner = owner();
    String target = pick(cluster.caches);
    List<String> silenced =
        pick(List.of(List.of(owner), List.of(target), List.of(owner, target), cluster.caches));
    if (random.nextInt(4) > 0) {
      world.wires().onNext(pick(MOVE_STEPS)::isInstance, () -> silence(silenced));
    } else {
      world.wires().onNext(LeaseMessage.Assigned.class::isInstance, () -> strandGrant(target));
    }
    if (random.nextInt(3) > 0) {
      admin.move(position, target);
    } else {
      drain(owner);
    }
  }

  /** Nobody installs the target's token for a while, so the old owner falls back under its own. */
  private void strandGrant(String target) {
    holdAWhile(target, "storage-*");
    hold("controller-*", "storage-*", STRANDED);
    cluster.caches.forEach(server -> hold(server, "controller-*", STRANDED));
  }

  /** Each direction comes back in its own time, so that what was held arrives in any order. */
  private void silence(List<String> servers) {
    for (String server : servers) {
      holdAWhile("controller-*", server);
      if (random.nextInt(4) > 0) {
        holdAWhile(server, "controller-*");
      }
    }
  }

  private void holdAWhile(String from, String to) {
    hold(from, to, Duration.ofMillis(random.nextInt(1800, 4000)));
  }

  private void hold(String from, String to, Duration time) {
    String subject = from + " to " + to;
    if (!stopped && undo.putIfAbsent(subject, () -> world.wires().release(from, to)) == null) {
      world.wires().hold(from, to);
      world.after(time, () -> end(subject));
    }
  }

  private void stall(Predicate<Object> message) {
    lasting("stall", () -> world.wires().holdAt("*", "*", message), world.wires()::releaseTraps);
  }

  private void delay(String name) {
    Duration most = Duration.ofMillis(1L << random.nextInt(9));
    lasting(
        "delay",
        () -> {
          world.wires().delay(name, "*", most);
          world.wires().delay("*", name, most);
        },
        world.wires()::endDelays);
  }

  private void upsetClock(String name) {
    SimProcess process = cluster.process(name);
    if (suspends) {
      lasting(name, process::suspend, process::resume);
    } else {
      process.clock().stepWall(Duration.ofMillis(random.nextInt(-60_000, 60_000)));
    }
  }

  /** Starts a fault, unless {@code subject} has one, and ends it after a short or a long time. */
  private void lasting(String subject, Runnable begin, Runnable end) {
    if (undo.putIfAbsent(subject, end) == null) {
      long nanos = random.nextLong(MAX_FAULT.toNanos()) >> (3 * random.nextInt(3));
      LOG.log(Level.INFO, () -> "  on " + subject + " for " + nanos / 1_000_000 + " ms");
      begin.run();
      world.after(nanos, () -> end(subject));
    }
  }

  private void end(String subject) {
    Runnable end = undo.remove(subject);
    if (end != null) {
      LOG.log(Level.INFO, () -> "END of the fault on " + subject);
      end.run();
    }
  }

  private String owner() {
    return cluster.caches.stream()
        .filter(name -> cluster.cache(name).owns(workload.focus()))
        .findFirst()
        .orElseGet(() -> pick(cluster.caches));
  }

  private String pickNode() {
    return pick(pick(List.of(cluster.controllers, cluster.storage, List.of(owner()))));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static boolean isWrite(Object message) {
    return message instanceof Request.Write
        || (message instanceof StorageMessage.ToGroup sent
            && sent.request() instanceof StorageMessage.Apply);
  }

  private static boolean isValue(Object message) {
    return message instanceof StorageMessage.FromLeader(_, StorageMessage.Reply reply)
        && (reply instanceof StorageMessage.Found || reply instanceof StorageMessage.FoundEach);
  }
}
