package dev.rangefence.core.link;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Makes calls of one protocol, over one link per address, which it opens when first needed and
 * again after a loss. Requests to one address leave in the order of the calls. It never resends.
 */
public final class Caller<M> implements AutoCloseable {
  private final Network network;
  private final Protocol<M> protocol;
  private final Loop loop;
  private final Map<Address, CallLink<M>> links = new LinkedHashMap<>();
  private boolean closed;

  public Caller(Network network, Protocol<M> protocol, Loop loop) {
    this.network = network;
    this.protocol = protocol;
    this.loop = loop;
  }

  /**
   * Sends {@code request}, from any thread. It may be encoded later, so it must not change. The
   * future completes on the loop, never inside this call, with the reply or a {@link CallFailure}.
   */
  public CompletableFuture<M> call(Address to, M request, Duration timeout) {
    CompletableFuture<M> reply = new CompletableFuture<>();
    loop.run(() -> {
      if (closed) {
        CallFailure failure = new CallFailure(CallFailure.Kind.NOT_SENT, "closed");
        loop.execute(() -> reply.completeExceptionally(failure));
      } else {
        linkTo(to).start(request, timeout, reply);
      }
    });
    return reply;
  }

  /** Closes the link to {@code address}, if there is one, and fails its open calls. */
  public void disconnect(Address address) {
    loop.run(() -> {
      CallLink<M> link = links.remove(address);
      if (link != null) {
        link.close();
      }
    });
  }

  private CallLink<M> linkTo(Address to) {
    CallLink<M> link = links.get(to);
    if (link == null) {
      link = new CallLink<>(network, protocol, loop, to, ended -> links.remove(to, ended));
      links.put(to, link);
    }
    return link;
  }

  @Override
  public void close() {
    loop.run(() -> {
      closed = true;
      List.copyOf(links.keySet()).forEach(this::disconnect);
    });
  }
}
