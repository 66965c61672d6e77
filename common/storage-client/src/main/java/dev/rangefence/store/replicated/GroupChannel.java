package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.Witness;
import dev.rangefence.store.replicated.StorageMessage.Found;
import dev.rangefence.store.replicated.StorageMessage.FoundEach;
import dev.rangefence.store.replicated.StorageMessage.FromLeader;
import dev.rangefence.store.replicated.StorageMessage.InDoubt;
import dev.rangefence.store.replicated.StorageMessage.InstallEach;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.InstalledEach;
import dev.rangefence.store.replicated.StorageMessage.ReadEach;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Shed;
import dev.rangefence.store.replicated.StorageMessage.Standing;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that one store has with one group. A request waits here until a leader is known, and
 * a read or a write also until there is room for it, so that no store can flood storage. A miss
 * does not wait for room, since it has a permit from its server's window.
 *
 * <p>While a request is slow and the leader answers none, the search for one goes on beside it. So
 * a successor is found as soon as it is elected, with no wait for the old leader's requests to time
 * out. Overload is not silence, though. A leader that answers anything, be it with a refusal, is
 * spared the search and is not doubted for a timeout, as every loop of every server would ask.
 */
final class GroupChannel implements LeaderSearch.Listener {
  /** Hears how each request's attempt ended. */
  interface Listener {
    void answered(PendingRequest pending, Reply reply);

    /** The attempt had no effect, or may be repeated whatever effect it had. */
    void retry(PendingRequest pending);
  }

  private static final int MAX_READS_IN_FLIGHT = 256;

  /** One thread reads a message's keys in turn, and any of them may wait for the disk. */
  private static final int MISSES_PER_MESSAGE = 16;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** The slowest that a working group is taken to commit: 4 MB a second. */
  private static final long NANOS_PER_BYTE = 250;

  /** A write is reported doubtful much sooner, but keeps its place in the window for this long. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Sending thousands of installs again would only lengthen the queue that they wait in. A miss
   * waits as long while its connection brings other answers, since a late value fills the cache.
   */
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(6);

  private static final long SLOW_NANOS = Duration.ofMillis(150).toNanos();
  private static final long WORKING_NANOS = Duration.ofMillis(400).toNanos();

  /** Other loops' answers do not show that this one's connection works. */
  private static final long OWN_SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long RELAYED_PROBE_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The connections to a leader: the first, and those of its two {@link Lane}s. */
  record Callers(StorageCaller first, StorageCaller lane, StorageCaller reads) {}

  private record Attempt(PendingRequest pending, LeaderPath to, long sentNanos) {}

  private final int group;
  private final Loop loop;
  private final StorageCaller caller;
  final Lane lane;
  private final Lane readLane;
  private final Witness witness;
  private final LeaderNews news;
  private final Listener listener;
  private final LeaderSearch search;
  private final SendWindow window;
  private final Deque<PendingRequest> installs = new ArrayDeque<>();
  private final Deque<PendingRequest> writes = new ArrayDeque<>();
  private final Deque<PendingRequest> reads = new ArrayDeque<>();
  private final Deque<PendingRequest> misses = new ArrayDeque<>();
  private final List<Deque<PendingRequest>> queues = List.of(installs, writes, reads, misses);
  private final Map<Long, Attempt> inFlight = new LinkedHashMap<>();
  private long lastAttempt;
  private int readsInFlight;
  private long probedNanos;
  private long findsSeen;
  private long answeredNanos;

  /** The same for the connection that carries {@link ReadEach}. */
  private long readAnsweredNanos;

  private boolean searching;

  /** The installs of one turn of the loop share messages, and so do its misses. */
  private boolean gathering;

  GroupChannel(
      int group, Loop loop, Callers callers, Witness witness, LeaderNews news, Listener listener) {
    this.lane = new Lane(group, callers.lane(), loop.clock());
    this.readLane = new Lane(group, callers.reads(), loop.clock());
    this.witness = witness;
    this.news = news;
    this.group = group;
    this.loop = loop;
    this.caller = callers.first();
    this.listener = listener;
    this.search = new LeaderSearch(group, caller, loop.clock(), witness, this);
    this.probedNanos = loop.clock().nanos();
    this.answeredNanos = probedNanos - WORKING_NANOS;
    this.readAnsweredNanos = answeredNanos;
    this.window = new SendWindow(probedNanos);
  }

