package dev.rangefence.testkit;

import java.util.ArrayDeque;
import java.util.Queue;

/** One direction of one connection: whatever enters comes out later, in order. */
final class SimWire {
  private record Packet(long dueNanos, boolean trapped, Runnable arrival) {}

  private final SimWorld world;
  private final String from;
  private final String to;
  private final Queue<Packet> underWay = new ArrayDeque<>();
  private boolean pumping;
  private boolean trapped;
  private boolean broken;

  SimWire(SimWorld world, String from, String to) {
    this.world = world;
    this.from = from;
    this.to = to;
  }

  void carry(Object message, int bytes, Runnable arrival) {
    trapped = trapped || world.wires().springs(from, to, message);
    carry(bytes, arrival);
    if (trapped) {
      world.wires().stall(this);
    }
  }

  void carry(Runnable arrival) {
    carry(0, arrival);
  }

  private void carry(int bytes, Runnable arrival) {
    if (!broken) {
      long dueNanos = world.nowNanos() + world.wires().latencyNanos(from, to, bytes);
      underWay.add(new Packet(dueNanos, trapped, arrival));
      pump();
    }
  }

  void pump() {
    Packet next = underWay.peek();
    if (trapped) {
      world.wires().stall(this);
    }
    if (next != null && !pumping) {
      pumping = true;
      world.after(next.dueNanos() - world.nowNanos(), this::deliver);
    }
  }

  private void deliver() {
    pumping = false;
    Packet next = underWay.peek();
    if (next == null) {
      return;
    }
    if ((trapped && next.trapped()) || world.wires().held(from, to)) {
      world.wires().stall(this);
    } else {
      underWay.remove().arrival().run();
      pump();
    }
  }

  void untrap() {
    trapped = false;
  }

  void breakOff() {
    broken = true;
    underWay.clear();
  }
}
