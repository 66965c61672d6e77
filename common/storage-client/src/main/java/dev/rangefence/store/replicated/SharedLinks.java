package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.time.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * One set of connections to storage, which some loops of a process use together. The loops take
 * turns to run a new connection, so each encrypts about as much as it sends. From any thread.
 */
final class SharedLinks {
  private record Target(Protocol<StorageMessage> protocol, Address address) {}

  /** A connection, which is opened again after a loss for as long as somebody holds it. */
  final class Held {
    final Caller<StorageMessage> caller;
    final Loop loop;
    private final Target target;
    private int holders;

    private Held(Target target, Loop loop) {
      this.caller = new Caller<>(network, target.protocol(), loop);
      this.loop = loop;
      this.target = target;
    }
  }

  private final Network network;
  private final Deque<Loop> loops = new ArrayDeque<>();
  private final Map<Target, Held> held = new HashMap<>();

  SharedLinks(Network network) {
    this.network = network;
  }

  /** {@code loop} must run for as long as any of the others uses storage. */
  synchronized SharedLinks join(Loop loop) {
    loops.add(loop);
    return this;
  }

  synchronized Held hold(Protocol<StorageMessage> protocol, Address address) {
    Held link =
        held.computeIfAbsent(new Target(protocol, address), target -> new Held(target, nextLoop()));
    link.holders++;
    return link;
  }

  void release(Held link) {
    if (wasLastHolder(link)) {
      link.caller.close();
    }
  }

  private synchronized boolean wasLastHolder(Held link) {
    return --link.holders == 0 && held.remove(link.target, link);
  }

  private Loop nextLoop() {
    loops.add(loops.remove());
    return loops.getLast();
  }
}
