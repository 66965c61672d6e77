package dev.rangefence.cache.warmup;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Gives a rehearsal's two servers their ranges, and moves one after another. On one loop. */
final class ScriptedController {
  static final Address ADDRESS = new Address("controller", 1);

  private static final Duration TERM = Duration.ofSeconds(10);
  private static final Duration PAUSE_BETWEEN_MOVES = Duration.ofMillis(2);

  /** The keys are spread over all positions, and these are a few narrow ranges among them. */
  private static final List<Interval> MOVING = Interval.ALL.divide(256).subList(0, 16);

  private static final Interval STAYING = new Interval(MOVING.getLast().last() + 1, Long.MAX_VALUE);

  private final List<Session> sessions = new ArrayList<>();
  private final List<Deed> deeds = new ArrayList<>();
  private Token lastToken = new Token(1);
  private int moves;
  private volatile RangeMap map = RangeMap.EMPTY;

  /** For any thread. */
  RangeMap map() {
    return map;
  }

  Receiver<LeaseMessage> accept(Link<LeaseMessage> link) {
    return new Session(link);
  }

  private void begin() {
    Session first = sessions.getFirst();
    MOVING.forEach(interval -> deeds.add(new Deed(interval, lastToken)));
    first.grant(new Deed(STAYING, lastToken), true);
    deeds.forEach(deed -> first.grant(deed, true));
    show(Interval.ALL, first, sessions.stream().map(session -> session.server).toList());
    startMove();
  }

  private void startMove() {
    target().link.send(new LeaseMessage.Prefetch(moving().interval(), source().server, TERM));
  }

  private void onStep(LeaseMessage message) {
    switch (message) {
      case LeaseMessage.Prefetched _ -> source().link.send(new LeaseMessage.Release(moving()));
      case LeaseMessage.Released _ -> {
        source().assign(List.of(moving().interval()), List.of());
        lastToken = lastToken.next();
        deeds.set(moves % MOVING.size(), new Deed(moving().interval(), lastToken));
        target().grant(moving(), false);
      }
      case LeaseMessage.Installed _ -> {
        target().grant(moving(), true);
        show(moving().interval(), target(), List.of());
        moves++;
        target().link.loop().schedule(PAUSE_BETWEEN_MOVES, this::startMove);
      }
      default -> {}
    }
  }

  private Deed moving() {
    return deeds.get(moves % MOVING.size());
  }

  private Session source() {
    return sessions.get(moves / MOVING.size() % 2);
  }

  private Session target() {
    return sessions.get((moves / MOVING.size() + 1) % 2);
  }

  private void show(Interval interval, Session owner, List<CacheServer> joined) {
    List<MapUpdate.Span> spans = List.of(new MapUpdate.Span(interval, owner.server.id()));
    MapUpdate update = new MapUpdate(map.epoch(), map.epoch() + 1, joined, spans, List.of());
    map = map.apply(update);
    sessions.forEach(session -> session.link.send(new LeaseMessage.MapChanged(update)));
  }

  private final class Session implements Receiver<LeaseMessage> {
    final Link<LeaseMessage> link;
    CacheServer server = new CacheServer(CacheServer.NOBODY, "", ADDRESS);
    private long changes;

    Session(Link<LeaseMessage> link) {
      this.link = link;
    }

    @Override
    public void onMessage(long call, LeaseMessage message) {
      List<Address> controllers = List.of(ADDRESS);
      switch (message) {
        case LeaseMessage.Hello hello when sessions.size() < 2 -> {
          sessions.add(this);
          server = new CacheServer(sessions.size(), hello.self().name(), hello.self().address());
          link.send(
              call, new LeaseMessage.Welcome(server.id(), TERM, 0, List.of(), controllers, true));
          if (sessions.size() == 2) {
            begin();
          }
        }
        case LeaseMessage.Renew _ ->
            link.send(
                call,
                new LeaseMessage.Renewed(TERM, controllers, true, LeaseMessage.LogEntry.NONE));
        default -> onStep(message);
      }
    }

    void grant(Deed deed, boolean fenced) {
      assign(List.of(), List.of(new Grant(deed, 1, CacheServer.NOBODY, fenced)));
    }

    void assign(List<Interval> revoked, List<Grant> grants) {
      link.send(new LeaseMessage.Assigned(++changes, revoked, grants));
    }
  }
}