  void suggest(List<Address> members) {
    search.suggest(members);
  }

  void findLeader() {
    search.askAll();
  }

  void submit(PendingRequest pending) {
    if ((pending.isRead() && !pending.isMiss()) || pending.isWrite()) {
      (pending.isRead() ? reads : writes).add(pending);
      flush();
      return;
    }
    (pending.isMiss() ? misses : installs).add(pending);
    if (!gathering) {
      gathering = true;
      loop.execute(() -> {
        gathering = false;
        flush();
      });
    }
  }

  /**
   * Gives up on what is overdue, and keeps up the search.
   *
   * @return a request that has no leader to go to, whose route may therefore be out of date
   */
  @Nullable PendingRequest tick() {
    long now = loop.clock().nanos();
    long waitNanos = inFlight.isEmpty() ? 0 : now - inFlight.values().iterator().next().sentNanos();
    boolean slow = waitNanos > SLOW_NANOS;
    if (slow) {
      // Each doubt costs the leader a probe from each loop of the fleet.
      if (waitNanos >= OWN_SILENCE_NANOS || isSilent(waitNanos, now)) {
        lane.doubt();
      }
      reviewAttempts(now);
    }
    LeaderPath leader = search.leader();
    boolean leaderless = leader == null;
    PendingRequest waiting = firstWaiting();
    searching = leaderless && waiting != null;
    boolean relayed = leader != null && leader.relayed();
    boolean missing = searching || (slow && isSilent(waitNanos, now));
    if (missing) {
      search.expectAnswer();
    }
    if ((missing && (findsSeen != news.finds() || news.takeTurn(now)))
        || (relayed && now - probedNanos >= RELAYED_PROBE_PAUSE_NANOS)) {
      probedNanos = now;
      findsSeen = news.finds();
      search.askAll();
    }
    if (leaderless) {
      return waiting;
    }
    shedOverdue(writes, now);
    shedOverdue(reads, now);
    return null;
  }

  /** Takes the time for which a request has waited. */
  private boolean isSilent(long waitNanos, long now) {
    LeaderPath leader = search.leader();
    return leader == null
        || !news.hasAnsweredSince(leader, now - WORKING_NANOS)
        || Math.min(waitNanos, now - answeredNanos) >= OWN_SILENCE_NANOS;
  }

  private @Nullable PendingRequest firstWaiting() {
    for (Deque<PendingRequest> queue : queues) {
      if (!queue.isEmpty()) {
        return queue.element();
      }
    }
    return null;
  }

  /** Hands back every request that has not been sent, to be routed anew. */
  void handBack() {
    for (Deque<PendingRequest> queue : queues) {
      while (!queue.isEmpty()) {
        listener.retry(queue.remove());
      }
    }
  }

  private static void shedOverdue(Deque<PendingRequest> queue, long now) {
    if (queue.isEmpty()) {
      return;
    }
    Predicate<PendingRequest> tooOld = pending -> pending.isOverdue(now);
    List<PendingRequest> shed = queue.stream().filter(tooOld).toList();
    queue.removeIf(tooOld);
    shed.forEach(pending -> pending.reply.complete(new Shed(WriteResult.Reason.OVERLOADED)));
  }

  private void flush() {
    LeaderPath leader = search.leader();
    if (leader == null) {
      if (!searching) {
        searching = true;
        search.askAll();
      }
      return;
    }
    while (!installs.isEmpty() && !gathering) {
      List<PendingRequest> some = take(installs, InstallEach.MAX_INSTALLS);
      send(PendingRequest.together(some, loop.clock().nanos()), leader);
    }
    sendWrites(leader);
    while (!reads.isEmpty() && readsInFlight < MAX_READS_IN_FLIGHT) {
      readsInFlight++;
      send(reads.remove(), leader);
    }
    while (!misses.isEmpty() && !gathering) {
      send(
          readLane.isOpenTo(leader)
              ? PendingRequest.readTogether(take(misses, MISSES_PER_MESSAGE), loop.clock().nanos())
              : misses.remove(),
          leader);
    }
  }

