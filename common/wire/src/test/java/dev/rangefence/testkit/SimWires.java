package dev.rangefence.testkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The network between processes, and its faults. It fails as TCP does: a direction can be slow or
 * stand still, and a connection can break and lose what was under way. A process is named in full,
 * or by a prefix and a star, as in {@code storage-*} or {@code *}.
 */
public final class SimWires {
  private static final int MIN_LATENCY_NANOS = 20_000;
  private static final int MAX_LATENCY_NANOS = 200_000;

  private record Direction(String from, String to) {
    boolean covers(String sender, String receiver) {
      return matches(from, sender) && matches(to, receiver);
    }
  }

  private record Delay(Direction direction, long maxNanos) {}

  private record Trap(Direction direction, Predicate<Object> trigger) {}

  private record Cue(Predicate<Object> trigger, Runnable action) {}

  /** Where all of one process's messages take turns, coming and going. */
  private static final class Port {
    final long nanosPerMessage;
    final double nanosPerByte;
    long freeAtNanos;
    long messages;

    Port(long nanosPerMessage, double nanosPerByte) {
      this.nanosPerMessage = nanosPerMessage;
      this.nanosPerByte = nanosPerByte;
    }

    long waitNanos(int bytes, long nowNanos) {
      messages++;
      freeAtNanos =
          Math.max(freeAtNanos, nowNanos) + nanosPerMessage + (long) (nanosPerByte * bytes);
      return freeAtNanos - nowNanos;
    }
  }

  private final SimWorld world;
  private final Map<String, Port> ports = new HashMap<>();
  private final List<Cue> cues = new ArrayList<>();
  private final List<Direction> holds = new ArrayList<>();
  private final List<Delay> delays = new ArrayList<>();
  private final List<Trap> traps = new ArrayList<>();
  private final Set<SimWire> stalled = new LinkedHashSet<>();
  private UnaryOperator<Object> unwrap = UnaryOperator.identity();

  SimWires(SimWorld world) {
    this.world = world;
  }

  /** Has traps and cues see what a message of this type carries, in its place. */
  public <E> void lookInside(Class<E> envelope, Function<E, Object> content) {
    unwrap = sent -> envelope.isInstance(sent) ? content.apply(envelope.cast(sent)) : sent;
  }

  /** Keeps back all that goes this way, even past its sender's death, until it is released. */
  public void hold(String from, String to) {
    holds.add(new Direction(from, to));
  }

  /**
   * Stalls the one connection that next carries a matching message this way, from that message on,
   * until {@link #heal}. Other connections between the two go on working.
   */
  public void holdAt(String from, String to, Predicate<Object> message) {
    traps.add(new Trap(new Direction(from, to), message));
  }

  /** Runs {@code action} within a round trip after the next matching message, wherever it goes. */
  public void onNext(Predicate<Object> message, Runnable action) {
    cues.add(new Cue(message, action));
  }

  /** Undoes one {@link #hold}. */
  public void release(String from, String to) {
    holds.remove(new Direction(from, to));
    flow();
  }

  /** Holds both directions between {@code name} and everybody else. */
  public void isolate(String name) {
    hold(name, "*");
    hold("*", name);
  }

  /** Delays each message that goes this way by a random time of up to {@code max}. */
  public void delay(String from, String to, Duration max) {
    delays.add(new Delay(new Direction(from, to), max.toNanos()));
  }

  /** Lets the one process of this name handle so many messages a second, in and out together. */
  public void limit(String name, int messagesPerSecond) {
    ports.put(name, new Port(Duration.ofSeconds(1).toNanos() / messagesPerSecond, 0));
  }

  /** The same in bytes a second, in place of any {@link #limit}. */
  public void limitBandwidth(String name, long bytesPerSecond) {
    ports.put(name, new Port(0, 1e9 / bytesPerSecond));
  }

  /** How many messages the processes with a {@link #limit} have had in all. */
  public long limitedMessages() {
    return ports.values().stream().mapToLong(port -> port.messages).sum();
  }

  /** Breaks the connections between the two. What was under way, held or not, is lost. */
  public void reset(String one, String other) {
    forEachLink(one, other, SimLink::reset);
  }

  /** Ends them for {@code one} alone, as a proxy may. What it has sent still arrives. */
  public void hangUp(String one, String other) {
    forEachLink(one, other, SimLink::close);
  }

  private void forEachLink(String one, String other, Consumer<SimLink<?>> action) {
    for (SimProcess process : world.processes()) {
      for (SimLink<?> link : process.links()) {
        if (matches(one, process.name()) && matches(other, link.remoteName())) {
          action.accept(link);
        }
      }
    }
  }

  /** Ends every fault, and delivers what was held. */
  public void heal() {
    holds.clear();
    endDelays();
    releaseTraps();
  }

  /** Undoes every {@link #delay}. */
  public void endDelays() {
    delays.clear();
  }

  /** Undoes every {@link #holdAt}, sprung or not. */
  public void releaseTraps() {
    traps.clear();
    stalled.forEach(SimWire::untrap);
    flow();
  }

  private void flow() {
    List<SimWire> waiting = List.copyOf(stalled);
    stalled.clear();
    waiting.forEach(SimWire::pump);
  }

  long latencyNanos(String from, String to, int bytes) {
    long nanos = world.random().nextInt(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
    for (Delay delay : delays) {
      if (delay.direction().covers(from, to)) {
        nanos += world.random().nextLong(delay.maxNanos() + 1);
      }
    }
    return nanos + waitAtPort(from, bytes) + waitAtPort(to, bytes);
  }

  private long waitAtPort(String name, int bytes) {
    Port port = ports.get(name);
    return port == null ? 0 : port.waitNanos(bytes, world.nowNanos());
  }

  boolean held(String from, String to) {
    for (Direction hold : holds) {
      if (hold.covers(from, to)) {
        return true;
      }
    }
    return false;
  }

  /** Says whether {@code message} springs a trap, which is then gone. */
  boolean springs(String from, String to, Object sent) {
    Object message = unwrap.apply(sent);
    for (Cue cue : List.copyOf(cues)) {
      if (cue.trigger().test(message)) {
        cues.remove(cue);
        world.after(world.random().nextInt(2 * MAX_LATENCY_NANOS), cue.action());
      }
    }
    for (Trap trap : traps) {
      if (trap.direction().covers(from, to) && trap.trigger().test(message)) {
        return traps.remove(trap);
      }
    }
    return false;
  }

  void stall(SimWire wire) {
    stalled.add(wire);
  }

  private static boolean matches(String pattern, String name) {
    return pattern.endsWith("*")
        ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
        : name.equals(pattern);
  }
}
