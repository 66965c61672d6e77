package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.MapHistory;
import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.store.HolderId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Settles an unfinished move between its two servers (M7). The target offers its token to the old
 * owner. That one takes it, unless its map shows that the move was recorded, and then it turns the
 * offer down for good. So at most one of them ever serves under the token, and an offer may arrive
 * late or twice. One loop only.
 */
final class GuardOffers {
  private static final Protocol<Message> PROTOCOL =
      Protocol.of("guard-offers", 1, Message.class, Role.CACHE);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RESEND_PAUSE = Duration.ofMillis(200);

  sealed interface Message {}

  /** The sender will not serve under the token of {@code grant}, unless this is turned down. */
  @Tag(1)
  record Offer(Grant grant, long target, HolderId holder, long mapEpoch) implements Message {}

  @Tag(2)
  record Answer(boolean taken) implements Message {}

  /** Turns an offer down, with the map that names its sender. */
  @Tag(3)
  record Recorded(MapUpdate update) implements Message {}

  private final Loop loop;
  private final Caller<Message> caller;
  private final LeaseKeeper keeper;
  private final Holdings holdings;
  private final Fallbacks fallbacks;
  private final MapHistory maps;
  private final Consumer<MapUpdate> onMap;
  private final MapRelay relay;
  private final Set<Offer> open = new LinkedHashSet<>();

  /** Of the peers' maps, once for each time that the controllers fall silent. */
  private @Nullable CompletableFuture<Void> poll;

  GuardOffers(
      Network network,
      Server server,
      Loop loop,
      LeaseKeeper keeper,
      Holdings holdings,
      Fallbacks fallbacks,
      MapHistory maps,
      MapRelay relay,
      Consumer<MapUpdate> onMap) {
    this.loop = loop;
    this.keeper = keeper;
    this.holdings = holdings;
    this.fallbacks = fallbacks;
    this.maps = maps;
    this.relay = relay;
    this.onMap = onMap;
    this.caller = new Caller<>(network, PROTOCOL, loop);
    server.answer(
        PROTOCOL,
        loop,
        (peer, request) ->
            request instanceof Offer offer
                ? catchUp(offer).thenApply(_ -> answer(offer))
                : CompletableFuture.completedFuture(new Answer(false)));
  }

  /** If only a third server heard that the move was recorded, its clients go to the target. */
  private CompletableFuture<Void> catchUp(Offer offer) {
    CacheServer self = keeper.self();
    if (self == null || !keeper.isTermOver() || isRecorded(offer)) {
      return CompletableFuture.completedFuture(null);
    } else if (poll == null) {
      poll = relay.poll(self, onMap);
    }
    return poll;
  }

  private Message answer(Offer offer) {
    CacheServer self = keeper.self();
    Deed deed = offer.grant().deed();
    if (self == null || self.id() != offer.grant().shownOwner()) {
      return new Answer(false);
    } else if (!isRecorded(offer)) {
      return new Answer(keeper.isTermOver() && holdings.take(deed, offer.holder()));
    }
    return fallbacks.hasTaken(deed) ? new Answer(true) : new Recorded(maps.since(offer.mapEpoch()));
  }

  /** An older map may name the target for an earlier tenure. */
  private boolean isRecorded(Offer offer) {
    RangeMap map = maps.map();
    Interval interval = offer.grant().deed().interval();
    return map.epoch() >= offer.grant().firstEpoch()
        && LongStream.of(interval.first(), interval.last())
            .mapToObj(map::ownerAt)
            .allMatch(owner -> owner != null && owner.id() == offer.target());
  }

  /** Offers the token of each unfinished move, until its old owner takes it or turns it down. */
  void make() {
    CacheServer self = keeper.self();
    RangeMap map = maps.map();
    for (Grant grant : holdings.giveUpUnfinished()) {
      for (CacheServer owner : map.servers()) {
        if (self != null && owner.id() == grant.shownOwner() && !owner.equals(self)) {
          Offer offer = new Offer(grant, self.id(), keeper.holder(), map.epoch());
          open.add(offer);
          send(offer, owner);
        }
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
            } else if (reply instanceof Recorded(MapUpdate update) && open.remove(offer)) {
              onMap.accept(update);
              holdings.takeBack(offer.grant());
            } else {
              loop.schedule(RESEND_PAUSE, () -> send(offer, owner));
            }
          });
    }
  }

  /** The controllers are back and will place the ranges, or the lease has ended. */
  void stopRepeating() {
    open.clear();
    poll = null;
  }

  void close() {
    stopRepeating();
    caller.close();
  }
}
