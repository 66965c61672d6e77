package dev.rangefence.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Spreads one client's reads over several loops. A <em>lane</em> is a {@link RoutingClient} with a
 * loop, a map and connections of its own. All lanes have the same {@link CopyTable}.
 *
 * <p>An operation stays in one lane from start to end, and each connection belongs to one lane. So
 * a lease's grant and its recall still reach the table in order (R3). All writes take the first
 * lane, which keeps them in order (C10). That lane also takes the reads that the others cannot keep
 * up with, so an overload queues, and is shed, in one place.
 */
final class Lanes {
  /** Reads that begin within the same 65 µs take the same lane, and share its wake-up. */
  private static final int TURN_BITS = 16;

  private volatile List<RoutingClient> all = List.of();

  /** The first so many are given reads. */
  private volatile int inUse = 1;

  private boolean closed;

  /** Opens a lane unless the client has been closed. */
  synchronized void add(Supplier<RoutingClient> opener) {
    if (!closed) {
      List<RoutingClient> more = new ArrayList<>(all);
      more.add(opener.get());
      all = List.copyOf(more);
    }
  }

  /** Returns the lanes that the caller must close, of which there will be no more. */
  synchronized List<RoutingClient> close() {
    List<RoutingClient> open = closed ? List.of() : all;
    closed = true;
    return open;
  }

  List<RoutingClient> all() {
    return all;
  }

  int inUse() {
    return inUse;
  }

  void use(int lanes) {
    inUse = Math.min(lanes, all.size());
  }

  boolean isInUse(RoutingClient lane) {
    return all.indexOf(lane) < inUse;
  }

  /** The lane for a read that this thread begins now. A loop keeps its own. */
  RoutingClient forRead(long nowNanos) {
    int count = inUse;
    List<RoutingClient> lanes = all;
    int chosen = Math.floorMod(nowNanos >> TURN_BITS, count);
    for (int i = 0; i < count; i++) {
      chosen = lanes.get(i).loop().inLoop() ? i : chosen;
    }
    return lanes.get(lanes.get(chosen).keepsUp() ? chosen : 0);
  }
}
