package dev.rangefence.cache.keys;

import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.store.Stored;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The flow control of one shard's reads of storage. Each storage group has a window of calls in
 * flight and a queue of its own, so a slow group holds up no other. Reads as a backup have a second
 * pair, so a dead neighbour sheds nothing of this server's own. On the shard's loop.
 *
 * <p>Links take turns in the queue, and each is judged by its own wait, so a light client keeps its
 * latency beside a greedy one. As in CoDel, the measure is time spent waiting, not the queue's
 * length. A call is refused as overload if it waited too long, or can no longer meet its deadline.
 * A first attempt is refused on arrival once its link's queue stands. Its client then sends whole
 * queries again through its own window, and its first attempts are refused until the group has no
 * queue. So storage's time goes to queries that succeed.
 *
 * <p>Slow answers alone are no overload. But a group that answers nothing may be cut off from this
 * server only, and clients ask a backup (C2) only if it refuses. So a silent group's calls are
 * refused as unavailable. Both limits grow with the time that the group's last answer took, so a
 * slow link costs time and no reads.
 */
final class StorageQueues {
  private static final int OWNERS_WINDOW = 128;

  /** Small, so that the readers of a dead server's ranges don't slow storage for everyone else. */
  private static final int BACKUPS_WINDOW = 32;

  private static final long STANDING_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  /** Silence is counted in ticks, so that this process's own pause is not blamed on storage. */
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  private static final long OWNERS_PATIENCE_NANOS = Duration.ofMillis(500).toNanos();

  /** A backup's readers have nowhere better to go, and should wait out an election here. */
  private static final long BACKUPS_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** One question to storage. It ends in one way at most, and never as it is submitted. */
  interface Call<T> {
    /** Not empty while it {@link #isWanted}. It takes the turn of the first. */
    List<? extends Waiter> waiters();

    void found(T answer);

    void declined(Decline why);

    /** Called just before it is sent. */
    default void sending() {}

    /** False once it has been answered in another way. It is then dropped if it is still queued. */
    default boolean isWanted() {
      return true;
    }
  }

  private final Shard shard;
  private final Loop loop;
  private final Map<Integer, Group> groups = new HashMap<>();

  StorageQueues(Shard shard, Loop loop) {
    this.shard = shard;
    this.loop = loop;
  }

  void read(Key key, Call<Stored> call) {
    submit(
        key.position(),
        call,
        () -> {
          shard.counters().add(Count.STORAGE_READS);
          return shard.store().readByLease(key);
        });
  }

  <T> void submit(long position, Call<T> call, Supplier<CompletableFuture<T>> question) {
    groupAt(position).laneAt(position).submit(new Ticket<>(position, call, question));
  }

  /** Whether a reader would wait in vain. One in each tick is let through, to find out. */
  boolean isSilentAt(long position) {
    Group group = groupAt(position);
    boolean probed = group.probed;
    group.probed = true;
    return probed && group.asOwner.isSilent() && group.laneAt(position).isSilent();
  }

  private Group groupAt(long position) {
    return groups.computeIfAbsent(shard.store().placeOf(position).group(), _ -> new Group());
  }

  /** How one storage group has lately answered. */
  private final class Group {
    final Lane asOwner = new Lane(this, OWNERS_WINDOW, OWNERS_PATIENCE_NANOS);
    final Lane asBackup = new Lane(this, BACKUPS_WINDOW, BACKUPS_PATIENCE_NANOS);
    long latencyNanos;
    long silentNanos;
    boolean probed;
    private boolean ticking;

    Lane laneAt(long position) {
      return shard.isAskedFirst(position) ? asOwner : asBackup;
    }

    void tickSoon() {
      if (!ticking && !isIdle()) {
        ticking = true;
        loop.schedule(TICK_NANOS, this::tick);
      }
    }

    private boolean isIdle() {
      return asOwner.inFlight.isEmpty() && asBackup.inFlight.isEmpty();
    }

    private void tick() {
      ticking = false;
      probed = false;
      silentNanos = isIdle() ? 0 : silentNanos + TICK_NANOS;
      asOwner.refuseIfSilent();
      asBackup.refuseIfSilent();
      if (silentNanos > TICK_NANOS) {
        asOwner.shedExpired();
        asBackup.shedExpired();
      }
      tickSoon();
    }
  }

  /** A window and its queue. */
  private final class Lane {
    final Set<Ticket<?>> inFlight = new LinkedHashSet<>();
    private final Group group;
    private final int window;
    private final long patienceNanos;

    /** By link, in the order of their next turns. None is empty. */
    private final SequencedMap<Object, Queue<Ticket<?>>> queues = new LinkedHashMap<>();

    /** The links that have sent a query again since the queues were last empty. */
    private final Set<Object> retrying = new HashSet<>();

