package dev.rangefence.cache.crowds;

import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one loop's clients for crowded keys that other servers own (R9). Each loop has its own
 * copies and its own links to their owners, so a read never leaves its thread.
 */
public final class Repeater {
  /** For all the repeaters of one server. */
  private static final int SERVER_BYTES = 16 << 20;

  private static final int MAX_KEYS = 256;

  /** A lease can be sublet for the first 400 ms of its term, and is renewed half way there. */
  private static final Duration REVIEW_PAUSE = Duration.ofMillis(200);

  private final Loop loop;
  private final Network network;
  private final Ownership ownership;
  private final ReadLeases leases;
  private final BiConsumer<Key, Reader> storage;
  private final SharedCores cores;
  private final Map<Key, RepeatedKey> keys = new LinkedHashMap<>();
  private final Map<Address, OwnerLink> links = new LinkedHashMap<>();

  /** The links whose leases may have been sublet. */
  private final List<OwnerLink> subletLinks = new ArrayList<>();

  private long freeBytes;
  private boolean reviewing;
  private boolean closed;

  /**
   * @param loops how many the server has
   * @param storage answers a reader whoever owns the key (C2)
   */
  public Repeater(
      Loop loop,
      int loops,
      Network network,
      Ownership ownership,
      ReadLeases leases,
      BiConsumer<Key, Reader> storage) {
    this.loop = loop;
    this.network = network;
    this.ownership = ownership;
    this.leases = leases;
    this.storage = storage;
    this.cores = new SharedCores(loop.clock(), ownership::map);
    this.freeBytes = Math.max(Request.Read.LARGE_BYTES, SERVER_BYTES / loops);
  }

  public SharedCores cores() {
    return cores;
  }

  public @Nullable RepeatedKey find(Key key) {
    return keys.get(key);
  }

  /** Begins to repeat the key if need be. Null if there is no room for it. */
  public @Nullable RepeatedKey admit(Key key) {
    RepeatedKey known = keys.get(key);
    if (known != null || closed || (keys.size() >= MAX_KEYS && !makeRoom())) {
      return known;
    }
    if (!reviewing) {
      loop.schedule(REVIEW_PAUSE, this::review);
      reviewing = true;
    }
    RepeatedKey fresh = new RepeatedKey(this, key);
    keys.put(key, fresh);
    return fresh;
  }

  private boolean makeRoom() {
    keys.values().removeIf(key -> key.mayMakeWay() && discard(key));
    return keys.size() < MAX_KEYS;
  }

  private static boolean discard(RepeatedKey key) {
    key.discard();
    return true;
  }

  /**
   * Call it before a reply extends a client's leases. A link's leases share one term, so the
   * subleases that this would carry past their own lease are recalled first (R10, R4).
   */
  public void beforeExtension() {
    for (int i = subletLinks.size() - 1; i >= 0; i--) {
      if (!subletLinks.get(i).outlastsAClientsTerm()) {
        subletLinks.get(i).recallSubleases();
        subletLinks.remove(i);
      }
    }
  }

  void noteSublease(OwnerLink link) {
    if (!subletLinks.contains(link)) {
      subletLinks.add(link);
    }
  }

  CompletableFuture<Void> recallClients(Key key) {
    return leases.recallOn(loop, key);
  }

  /** Null if storage must answer instead. */
  @Nullable OwnerLink linkToOwnerOf(Key key) {
    CacheServer owner = ownership.map().ownerAt(key.position());
    CacheServer self = ownership.self();
    if (closed || owner == null || (self != null && self.name().equals(owner.name()))) {
      return null;
    }
    OwnerLink link = links.get(owner.address());
    if (link == null || link.mayBeReplaced()) {
      link = new OwnerLink(owner.address(), network, loop);
      links.put(owner.address(), link);
    }
    return link.isClosed() ? null : link;
  }

  void readStorage(Key key, Reader reader) {
    storage.accept(key, reader);
  }

  boolean tryGrow(long bytes) {
    boolean fits = bytes <= freeBytes;
    freeBytes -= fits ? bytes : 0;
    return fits;
  }

  long mapEpoch() {
    return ownership.map().epoch();
  }

  Loop loop() {
    return loop;
  }

  private void review() {
    reviewing = !keys.isEmpty() || !links.isEmpty();
    if (reviewing) {
      loop.schedule(REVIEW_PAUSE, this::review);
    }
    keys.values().removeIf(key -> !key.review() && discard(key));
    links.values().forEach(OwnerLink::review);
    links.values().removeIf(OwnerLink::mayBeReplaced);
  }

  /** From any thread. Gives every lease back, so that no write waits for a server that has gone. */
  public void close() {
    loop.execute(() -> {
      closed = true;
      links.values().forEach(OwnerLink::close);
    });
  }
}
