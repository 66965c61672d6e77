package dev.rangefence.client.reads;

import dev.rangefence.client.links.Connection;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.protocol.Request;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks owners to pause the writes that keep spoiling one read, and tells them when that read has
 * ended (S5). An owner that is silent is asked through the key's deputy. A pause that is lost, or
 * sent to the wrong server, costs the read another round.
 */
public final class PauseRequests {
  /** A read that has taken this long cannot afford a try that is likely to fail. */
  private static final long SLOW_NANOS = 400_000_000;

  private final Reads reads;
  private final long startNanos;
  private final CompletableFuture<?> read;
  private volatile boolean on;
  private volatile boolean sparesNone;

  // On the loop.
  private final Set<Connection> asked = new LinkedHashSet<>();
  private long number;

  public PauseRequests(Reads reads, CompletableFuture<?> read, long startNanos) {
    this.startNanos = startNanos;
    this.reads = reads;
    this.read = read;
  }

  static boolean isSlow(long tookNanos) {
    return tookNanos > SLOW_NANOS;
  }

  /** For a read whose choice of keys keeps changing, which one key can cause. From any thread. */
  public void turnOn() {
    sparesNone = true;
    on = true;
  }

  /** Leaves out the key that {@link Churn} spares. */
  void turnOnForChurn() {
    on = true;
  }

  boolean isOn() {
    return on && !read.isDone();
  }

  /**
   * On the loop, before a round asks for its keys. It leaves quiet keys out at first, since each
   * server that is asked costs two messages.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback only queues a task.
  void request(ReadSet set) {
    if (number == 0) {
      number = reads.nextNumber();
      read.whenComplete((result, failure) -> reads.loop().execute(this::resume));
    }
    Map<Connection, Set<Long>> byOwner = new LinkedHashMap<>();
    Map<Connection, Set<Long>> byDeputy = new LinkedHashMap<>();
    boolean slow = isSlow(reads.clock().nanos() - startNanos);
    Churn churn = set.churn();
    int spared = sparesNone || churn == null ? Churn.NO_SLOT : churn.spared();
    for (int slot = 0; slot < set.size(); slot++) {
      Key key = set.key(slot);
      if ((!slow && !set.mayChange(slot))
          || (spared != Churn.NO_SLOT && key.position() == set.key(spared).position())) {
        continue;
      }
      Connection owner = reads.router().owner(key);
      boolean direct = owner == null || owner.problem() == null;
      Connection server = direct ? owner : reads.router().deputy(key);
      if (server != null) {
        (direct ? byOwner : byDeputy)
            .computeIfAbsent(server, same -> new LinkedHashSet<>())
            .add(key.position());
      }
    }
    byOwner.forEach((owner, positions) -> request(owner, positions, false));
    byDeputy.forEach((deputy, positions) -> request(deputy, positions, true));
  }

  private void request(Connection server, Set<Long> positions, boolean relay) {
    asked.add(server);
    // It must outwait the writes that have passed and then ask twice, at its pace so far.
    long termNanos = 2 * (reads.clock().nanos() - startNanos);
    int termMillis = (int) Math.min(Integer.MAX_VALUE, termNanos / 1_000_000);
    long[] all = positions.stream().mapToLong(Long::longValue).toArray();
    for (int from = 0; from < all.length; from += Limits.MAX_KEYS_PER_READ) {
      int to = Math.min(all.length, from + Limits.MAX_KEYS_PER_READ);
      Request.Pause pause =
          new Request.Pause(number, termMillis, Arrays.copyOfRange(all, from, to));
      reads.tellSoon(server, relay ? new Request.RelayPause(pause) : pause);
    }
  }

  private void resume() {
    asked.forEach(owner -> reads.tellSoon(owner, new Request.Resume(number)));
  }
}
