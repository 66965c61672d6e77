package dev.rangefence.protocol.map;

import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which cache server owns each position, as of one epoch. Immutable.
 *
 * <p>It is for routing only, and may be out of date: an owner proves its right by its lease. A
 * position changes hands here only once the former owner is fenced (L7). Range boundaries and
 * tokens are left out, so splits, merges and fresh tokens cost clients nothing.
 *
 * <p>The maps of one process share all parts that are equal. Otherwise each client would keep its
 * own copy of every change, and the collector would move each of those until it had grown old.
 */
public final class RangeMap {
  /** Cuts the positions into 1,024 slices, each with one deputy. */
  private static final long DEPUTY_SLICE_MASK = -1L << (Long.SIZE - 10);

  /** Epoch 0: no servers, no owners. */
  public static final RangeMap EMPTY =
      new RangeMap(0, new Roster(List.of()), PositionTable.empty());

  private final long epoch;
  private final Roster roster;
  private final PositionTable<CacheServer> owners;

  private RangeMap(long epoch, Roster roster, PositionTable<CacheServer> owners) {
    this.epoch = epoch;
    this.roster = roster;
    this.owners = owners;
  }

  /** Rises with every change. */
  public long epoch() {
    return epoch;
  }

  /** All servers, in the order in which they joined. */
  public List<CacheServer> servers() {
    return roster.servers;
  }

  /** Makes it quicker to find this position's owner. The result is for {@code Touch.keep}. */
  public int touch(long position) {
    return owners.touch(position);
  }

  /** Null while no server can take the position. */
  public @Nullable CacheServer ownerAt(long position) {
    return owners.get(position);
  }

  /**
   * The one server that reads {@code position} from storage while its owner is silent (C2), or null
   * if there is no other server. It is chosen by rendezvous hashing, so that it seldom changes when
   * servers come and go. That takes time in proportion to the number of servers. Neighbouring
   * positions share a deputy, so that a dead server's range can go to the one that has its entries.
   * It is in another zone than the owner, if any server is.
   */
  public @Nullable CacheServer deputyAt(long position) {
    CacheServer owner = ownerAt(position);
    CacheServer best = null;
    long bestScore = Long.MIN_VALUE;
    for (CacheServer server : roster.servers) {
      long draw =
          new SplittableRandom((position & DEPUTY_SLICE_MASK) ^ server.name().hashCode())
              .nextLong();
      boolean besideOwner = owner != null && owner.zone().equals(server.zone());
      long score = besideOwner ? draw | Long.MIN_VALUE : draw & Long.MAX_VALUE;
      if (score >= bestScore && (owner == null || !owner.name().equals(server.name()))) {
        best = server;
        bestScore = score;
      }
    }
    return best;
  }

  /**
   * Returns the map after {@code update}. If the update is older than this map, or starts from an
   * epoch that this map has not reached, it returns this map itself.
   */
  public RangeMap apply(MapUpdate update) {
    if (update.toEpoch() <= epoch || update.fromEpoch() > epoch) {
      return this;
    }
    RangeMap base = update.fromEpoch() == 0 ? EMPTY : this;
    Roster known = base.roster.change(update.joined(), List.of());
    PositionTable.Editor<CacheServer> editor = base.owners.edit();
    for (MapUpdate.Span span : update.spans()) {
      editor.put(span.interval(), known.find(span.owner()));
    }
    return new RangeMap(
        update.toEpoch(), known.change(List.of(), update.left()), editor.finishShared());
  }

  /** Throws unless the servers are in order, and every owner is one of them. */
  public void checkInvariants() {
    for (int i = 1; i < roster.ids.length; i++) {
      Invariant.check(roster.ids[i - 1] < roster.ids[i], "servers are in the order of their ids");
    }
    owners.forEach(
        Interval.ALL,
        (run, owner) ->
            Invariant.check(owner.equals(roster.find(owner.id())), "an owner is a listed server"));
  }

  /** The update that turns any older map into this one. */
  public MapUpdate whole() {
    List<MapUpdate.Span> spans = new ArrayList<>();
    owners.forEach(Interval.ALL, (run, owner) -> spans.add(new MapUpdate.Span(run, owner.id())));
    return new MapUpdate(0, epoch, roster.servers, spans, List.of());
  }

  @Override
  public String toString() {
    return "map " + epoch + " of " + roster.servers.size() + " servers";
  }

  /** The servers, in the order of their ids. Shared by all maps between two changes to it. */
  private static final class Roster {
    private static final Shared<CacheServer> SHARED = new Shared<>();

    final List<CacheServer> servers;
    private final long[] ids;

    Roster(List<CacheServer> servers) {
      this.servers = Collections.unmodifiableList(servers);
      this.ids = servers.stream().mapToLong(CacheServer::id).toArray();
    }

    @Nullable CacheServer find(long id) {
      int index = Arrays.binarySearch(ids, id);
      return index < 0 ? null : servers.get(index);
    }

    Roster change(List<CacheServer> joined, List<Long> left) {
      if (joined.isEmpty() && left.isEmpty()) {
        return this;
      }
      TreeMap<Long, CacheServer> byId = new TreeMap<>();
      joined.forEach(server -> byId.put(server.id(), SHARED.of(server)));
      servers.forEach(server -> byId.put(server.id(), server));
      left.forEach(byId::remove);
      return new Roster(new ArrayList<>(byId.values()));
    }
  }
}