    Lane(Group group, int window, long patienceNanos) {
      this.group = group;
      this.window = window;
      this.patienceNanos = patienceNanos;
    }

    boolean isSilent() {
      return group.silentNanos >= Math.max(patienceNanos, 2 * group.latencyNanos);
    }

    void submit(Ticket<?> ticket) {
      if (inFlight.size() < window && queues.isEmpty()) {
        send(ticket);
        return;
      }
      Waiter first = ticket.call.waiters().getFirst();
      if (!first.isFirstAttempt()) {
        retrying.add(first.link());
      } else if (retrying.contains(first.link()) || stands(first.link(), ticket.sinceNanos)) {
        loop.execute(() -> ticket.decline(Decline.OVERLOADED));
        return;
      }
      queues.computeIfAbsent(first.link(), _ -> new ArrayDeque<>()).add(ticket);
    }

    private boolean stands(Object link, long nowNanos) {
      Queue<Ticket<?>> queue = queues.get(link);
      return queue != null && nowNanos - queue.element().sinceNanos > STANDING_NANOS;
    }

    private void sendQueued() {
      while (inFlight.size() < window && !queues.isEmpty()) {
        Map.Entry<Object, Queue<Ticket<?>>> next = queues.firstEntry();
        Ticket<?> ticket = next.getValue().remove();
        if (next.getValue().isEmpty()) {
          queues.remove(next.getKey());
        }
        if (ticket.ended || !ticket.call.isWanted()) {
          continue;
        }
        // Only a call that is sent uses up its link's turn, or a long queue would get none served.
        if (ticket.isTooLate(group.latencyNanos)) {
          ticket.decline(Decline.OVERLOADED);
        } else {
          if (!next.getValue().isEmpty()) {
            queues.putLast(next.getKey(), next.getValue());
          }
          send(ticket);
        }
      }
      if (queues.isEmpty()) {
        retrying.clear();
      }
    }

    private <T> void send(Ticket<T> ticket) {
      inFlight.add(ticket);
      long sentNanos = loop.clock().nanos();
      ticket.call.sending();
      Futures.whenDone(
          ticket.question.get(),
          loop,
          (answer, failure) -> {
            inFlight.remove(ticket);
            if (answer == null) {
              ticket.decline(shard.storageFailed(ticket.position, failure));
            } else {
              group.latencyNanos = loop.clock().nanos() - sentNanos;
              group.silentNanos = 0;
              ticket.answer(answer);
            }
            sendQueued();
          });
      group.tickSoon();
    }

    /** Calls in flight keep their places, and the first answer to any of them ends the silence. */
    void refuseIfSilent() {
      if (!isSilent()) {
        return;
      }
      List<Ticket<?>> leaving =
          Stream.concat(inFlight.stream(), queues.values().stream().flatMap(Queue::stream))
              .filter(ticket -> !ticket.ended && shard.hasBackup(ticket.position))
              .toList();
      if (!leaving.isEmpty()) {
        shard.ownership().storageFailed(leaving.getFirst().position);
        refuse(leaving, Decline.UNAVAILABLE);
      }
    }

    /** While no answer comes, no call gets the turn at which it would be found too late. */
    void shedExpired() {
      refuse(
          queues.values().stream()
              .flatMap(Queue::stream)
              .filter(ticket -> ticket.call.isWanted() && ticket.expiresWithin(0))
              .toList(),
          Decline.OVERLOADED);
    }

    private void refuse(List<Ticket<?>> tickets, Decline why) {
      tickets.forEach(ticket -> ticket.decline(why));
      queues.values().forEach(queue -> queue.removeIf(ticket -> ticket.ended));
      queues.values().removeIf(Queue::isEmpty);
    }
  }

  private final class Ticket<T> {
    final long position;
    final Call<T> call;
    final Supplier<CompletableFuture<T>> question;
    final long sinceNanos = loop.clock().nanos();
    boolean ended;

    Ticket(long position, Call<T> call, Supplier<CompletableFuture<T>> question) {
      this.position = position;
      this.call = call;
      this.question = question;
    }

    boolean isTooLate(long latencyNanos) {
      return loop.clock().nanos() - sinceNanos > MAX_WAIT_NANOS + latencyNanos
          || expiresWithin(latencyNanos);
    }

    boolean expiresWithin(long nanos) {
      return call.waiters().stream()
          .map(Waiter::deadline)
          .allMatch(deadline -> deadline != null && deadline.nanosLeft(loop.clock()) <= nanos);
    }

    void answer(T answer) {
      if (!ended) {
        ended = true;
        call.found(answer);
      }
    }

    void decline(Decline why) {
      if (!ended) {
        ended = true;
        call.declined(why);
      }
    }
  }
}
