package dev.rangefence.core.link;

import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Timeouts;
import dev.rangefence.core.link.CallFailure.Kind;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The open calls on one link. A call is first waiting, until the link is open and has room, and
 * then sent. That is how a failure can say for certain that a request never left.
 */
final class CallLink<M> implements Receiver.Shedding<M> {
  private static final int MAX_WAITING = 16_384;

  /** A link that leaves calls unanswered for this long is replaced, as it may be half dead. */
  private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private record Waiting<M>(M request, Sent<M> call) {}

  private record Sent<M>(CompletableFuture<M> reply, Timer timeout) {}

  private final Address address;
  private final Supplier<Link<M>> dial;
  private final Consumer<CallLink<M>> onEnd;
  private final Map<Long, Waiting<M>> waiting = new LinkedHashMap<>();
  private final Map<Long, Sent<M>> sent = new LinkedHashMap<>();
  private final Timeouts timeouts;
  private Link<M> link;
  private boolean closed;
  private long lastCall;
  private boolean open;
  private boolean silent;
  private long silentSinceNanos;

  CallLink(
      Network network, Protocol<M> protocol, Loop loop, Address to, Consumer<CallLink<M>> onEnd) {
    this.address = to;
    this.onEnd = onEnd;
    this.timeouts = new Timeouts(loop);
    this.dial = () -> network.connect(to, protocol, loop, this);
    this.link = dial.get();
  }

  void start(M request, Duration timeout, CompletableFuture<M> reply) {
    if (waiting.size() >= MAX_WAITING) {
      link.loop().execute(() -> fail(reply, Kind.NOT_SENT, "too many calls are waiting"));
      return;
    }
    long id = ++lastCall;
    Sent<M> call = new Sent<>(reply, timeouts.schedule(timeout.toNanos(), () -> expire(id)));
    if (open && waiting.isEmpty() && link.writable()) {
      send(id, request, call);
    } else {
      waiting.put(id, new Waiting<>(request, call));
      onWritable();
    }
  }

  void close() {
    closed = true;
    open = false;
    onEnd.accept(this);
    link.close();
  }

  @Override
  public void onOpen() {
    open = true;
    onWritable();
  }

  @Override
  public void onWritable() {
    while (open && !waiting.isEmpty() && link.writable()) {
      Map.Entry<Long, Waiting<M>> oldest = waiting.entrySet().iterator().next();
      long id = oldest.getKey();
      Waiting<M> next = oldest.getValue();
      waiting.remove(id);
      send(id, next.request(), next.call());
    }
  }

  private void send(long id, M request, Sent<M> call) {
    try {
      link.send(id, request);
    } catch (IllegalArgumentException tooLarge) {
      call.timeout().cancel();
      link.loop().execute(() -> fail(call.reply(), Kind.REJECTED, tooLarge.toString()));
      return;
    }
    sent.put(id, call);
    if (!silent) {
      silent = true;
      silentSinceNanos = link.loop().clock().nanos();
    }
  }

  @Override
  public void onMessage(long id, M reply) {
    silent = false;
    Sent<M> call = sent.remove(id);
    if (call != null) {
      call.timeout().cancel();
      call.reply().complete(reply);
    }
  }

  @Override
  public void onDropped(long id) {
    silent = false;
    Sent<M> call = sent.remove(id);
    if (call != null) {
      call.timeout().cancel();
      fail(call.reply(), Kind.UNANSWERED, "no memory was left for the reply");
    }
  }

  private void expire(long id) {
    if (silent && link.loop().clock().nanos() - silentSinceNanos >= MAX_SILENCE_NANOS) {
      close();
    }
    Waiting<M> unsent = waiting.remove(id);
    if (unsent != null) {
      fail(unsent.call().reply(), Kind.NOT_SENT, "timed out before the request could be sent");
    }
    Sent<M> call = sent.remove(id);
    if (call != null) {
      fail(call.reply(), Kind.UNANSWERED, "no reply in time");
    }
  }

  @Override
  public void onClosed(Closure why) {
    if (why.equals(Closure.DIAL_AGAIN) && !closed) {
      link = dial.get();
      return;
    }
    open = false;
    onEnd.accept(this);
    for (Sent<M> call : List.copyOf(sent.values())) {
      call.timeout().cancel();
      fail(call.reply(), Kind.UNANSWERED, why.reason());
    }
    for (Waiting<M> unsent : List.copyOf(waiting.values())) {
      unsent.call().timeout().cancel();
      fail(unsent.call().reply(), why.rejected() ? Kind.REJECTED : Kind.NOT_SENT, why.reason());
    }
  }

  private void fail(CompletableFuture<M> reply, Kind kind, String reason) {
    reply.completeExceptionally(new CallFailure(kind, address + ": " + reason));
  }
}
