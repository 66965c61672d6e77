package dev.rangefence.cache.keys.writes;

import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.flow.LoopDelay;
import dev.rangefence.cache.keys.flow.WriteWindow;
import dev.rangefence.cache.keys.listings.Listings;
import dev.rangefence.cache.keys.listings.Listings.Outcome;
import dev.rangefence.cache.keys.reads.KeyState;
import dev.rangefence.cache.keys.reads.KeyStates;
import dev.rangefence.cache.keys.reads.Mark;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Backoff;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.RestorableStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One storage write on its way, with one version for all its keys. It marks them all before it is
 * sent (C4), and storage applies it whole or not at all (B1).
 *
 * <p>It stands for one or more writes of the same keys, of which only the last is stored; the
 * others took effect just before it (C5). It ends when no attempt can still land, or once the range
 * cannot come back under this token (M6):
 *
 * <pre>
 * storage says   no attempt was doubtful     after a doubtful one
 * applied        committed                   committed
 * fenced         writes wait for a token     unknown
 * refused        refused                     resend
 * nothing        resend                      resend
 * </pre>
 *
 * Resending the same version is safe, because storage applies it at most once (G5, C6). A refusal
 * that may be due to one member is not passed on: the members go again, in commits of half the
 * size.
 */
public final class Commit {

  /** A write, and its changes under the version that it was given. */
  record Member(ClaimedWrite write, Write sent) {
    boolean onlyDeletes() {
      return sent.onlyDeletes();
    }
  }

  /** What the commits of one shard use. */
  public record Parts(
      Loop loop,
      LoopDelay delay,
      Tenancy tenancy,
      Ownership ownership,
      Store store,
      LongFunction<WriteWindow> windowAt,
      KeyStates states,
      Listings listings,
      Counters counters) {}

  private static final int WAITS_PER_REST = 2;
  private static final long MAX_REST_NANOS = Duration.ofMillis(25).toNanos();

  private final Parts parts;
  private final Writes writes;
  private final Tenure tenure;
  private final List<Member> members;
  private final Write write;

  /** One for each of the write's changes, in their order. */
  private final List<KeyState> states = new ArrayList<>();

  private final List<Mark> marks = new ArrayList<>(1);
  private final Backoff backoff = new Backoff(Duration.ofMillis(5), Duration.ofMillis(250));
  private boolean doubted;

  Commit(Parts parts, Writes writes, Tenure tenure, List<Member> members) {
    this.parts = parts;
    this.writes = writes;
    this.tenure = tenure;
    this.members = members;
    this.write = members.getLast().sent();
  }

  void start() {
    for (Change change : write.changes()) {
      KeyState state = parts.states().of(change.key(), tenure);
      Bytes value = change.value();
      marks.add(
          state.mark(
              value == null ? Stored.ABSENT : new Stored(write.version(), value), write.version()));
      states.add(state);
      if (value == null) {
        parts.ownership().noteDelete(write.position());
      }
    }
    parts.listings().willWrite(tenure, write);
    parts.counters().add(Count.STORAGE_WRITES);
    attempt();
  }

  private void attempt() {
    long sentNanos = parts.loop().clock().nanos();
    long hurryNanos = doubted ? 0 : members.getFirst().write().pending().hurryNanos();
    WriteWindow window = parts.windowAt().apply(write.position());
    WriteWindow.Sent sent = window.send(write.cost(), sentNanos);
    Futures.whenDone(
        parts.store().writeInTurn(members.stream().map(Member::sent).toList(), hurryNanos),
        parts.loop(),
        (result, _) -> {
          long tookNanos = parts.delay().netNanos(sentNanos, parts.loop().clock().nanos());
          window.ended(sent, tookNanos, result instanceof WriteResult.Applied);
          decide(result);
        });
  }

  private void decide(@Nullable WriteResult result) {
    switch (result) {
      case WriteResult.Applied _ -> applied();
      case WriteResult.Fenced _ -> {
        parts.ownership().guardRefused(write.position(), write.version().token());
        fenced();
      }
      case WriteResult.GuardsLost(Interval interval, Token floor) -> {
        parts.ownership().guardsLost(interval, floor);
        fenced();
      }
      case WriteResult.Refused(WriteResult.Reason reason, String cause) -> refused(reason, cause);
      case WriteResult.Doubtful _ -> doubtful();
      case null -> doubtful();
    }
  }

  private void applied() {
    for (Member member : members) {
      member.write().pending().reply(member.write().committedAs(member.sent().version()));
    }
    end(Outcome.APPLIED);
  }

