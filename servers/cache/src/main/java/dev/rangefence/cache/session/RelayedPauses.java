package dev.rangefence.cache.session;

import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.peers.PeerLinks;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.KeyScope;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.RangeMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * Passes one client's pauses on to the owners that it cannot reach (S5). Their writes would
 * otherwise go on spoiling its reads at the deputies. Each owner gets a channel for this client
 * alone, and bounds and ends the pauses as it does any client's. On the client's link's loop.
 */
final class RelayedPauses {
  private static final Duration REDIAL_PAUSE = Duration.ofSeconds(1);

  /** A client's resume can be lost. The pause of a reader that is forgotten lasts for its term. */
  private static final int MAX_READERS = 4096;

  private final Ownership ownership;
  private final PeerLinks peers;
  private final Loop loop;
  private final Map<Address, OwnerLink> owners = new LinkedHashMap<>();

  RelayedPauses(Ownership ownership, PeerLinks peers, Loop loop) {
    this.ownership = ownership;
    this.peers = peers;
    this.loop = loop;
  }

  void pause(Request.Pause pause, Predicate<Key> keys) {
    if (!(keys instanceof KeyScope scope)) {
      return; // The owner could not be told which writes to hold.
    }
    List<Bytes> prefixes = scope.prefixes();
    RangeMap map = ownership.map();
    Map<Address, List<Long>> byOwner = new LinkedHashMap<>();
    for (long position : pause.positions()) {
      CacheServer owner = map.ownerAt(position);
      if (owner != null) {
        byOwner.computeIfAbsent(owner.address(), _ -> new ArrayList<>()).add(position);
      }
    }
    byOwner.forEach((address, positions) -> {
      Request.Pause part =
          new Request.Pause(
              pause.reader(),
              pause.termMillis(),
              positions.stream().mapToLong(Long::longValue).toArray());
      owners
          .computeIfAbsent(address, OwnerLink::new)
          .pause(
              pause.reader(),
              prefixes.contains(Bytes.EMPTY) ? part : new Request.PauseWithin(prefixes, part));
    });
  }

  void resume(long reader) {
    owners.values().forEach(owner -> owner.resume(reader));
  }

  void close() {
    List.copyOf(owners.values()).forEach(owner -> owner.link.close());
  }

  private final class OwnerLink implements Receiver<CacheMessage> {
    private final Address address;
    private final Link<CacheMessage> link;

    /** Those whose pauses this owner was sent. It need not hear of the client's other reads. */
    private final SequencedSet<Long> readers = new LinkedHashSet<>();

    private boolean open;

    OwnerLink(Address address) {
      this.address = address;
      this.link = peers.connect(address, this);
    }

    void pause(long reader, Request pause) {
      if (tell(pause) && readers.add(reader) && readers.size() > MAX_READERS) {
        readers.removeFirst();
      }
    }

    void resume(long reader) {
      if (readers.remove(reader)) {
        tell(new Request.Resume(reader));
      }
    }

    /** Nothing is queued for an owner that is away. A lost pause costs its reader one round. */
    private boolean tell(Request request) {
      boolean hasRoom = open && link.writable();
      if (hasRoom) {
        link.send(request);
      }
      return hasRoom;
    }

    @Override
    public void onOpen() {
      open = true;
    }

    @Override
    public void onMessage(long call, CacheMessage message) {
      // Pauses have no replies.
    }

    @Override
    public void onClosed(Closure why) {
      // A dead owner would otherwise be dialled again for every pause.
      open = false;
      loop.schedule(REDIAL_PAUSE, () -> owners.remove(address, this));
    }
  }
}
