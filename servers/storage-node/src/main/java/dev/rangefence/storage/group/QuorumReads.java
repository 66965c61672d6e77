package dev.rangefence.storage.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.storage.tablet.Records;
import dev.rangefence.storage.tablet.Tablet;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.HighestToken;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.StorageMessage.Found;
import dev.rangefence.store.replicated.StorageMessage.FoundEach;
import dev.rangefence.store.replicated.StorageMessage.Highest;
import dev.rangefence.store.replicated.StorageMessage.Later;
import dev.rangefence.store.replicated.StorageMessage.ListKeys;
import dev.rangefence.store.replicated.StorageMessage.Listed;
import dev.rangefence.store.replicated.StorageMessage.Read;
import dev.rangefence.store.replicated.StorageMessage.ReadEach;
import dev.rangefence.store.replicated.StorageMessage.ReadGuards;
import dev.rangefence.store.replicated.StorageMessage.ReadVersions;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Scan;
import dev.rangefence.store.replicated.StorageMessage.Scanned;
import dev.rangefence.store.replicated.StorageMessage.Shed;
import dev.rangefence.store.replicated.StorageMessage.Versions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's reads (G8). Each waits for a barrier that began after it arrived, and only then looks
 * for its tablet. A replica that is deposed or still recovering fails the barrier, so it can never
 * report a key absent that it merely has not heard of. An owner's question may let the leader's
 * lease stand in for the barrier (G14). A reply that shows records goes through {@link
 * HeldReplies}.
 *
 * <p>The queue for the reading threads is bounded in time, however many callers there are. While it
 * stands, reads of values and pages are refused at once. Versions and scans are let in, since their
 * callers ask for few at a time, and a refused version costs a value later. No thread is given a
 * read whose caller has stopped waiting.
 */
final class QuorumReads {
  private static final int MAX_OPEN_KEYS = 16_384;

  /**
   * Cache servers' windows mostly keep the queue shorter, which costs storage less than refusals.
   */
  private static final long STANDING_NANOS = Duration.ofMillis(500).toNanos();

  /** For how long a store waits for an answer, if it does not say. */
  private static final long USUAL_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Reply OVERLOADED = new Shed(WriteResult.Reason.OVERLOADED);

  /** Keys that share a view and a thread. A few at a time, as any of them may wait for the disk. */
  private static final int CHUNK = 16;

  private static final int MAX_RUNNING_CHUNKS = 8;
  private static final int MAX_BRIEF_KEYS = 16;

  /**
   * @param shown the entry that must be on record before the reply, if it were made now, may leave.
   *     Zero for an answer about guards, which shows no record
   */
  private record Open(
      List<Long> positions,
      LongSupplier shown,
      boolean brief,
      Supplier<Function<Records, Reply>> plan,
      Wait stay,
      CompletableFuture<Reply> reply) {}

  /** When a read reached this node, and for how long after that its answer is of use. */
  private record Wait(long sinceNanos, long timeoutNanos) {
    boolean isOver(long nowNanos) {
      return nowNanos - sinceNanos > timeoutNanos;
    }
  }

  private record Job(Open open, long shown, Function<Records, Reply> work) {}

  private final LeaderTerm term;
  private final Supplier<Reply> notLeader;
  private final FloorlessTokens floorlessTokens;
  private final Deque<Open> confirmed = new ArrayDeque<>();
  private List<Open> arrived = new ArrayList<>();
  private int openKeys;
  private int runningChunks;

  QuorumReads(LeaderTerm term, Supplier<Reply> notLeader) {
    this.term = term;
    this.notLeader = notLeader;
    this.floorlessTokens =
        new FloorlessTokens(tablets ->
            term.read(records ->
                tablets.stream().collect(toMap(tablet -> tablet, records::highestToken))));
  }

  CompletableFuture<Reply> read(Read read, long arrivedNanos) {
    return admitUnlessStanding(
        List.of(read.key().position()),
        read.byLease(),
        new Wait(arrivedNanos, USUAL_TIMEOUT_NANOS),
        () -> records -> new Found(records.read(read.key())));
  }