  private void fenced() {
    parts.counters().add(Count.FENCED_WRITES);
    if (doubted) {
      giveUp("storage did not answer, and then fenced the write");
    } else {
      end(Outcome.NOT_APPLIED);
      members.forEach(member -> writes.route(member.write().pending()));
    }
  }

  private void refused(WriteResult.Reason reason, String cause) {
    if (reason == WriteResult.Reason.UNAVAILABLE || reason == WriteResult.Reason.REJECTED) {
      parts.ownership().storageFailed(write.position());
    } else if (reason == WriteResult.Reason.NOT_INSTALLED) {
      parts.ownership().guardRefused(write.position(), write.version().token());
    }
    if (doubted) {
      if (reason == WriteResult.Reason.REJECTED) {
        // Every resend may meet the same constraint, so only a fence can end the doubt.
        parts.ownership().retireToken(write.position(), write.version().token());
      }
      resendLater();
      return;
    }
    Refusal why =
        switch (reason) {
          case UNAVAILABLE, NOT_INSTALLED -> Refusal.UNAVAILABLE;
          case OVERLOADED -> Refusal.OVERLOADED;
          case DISK_FULL -> Refusal.STORAGE_FULL;
          case REJECTED -> Refusal.STORAGE_ERROR;
        };
    List<PendingWrite> again = new ArrayList<>();
    for (Member member : members) {
      if (mayBeAnothersFault(member, reason)) {
        again.add(member.write().pending());
      } else {
        writes.refuse(member.write().pending(), why, cause);
      }
    }
    end(Outcome.NOT_APPLIED);
    for (PendingWrite pending : again) {
      pending.limitCommitTo(members.size() / 2);
      writes.route(pending);
    }
  }

  private boolean mayBeAnothersFault(Member member, WriteResult.Reason reason) {
    return members.size() > 1
        && switch (reason) {
          case REJECTED -> true;
          case DISK_FULL -> member.onlyDeletes() && !write.onlyDeletes();
          case OVERLOADED -> isInAHurry(members.getFirst()) && !isInAHurry(member);
          case UNAVAILABLE, NOT_INSTALLED -> false;
        };
  }

  private static boolean isInAHurry(Member member) {
    return member.write().pending().hurryNanos() > 0;
  }

  private void doubtful() {
    doubted = true;
    parts.ownership().storageFailed(write.position());
    resendLater();
  }

  private void resendLater() {
    parts.loop().schedule(backoff.nextNanos(parts.loop().random()), this::resend);
  }

  private void resend() {
    boolean unbroken = parts.tenancy().isUnbroken(tenure, write.position());
    if (!unbroken
        && (parts.tenancy().isClosed() || !parts.ownership().mayServeAgain(write.position()))) {
      giveUp("storage did not answer before the range moved");
    } else if (RestorableStore.awaitsControllers(parts.store())) {
      resendLater(); // Its answer could not be shown (H8).
    } else if (!unbroken || tenure.lease().isValid()) {
      // A released range's write needs no lease, which may come back only once it has ended (M6).
      attempt();
    } else {
      resendLater(); // No write is sent under a lapsed lease (L4).
    }
  }

  private void giveUp(String reason) {
    parts.counters().add(Count.UNKNOWN_WRITES, members.size());
    members.forEach(member -> member.write().pending().reply(new Reply.Unknown(reason)));
    end(Outcome.UNKNOWN);
  }

  /** The claims go last, so that the next write finds every key as this one left it. */
  private void end(Outcome outcome) {
    parts.listings().wrote(tenure, write, outcome);
    states.forEach(outcome == Outcome.APPLIED ? KeyState::committed : KeyState::commitFailed);
    long restNanos = outcome == Outcome.APPLIED ? restNanos() : 0;
    if (restNanos > 0) {
      parts.loop().schedule(restNanos, this::release);
    } else {
      release();
    }
  }

  /**
   * Keys that are rewritten without a break are never hits, and a snapshot of two of them needs
   * round after round, each as slow as storage. So they rest for a time that suits their readers'
   * waits. Only writes that have queued and can commit as one are delayed, so their rate does not
   * fall, and slow storage gets fewer commits.
   */
  static final boolean NO_REST = System.getenv("TRIAL_NO_REST") != null;

  private long restNanos() {
    if (NO_REST) {
      return 0;
    }
    long waitNanos = 0;
    for (Mark mark : marks) {
      waitNanos = Math.max(waitNanos, mark.longestWaitNanos());
    }
    return waitNanos > 0 && members.getLast().write().hasPatientFollower()
        ? Math.min(MAX_REST_NANOS, WAITS_PER_REST * waitNanos)
        : 0;
  }

  private void release() {
    members.forEach(member -> member.write().release());
  }
}
