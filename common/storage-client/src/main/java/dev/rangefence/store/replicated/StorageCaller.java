package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One loop's calls of one protocol, on the terms of {@link Caller}, over {@link SharedLinks}. */
final class StorageCaller {
  private final SharedLinks links;
  private final Protocol<StorageMessage> protocol;
  private final Loop loop;
  private final Map<Address, SharedLinks.Held> held = new LinkedHashMap<>();
  private boolean closed;

  StorageCaller(SharedLinks links, Protocol<StorageMessage> protocol, Loop loop) {
    this.links = links;
    this.protocol = protocol;
    this.loop = loop;
  }

  /** Call it on the loop. The future completes there, whichever loop runs the connection. */
  CompletableFuture<StorageMessage> call(Address to, StorageMessage request, Duration timeout) {
    if (closed) {
      return onLoop(
          CompletableFuture.failedFuture(new CallFailure(CallFailure.Kind.NOT_SENT, "closed")));
    }
    SharedLinks.Held link = held.computeIfAbsent(to, _ -> links.hold(protocol, to));
    CompletableFuture<StorageMessage> reply = link.caller.call(to, request, timeout);
    return link.loop.equals(loop) ? reply : onLoop(reply);
  }

  CompletableFuture<Boolean> remind(Address member, Reminder reminder) {
    SharedLinks.Held link = held.get(member);
    return link == null
        ? CompletableFuture.completedFuture(false)
        : onLoop(reminder.isConfirmedBy(member, link.caller));
  }

  private <T> CompletableFuture<T> onLoop(CompletableFuture<T> reply) {
    return reply.whenCompleteAsync((_, _) -> {}, loop);
  }

  /** The connection is closed unless another loop still uses it. */
  void disconnect(Address address) {
    SharedLinks.Held link = held.remove(address);
    if (link != null) {
      links.release(link);
    }
  }

  /** From any thread. */
  void close() {
    loop.run(() -> {
      closed = true;
      List.copyOf(held.keySet()).forEach(this::disconnect);
    });
  }
}