  /**
   * A value fills the cache even if its reader has left. So a short timeout counts only once the
   * queue stands, and a caller may take any refusal for a sign of overload.
   */
  CompletableFuture<Reply> readEach(ReadEach each, long arrivedNanos) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(each.timeoutMillis());
    return admitUnlessStanding(
        each.keys().stream().map(Key::position).toList(),
        true,
        new Wait(arrivedNanos, Math.max(STANDING_NANOS, timeoutNanos)),
        () -> records -> readPageOf(each.keys(), records));
  }

  private static Reply readPageOf(List<Key> keys, Records records) {
    List<Stored> found = new ArrayList<>(keys.size());
    do {
      found.add(records.read(keys.get(found.size())));
    } while (found.size() < keys.size() && records.valueBytesRead() < Page.TARGET_BYTES);
    return new FoundEach(found);
  }

  CompletableFuture<Reply> versions(ReadVersions read) {
    return admit(
        read.keys().stream().map(Key::position).toList(),
        read.keys().size() <= MAX_BRIEF_KEYS,
        read.byLease(),
        usualWait(),
        () -> {
          List<Key> keys = read.keys();
          List<Token> guards = keys.stream().map(this::guardOf).toList();
          return records ->
              new Versions(
                  IntStream.range(0, keys.size())
                      .mapToObj(i -> records.stamp(keys.get(i), guards.get(i)))
                      .toList());
        });
  }

  private Token guardOf(Key key) {
    return requireNonNull(term.tablets().at(key.position())).guardOrFloor(key.position());
  }

  CompletableFuture<Reply> list(ListKeys list) {
    return admitUnlessStanding(
        List.of(list.prefix().position()),
        false,
        usualWait(),
        () -> {
          Token guard = guardOf(list.prefix());
          return records ->
              new Listed(
                  new StampedPage(
                      records.list(list.prefix(), list.after(), list.limit()),
                      list.stamped()
                          ? records.absences(list.prefix().position(), guard)
                          : Stamp.UNKNOWN_ABSENCE));
        });
  }

  /** Speaks for the tablets that reach into {@code window}, if {@code position} is here. */
  CompletableFuture<Reply> highestToken(long position, Interval window) {
    return admitAhead(
        position,
        () -> {
          List<Tablet> owned =
              term.tablets().all().stream()
                  .filter(tablet ->
                      tablet.phase().isOwned() && tablet.bounds().intersection(window) != null)
                  .toList();
          List<Interval> bounds = owned.stream().map(Tablet::bounds).toList();
          Token known = owned.stream().map(Tablet::highestToken).reduce(Token.NONE, Token::max);
          // A tablet that has lost its floor knows no token but those of its records. It must
          // answer, since it gets a floor only from controllers that storage has vouched for.
          List<Interval> floorless =
              owned.stream().filter(Tablet::isFloorLost).map(Tablet::bounds).toList();
          Token written = floorlessTokens.highestIn(floorless, term.tablets().floorLostAt());
          return written == null
              ? new Later()
              : new Highest(new HighestToken(known.max(written), bounds));
        });
  }

  CompletableFuture<Reply> guards(ReadGuards read) {
    return admitAhead(read.intervals().getFirst().first(), () -> term.tablets().answer(read));
  }

  /**
   * A lease that lapses sends all its server's reads here (L10), and controllers that have just
   * started renew none until they are vouched for (I4). So those questions have room of their own,
   * and wait for no thread.
   */
  private CompletableFuture<Reply> admitAhead(long position, Supplier<Reply> answer) {
    Supplier<Function<Records, Reply>> plan =
        () -> {
          Reply reply = answer.get();
          return _ -> reply;
        };
    return admit(
        new Open(List.of(position), () -> 0, true, plan, usualWait(), new CompletableFuture<>()),
        false,
        2 * MAX_OPEN_KEYS);
  }

  CompletableFuture<Reply> scan(Scan scan) {
    Cursor cursor = scan.cursor();
    long first = cursor.interval().first();
    return admit(
        first,
        () -> term.unrecorded().behind(cursor.interval()),
        () -> {
          long last =
              Math.min(
                  cursor.interval().last(),
                  requireNonNull(term.tablets().at(first)).bounds().last());
          return records -> new Scanned(records.page(cursor, last, scan.values()));
        });
  }

  private CompletableFuture<Reply> admit(
      long position, LongSupplier shown, Supplier<Function<Records, Reply>> plan) {
    return admit(
        new Open(List.of(position), shown, false, plan, usualWait(), new CompletableFuture<>()),
        false,
        MAX_OPEN_KEYS);
  }

  private Wait usualWait() {
    return new Wait(term.loop.clock().nanos(), USUAL_TIMEOUT_NANOS);
  }

  private CompletableFuture<Reply> admitUnlessStanding(
      List<Long> positions, boolean byLease, Wait stay, Supplier<Function<Records, Reply>> plan) {
    // With no queue for the threads, it may itself have stood in one for the group's loop.
    Wait longest = confirmed.isEmpty() ? stay : confirmed.element().stay();
    return term.loop.clock().nanos() - longest.sinceNanos() > STANDING_NANOS
        ? completedFuture(OVERLOADED)
        : admit(positions, false, byLease, stay, plan);
  }

  /**
   * @param brief whether the work is tried on the loop first, since it takes less time than a trip
   *     to another thread, and need not queue behind reads that wait for the disk
   * @param plan runs on the loop, once all of {@code positions} are known to be here
   */
  private CompletableFuture<Reply> admit(
      List<Long> positions,
      boolean brief,
      boolean byLease,
      Wait stay,
      Supplier<Function<Records, Reply>> plan) {
    LongSupplier shown = () -> term.unrecorded().behind(positions);
    return admit(
        new Open(positions, shown, brief, plan, stay, new CompletableFuture<>()),
        byLease,
        MAX_OPEN_KEYS);
  }

  private CompletableFuture<Reply> admit(Open open, boolean byLease, int maxOpenKeys) {
    List<Long> positions = open.positions();
    if (openKeys + positions.size() > maxOpenKeys) {
      return completedFuture(OVERLOADED);
    }
    openKeys += positions.size();
    if (byLease && term.replica.leadsByLease()) {
      answerOrQueue(open);
      if (!confirmed.isEmpty()) {
        term.loop.execute(this::startChunks); // Reads that arrive together then share a thread.
      }
    } else {
      if (arrived.isEmpty()) {
        term.loop.execute(this::confirm);
      }
      arrived.add(open);
    }
    return open.reply().whenComplete((_, _) -> openKeys -= positions.size());
  }

  private void confirm() {
    List<Open> batch = arrived;
    arrived = new ArrayList<>();
    term.replica
        .barrier()
        .thenAccept(leads -> {
          if (leads) {
            batch.forEach(this::answerOrQueue);
            startChunks();
          } else {
            batch.forEach(open -> open.reply().complete(notLeader.get()));
          }
        });
  }

  private void answerOrQueue(Open open) {
    Reply reply =
        open.brief() && refusal(open) == null ? term.readFromMemory(open.plan().get()) : null;
    if (reply == null) {
      confirmed.add(open);
    } else {
      term.heldReplies.send(open.shown().getAsLong(), reply, open.reply());
    }
  }

  private void startChunks() {
    while (runningChunks < MAX_RUNNING_CHUNKS && !confirmed.isEmpty()) {
      long nowNanos = term.loop.clock().nanos();
      List<Job> chunk = new ArrayList<>();
      int keys = 0;
      while (keys < CHUNK && !confirmed.isEmpty()) {
        Open open = confirmed.remove();
        Reply refusal = open.stay().isOver(nowNanos) ? OVERLOADED : refusal(open);
        if (refusal == null) {
          keys += open.positions().size();
          chunk.add(new Job(open, open.shown().getAsLong(), open.plan().get()));
        } else {
          open.reply().complete(refusal);
        }
      }
      if (!chunk.isEmpty()) {
        run(chunk);
      }
    }
  }

  private @Nullable Reply refusal(Open open) {
    if (term.isOver()) {
      return notLeader.get();
    }
    for (long position : open.positions()) {
      if (term.tablets().owned(position) == null) {
        return term.tablets().turnAway(position);
      }
    }
    return term.heldReplies.isHopeless(open.shown().getAsLong()) ? new Later() : null;
  }

  private void run(List<Job> chunk) {
    runningChunks++;
    term.read(records -> work(chunk, records))
        .whenComplete((replies, _) -> {
          for (int i = 0; i < chunk.size(); i++) {
            Open open = chunk.get(i).open();
            if (replies == null) {
              open.reply().complete(new Later());
            } else if (i < replies.size()) {
              term.heldReplies.send(chunk.get(i).shown(), replies.get(i), open.reply());
            } else {
              confirmed.add(open);
            }
          }
          runningChunks--;
          startChunks();
        });
  }

  /** Stops early at large values, so that a few hundred of them cannot fill the heap. */
  private static List<Reply> work(List<Job> chunk, Records records) {
    List<Reply> replies = new ArrayList<>();
    while (replies.size() < chunk.size() && records.valueBytesRead() < Page.TARGET_BYTES) {
      replies.add(chunk.get(replies.size()).work().apply(records));
    }
    return replies;
  }
}