  private static List<PendingRequest> take(Deque<PendingRequest> queue, int atMost) {
    List<PendingRequest> some = new ArrayList<>(Math.min(atMost, queue.size()));
    while (!queue.isEmpty() && some.size() < atMost) {
      some.add(queue.remove());
    }
    return some;
  }

  private void sendWrites(LeaderPath leader) {
    while (!writes.isEmpty() && window.hasRoom()) {
      window.sent(writes.element().writeBytes());
      send(writes.remove(), leader);
    }
  }

  private void send(PendingRequest pending, LeaderPath leader) {
    long id = ++lastAttempt;
    Attempt attempt = new Attempt(pending, leader, loop.clock().nanos());
    inFlight.put(id, attempt);
    callerFor(pending, leader)
        .call(leader.member(), leader.wrap(new ToGroup(group, pending.request)), timeoutOf(pending))
        .whenComplete((reply, failure) -> {
          if (end(id)) {
            hear(attempt, reply, failure);
            flush();
          }
        });
  }

  private StorageCaller callerFor(PendingRequest pending, LeaderPath leader) {
    if (pending.request instanceof ReadEach) {
      return readLane.caller;
    }
    return lane.carries(pending.request, leader) ? lane.caller : caller;
  }

  private static Duration timeoutOf(PendingRequest pending) {
    if (pending.isWrite()) {
      return WRITE_TIMEOUT;
    }
    return pending.request instanceof InstallEach || pending.isMiss() ? LONG_TIMEOUT : CALL_TIMEOUT;
  }

  private void hear(Attempt attempt, @Nullable StorageMessage reply, @Nullable Throwable failure) {
    PendingRequest pending = attempt.pending();
    LeaderPath from = attempt.to();
    if (reply instanceof FromLeader(GroupPoint point, Reply answer) && witness.accept(point)) {
      if (answer instanceof StorageMessage.Written) {
        witness.noteWritten(point);
      }
      search.confirm(from);
      answeredNanos = loop.clock().nanos();
      news.noteAnswer(from, answeredNanos);
      if (pending.request instanceof ReadEach) {
        readAnsweredNanos = answeredNanos;
      }
      // A write that was reported doubtful is its sender's again, and must not be routed on.
      if (answer instanceof InstalledEach(List<InstallResult> results)) {
        for (int i = 0; i < results.size(); i++) {
          hearPart(pending.parts.get(i), results.get(i), from);
        }
      } else if (pending.request instanceof ReadEach) {
        hearReads(pending.parts, answer, from);
      } else if (!pending.parts.isEmpty()) {
        abandon(pending, true);
      } else if (!pending.reply.isDone()) {
        listener.answered(pending, answer);
      }
    } else if (reply instanceof Shed shed && pending.parts.isEmpty()) {
      pending.reply.complete(shed); // The node had no memory for it, and so asked no group.
    } else if (reply instanceof Shed shed && pending.request instanceof ReadEach) {
      hearReads(pending.parts, shed, from);
    } else {
      doubt(attempt, reply == null);
      abandon(
          pending,
          reply instanceof Standing || (failure != null && !CallFailure.mayHaveArrived(failure)));
    }
  }

  /** Forgets the leader, unless the attempt has only run out of time while it answered others. */
  private void doubt(Attempt failed, boolean unanswered) {
    long now = loop.clock().nanos();
    long waitNanos = now - failed.sentNanos();
    if (!unanswered || waitNanos < CALL_TIMEOUT.toNanos() || isSilent(waitNanos, now)) {
      search.doubt(failed.to());
    }
    lane.doubt();
    readLane.doubt();
  }

