package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Claim;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.store.Guard;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Carries a guard from the target of an unfinished move back to the old owner (M7). An offer is
 * final, so it may arrive late or twice. One loop only.
 */
final class GuardOffers {
  private static final Protocol<Message> PROTOCOL =
      Protocol.of("guard-offers", 1, Message.class, Role.CACHE);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RESEND_PAUSE = Duration.ofMillis(200);

  sealed interface Message {}

  /** The sender put {@code guard} in place of {@code replaced}, and will never serve under it. */
  @Tag(1)
  record Offer(Claim replaced, Guard guard) implements Message {}

  @Tag(2)
  record Answer(boolean taken) implements Message {}

  private final Loop loop;
  private final Caller<Message> caller;
  private final Set<Offer> open = new LinkedHashSet<>();

  GuardOffers(Network network, Server server, Loop loop, Predicate<Offer> taker) {
    this.loop = loop;
    this.caller = new Caller<>(network, PROTOCOL, loop);
    server.answer(
        PROTOCOL,
        loop,
        (peer, request) ->
            CompletableFuture.completedFuture(
                new Answer(request instanceof Offer offer && taker.test(offer))));
  }

  /** Repeats each offer to the owner that {@code map} names, until that takes it. */
  void make(List<Offer> offers, RangeMap map) {
    for (Offer offer : offers) {
      CacheServer owner = map.ownerAt(offer.replaced().interval().first());
      if (owner != null && open.add(offer)) {
        send(offer, owner);
      }
    }
  }

  private void send(Offer offer, CacheServer owner) {
    if (open.contains(offer)) {
      caller
          .call(owner.address(), offer, TIMEOUT)
          .whenComplete((reply, _) -> {
            if (reply instanceof Answer(boolean taken) && taken) {
              open.remove(offer);
            } else {
              loop.schedule(RESEND_PAUSE, () -> send(offer, owner));
            }
          });
    }
  }

  /** The controllers are back, and will place the ranges. */
  void stopRepeating() {
    open.clear();
  }

  void close() {
    stopRepeating();
    caller.close();
  }
}
