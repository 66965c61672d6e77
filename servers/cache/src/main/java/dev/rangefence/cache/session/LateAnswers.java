package dev.rangefence.cache.session;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.reads.Ages;
import dev.rangefence.cache.session.ReadCall.Miss;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Reply;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Brings the answers of one link's misses back to its loop, and sends each value once, however many
 * of the link's reads waited for it. A commit of a hot key frees hundreds of readers at once.
 *
 * <p>This decides nothing about freshness. Each reader has been given its own answer by then, and
 * only answers that name the same version of the same key share their bytes.
 */
final class LateAnswers {
  private record Late(Miss miss, Stored stored, long sinceNanos, int chargedBytes) {}

  private record Identity(Key key, Version version) {}

  private final ClientSession session;
  private final Queue<Late> arrived = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sendDue = new AtomicBoolean();
  private volatile Stored newest = Stored.ABSENT;

  LateAnswers(ClientSession session) {
    this.session = session;
  }

  /** From any thread. */
  @SuppressWarnings({"ReferenceEquality", "PMD.CompareObjectsWithEquals"})
  void add(Miss miss, Stored stored, long sinceNanos) {
    // Most readers of one answer share its bytes, which then count once for each link.
    boolean shares = stored == newest;
    int bytes = shares ? 0 : stored.valueBytes();
    if (!session.shards().lateValues().tryTake(bytes)) {
      shed(miss);
      return;
    }
    newest = stored;
    arrived.add(new Late(miss, stored, sinceNanos, bytes));
    if (sendDue.compareAndSet(false, true)) {
      session.link().loop().execute(this::sendAll);
    }
  }

  private void sendAll() {
    sendDue.set(false);
    newest = Stored.ABSENT;
    long chargedBytes = 0;
    Map<Identity, List<Late>> byValue = new LinkedHashMap<>();
    for (Late late = arrived.poll(); late != null; late = arrived.poll()) {
      chargedBytes += late.chargedBytes();
      Version version = late.stored().version();
      if (late.miss().declineIfForbidden()) {
        late.miss().done();
      } else if (version.isAbsent() || version.equals(late.miss().held())) {
        late.miss().deliver(late.stored(), ageNanos(late));
        late.miss().done();
      } else if (late.miss().isPage()) {
        send(List.of(late)); // Equal pages need not be equally old, and each may come with a lease.
      } else {
        byValue
            .computeIfAbsent(new Identity(late.miss().key(), version), _ -> new ArrayList<>())
            .add(late);
      }
    }
    for (List<Late> same : byValue.values()) {
      for (int from = 0; from < same.size(); from += Limits.MAX_KEYS_PER_READ) {
        send(same.subList(from, Math.min(same.size(), from + Limits.MAX_KEYS_PER_READ)));
      }
    }
    session.shards().lateValues().release(chargedBytes);
  }

  private void shed(Miss miss) {
    session.shared().counters().add(Count.SHED);
    miss.declined(Decline.OVERLOADED);
  }

  private long ageNanos(Late late) {
    return Ages.of(session.shared().clock().nanos(), late.sinceNanos());
  }

  private void send(List<Late> same) {
    Stored stored = same.getFirst().stored();
    Bytes value = requireNonNull(stored.value());
    if (!session.mayQueue(value.length())) {
      same.forEach(late -> late.miss().lookAgain());
    } else if (!session.link().hasRoomFor(value.length())) {
      same.forEach(late -> shed(late.miss()));
      return;
    } else if (same.size() == 1) {
      same.getFirst().miss().deliver(stored, ageNanos(same.getFirst()));
    } else {
      session
          .link()
          .send(
              new Reply.SharedValue(
                  session.mapEpoch(),
                  0,
                  ageNanos(same.getFirst()),
                  stored.version(),
                  value,
                  same.stream().map(late -> late.miss().asker()).toList()));
    }
    same.forEach(late -> late.miss().done());
  }
}