  /** A key that has moved, or is held back, or has a large value, must not delay the others. */
  private void hearReads(List<PendingRequest> parts, Reply answer, LeaderPath from) {
    for (int i = 0; i < parts.size(); i++) {
      if (answer instanceof FoundEach(List<Stored> found) && i < found.size()) {
        listener.answered(parts.get(i), new Found(found.get(i)));
      } else if (answer instanceof Shed || parts.size() == 1) {
        listener.answered(parts.get(i), answer);
      } else {
        send(parts.get(i), from);
      }
    }
  }

  /** Asked alone, the group says where the tablet has gone, or why else it did not install. */
  private void hearPart(PendingRequest install, InstallResult result, LeaderPath from) {
    if (result instanceof InstallResult.Retry) {
      send(install, from);
    } else {
      listener.answered(install, new Installed(result));
    }
  }

  @Override
  public void onNewLeader() {
    searching = false;
    news.noteFind();
    reviewAttempts(loop.clock().nanos());
  }

  @Override
  public void onStillLeading(LeaderPath path) {
    answeredNanos = loop.clock().nanos();
    news.noteAnswer(path, answeredNanos);
  }

  /**
   * A replica that is deleted may leave calls unanswered, and a group that ends has no successor.
   */
  @Override
  public void onNotLeading(LeaderPath path) {
    for (Map.Entry<Long, Attempt> open : List.copyOf(inFlight.entrySet())) {
      Attempt attempt = open.getValue();
      if (attempt.to().equals(path) && !attempt.pending().isWrite() && end(open.getKey())) {
        abandon(attempt.pending(), false);
      }
    }
  }

  /** Abandons what is stuck at a former leader, and reports writes that are overdue at this one. */
  private void reviewAttempts(long now) {
    for (Map.Entry<Long, Attempt> open : List.copyOf(inFlight.entrySet())) {
      PendingRequest pending = open.getValue().pending();
      long ageNanos = now - open.getValue().sentNanos();
      boolean superseded = search.leader() != null && !open.getValue().to().equals(search.leader());
      // A former leader that is alive answers a write by itself, and more definitely than we could.
      if (superseded && (!pending.isWrite() || ageNanos > SLOW_NANOS) && end(open.getKey())) {
        abandon(pending, false);
      } else if (pending.isWrite() && ageNanos > doubtNanos(pending)) {
        abandon(pending, false);
      } else if (isStuckMiss(open.getValue(), now) && end(open.getKey())) {
        doubt(open.getValue(), true);
        abandon(pending, false);
      }
    }
    flush();
  }

  private boolean isStuckMiss(Attempt attempt, long now) {
    long heardNanos =
        attempt.pending().request instanceof ReadEach ? readAnsweredNanos : answeredNanos;
    return attempt.pending().isMiss()
        && Math.min(now - attempt.sentNanos(), now - heardNanos) >= CALL_TIMEOUT.toNanos();
  }

  /** A large write gets longer, or on a slow machine each resend would be doubted in its turn. */
  private static long doubtNanos(PendingRequest write) {
    return CALL_TIMEOUT.toNanos() + NANOS_PER_BYTE * write.writeBytes();
  }

  /** C6: a write that may have been taken is never sent again from here. */
  private void abandon(PendingRequest pending, boolean hadNoEffect) {
    if (pending.isWrite() && !hadNoEffect) {
      pending.reply.complete(new InDoubt());
    } else if (!pending.parts.isEmpty()) {
      pending.parts.forEach(listener::retry);
    } else if (!pending.reply.isDone()) {
      listener.retry(pending);
    }
  }

  /** Returns false if the attempt had been given up already. */
  private boolean end(long id) {
    Attempt attempt = inFlight.remove(id);
    if (attempt != null && attempt.pending().isRead() && !attempt.pending().isMiss()) {
      readsInFlight--;
    } else if (attempt != null && attempt.pending().isWrite()) {
      window.ended(attempt.pending().writeBytes(), attempt.sentNanos(), loop.clock().nanos());
    }
    return attempt != null;
  }
}
