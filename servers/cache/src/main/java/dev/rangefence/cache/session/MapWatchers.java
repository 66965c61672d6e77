package dev.rangefence.cache.session;

import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.map.MapUpdate;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Answers the links that wait for a newer map. A whole map has tens of thousands of spans, so the
 * answers are made and encoded on a loop that serves no hits. Large ones go to their links' loops
 * one at a time, so that hits pass between them however many clients start at once. Call it from
 * any thread.
 */
public final class MapWatchers {
  /** Encoding this many changes takes about as long as answering a few hits. */
  private static final int FEW_CHANGES = 1024;

  private record Wish(long call, long epoch) {}

  private final Ownership ownership;
  private final Loop loop;
  private final Map<Link<CacheMessage>, Wish> waiting = new LinkedHashMap<>();
  private final SequencedMap<Link<CacheMessage>, Wish> farBehind = new LinkedHashMap<>();
  private final AtomicBoolean offerDue = new AtomicBoolean();
  private boolean sending;

  public MapWatchers(Ownership ownership, Loop loop) {
    this.ownership = ownership;
    this.loop = loop;
  }

  /** Replaces the link's earlier request, if that is still open. */
  void await(Link<CacheMessage> link, long call, long epoch) {
    loop.execute(() -> {
      Wish wish = new Wish(call, epoch);
      waiting.remove(link);
      if (farBehind.replace(link, wish) == null) {
        offer(link, wish);
      }
    });
  }

  void forget(Link<CacheMessage> link) {
    loop.execute(() -> {
      waiting.remove(link);
      farBehind.remove(link);
    });
  }

  /** Call it after the new map can be seen. */
  public void mapChanged() {
    if (offerDue.compareAndSet(false, true)) {
      loop.execute(() -> {
        offerDue.set(false);
        Map<Link<CacheMessage>, Wish> woken = new LinkedHashMap<>(waiting);
        waiting.clear();
        woken.forEach(this::offer);
      });
    }
  }

  private void offer(Link<CacheMessage> link, Wish wish) {
    if (ownership.map().epoch() <= wish.epoch()) {
      waiting.put(link, wish);
      return;
    }
    MapUpdate update = ownership.mapSince(wish.epoch());
    if (update.size() <= FEW_CHANGES) {
      link.loop().execute(() -> link.send(wish.call(), new Reply.NewMap(update)));
    } else if (sending) {
      farBehind.put(link, wish);
    } else {
      sending = true;
      link.loop()
          .execute(() -> {
            // By a timer, so that the link's loop sees to its other links first.
            link.loop().schedule(1, () -> loop.execute(this::sent));
            link.send(wish.call(), new Reply.NewMap(update));
          });
    }
  }

  private void sent() {
    sending = false;
    while (!sending && !farBehind.isEmpty()) {
      Map.Entry<Link<CacheMessage>, Wish> next = farBehind.pollFirstEntry();
      offer(next.getKey(), next.getValue());
    }
  }
}
