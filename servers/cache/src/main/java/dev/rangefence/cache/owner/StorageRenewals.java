package dev.rangefence.cache.owner;

import dev.rangefence.cache.owner.HeldLease.Moment;
import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Clock;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Asks storage whether this server's guards still stand, wherever the controllers cannot say (L10,
 * L12). It asks nothing while a leader that storage has vouched for renews on time. One loop only.
 *
 * <p>Outside the controllers' term it asks in <em>rounds</em>, with a question for each storage
 * group. A round speaks for the tenures that served when it was sent. That is all of them, since
 * none begins to serve outside the term, and one that begins within it is safe for longer than any
 * earlier round could promise. {@link Fallbacks} are the exception, and have their own questions in
 * each round. A round extends the lease, and suspends what it has not confirmed. It waits for a
 * group until the lease is about to lapse, and after that only once the group has answered again.
 *
 * <p>Within the term it asks only about what is suspended.
 */
final class StorageRenewals {
  /** Rounds begin this long before the term ends, so that the way to storage is open by then. */
  private static final long LEAD_NANOS = Duration.ofMillis(300).toNanos();

  /** More than a tick: with less than this left, the next tick could find the lease lapsed. */
  private static final long LAST_CALL_NANOS = Duration.ofMillis(150).toNanos();

  /** Every group has at least this long to answer. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(150).toNanos();

  /** A round that every group confirms within this time is followed by a rest. */
  private static final long QUICK_NANOS = Duration.ofMillis(50).toNanos();

  /** The third tick after it sends the next round, which makes two for each fence's grace. */
  private static final long REST_NANOS = Duration.ofMillis(250).toNanos();

  /** Questions to one group overlap, so that one slow answer need not end in a lapse. */
  private static final int MAX_OPEN = 4;

  /** Questions about more than this are slow by their own size, and do not overlap. */
  private static final int MAX_OPEN_INTERVALS = 4096;

  /** What storage is asked about positions that answer together. */
  static final class Question {
    private final List<Interval> intervals;
    private final Supplier<CompletableFuture<Boolean>> ask;
    private final Runnable onConfirmed;

    /** Names the group from one round to the next. A wrong name costs time, but not safety. */
    private final long group;

    /**
     * @param ask says whether their guards stand, and fails if storage does not say
     * @param onConfirmed runs once the lease rests on a yes
     */
    Question(
        List<Interval> intervals, Supplier<CompletableFuture<Boolean>> ask, Runnable onConfirmed) {
      this.intervals = intervals;
      this.ask = ask;
      this.onConfirmed = onConfirmed;
      this.group = intervals.getFirst().first();
    }
  }

  private static final class Round {
    final Moment sent;
    final Set<Question> confirmed = new LinkedHashSet<>();
    final List<Question> questions;

    /** What it does not ask about, since a no there would suspend the rest of that group. */
    final List<Interval> denied;

    /** The questions that it waits for, and that have had no answer. */
    final Set<Question> awaited = new LinkedHashSet<>();

    int open;

    Round(Moment sent, List<Question> questions, List<Interval> denied) {
      this.denied = denied;
      this.sent = sent;
      this.questions = questions;
    }
  }

  private final Clock clock;
  private final Store store;
  private final Tenures tenures;
  private final Fallbacks fallbacks;
  private final Suspensions suspensions;
  private final Supplier<List<Interval>> denied;

  /** Oldest first. */
  private final List<Round> rounds = new ArrayList<>();

  private final Map<Long, Integer> openByGroup = new HashMap<>();
  private final Set<Long> silentGroups = new HashSet<>();

  /** Counts the times that a term began after the last had run out. */
  private long revivals;

  private long restUntilNanos;
  private boolean lastFailed;
  private volatile boolean cutOff;

  StorageRenewals(
      Clock clock,
      Store store,
      Tenures tenures,
      Fallbacks fallbacks,
      Suspensions suspensions,
      Supplier<List<Interval>> denied) {
    this.denied = denied;
    this.clock = clock;
    this.store = store;
    this.tenures = tenures;
    this.fallbacks = fallbacks;
    this.suspensions = suspensions;
    this.restUntilNanos = clock.nanos();
  }

  /**
   * Whether the lease has lapsed with neither the controllers nor storage answering. Any thread.
   */
  boolean isCutOff() {
    return cutOff;
  }

  /**
   * A leader that storage has not vouched for everywhere may have forgotten that this lease was
   * ended (I4, I7). No leader can have ended one whose term has never run out, and nobody else has
   * yet served what is valid on storage's word. All else waits for storage.
   */
  void beforeRenewal(HeldLease lease, boolean vouched) {
    rounds.clear();
    if (lease.termNanosLeft() <= 0) {
      revivals++;
      if (!vouched) {
        List<Interval> covered = lease.isValid() ? tenures.unbroken() : List.of();
        suspensions.suspend(Suspensions.without(List.of(Interval.ALL), covered), lease);
      }
    }
  }

  /**
   * A reply that was held up for longer than its term proves nothing, and storage's word on other
   * positions may be keeping the lease valid.
   */
  void afterRenewal(HeldLease lease, boolean vouched) {
    if (vouched && lease.termNanosLeft() > 0) {
      suspensions.resume(List.of(Interval.ALL));
    }
  }

  /** Call it ten times a second. */
  void tick(HeldLease lease, HolderId holder) {
    if (lease.termNanosLeft() > LEAD_NANOS || lease.isEnded()) {
      rounds.clear();
      silentGroups.clear();
      lastFailed = false;
      cutOff = false;
      if (!lease.isEnded()) {
        questions(holder, suspensions.resumable()).forEach(each -> askWithinTerm(lease, each));
      }
      return;
    }
    if (lease.nanosLeft() < LAST_CALL_NANOS) {
      rounds.reversed().stream()
          .filter(round -> clock.nanos() - round.sent.nanos() >= PATIENCE_NANOS)
          .filter(round -> !round.confirmed.isEmpty())
          .findFirst()
          .ifPresent(round -> close(round, lease));
    }
    boolean sent = sendRound(lease, holder);
    cutOff = !lease.isValid() && (!sent || lastFailed);
  }

  private List<Question> questions(HolderId holder, List<Interval> intervals) {
    return store.byGroup(intervals).stream()
        .map(share -> new Question(share, () -> store.isGuardedFor(holder, share), () -> {}))
        .toList();
  }

  /**
   * The leader that began this term came after any that it has forgotten. So if one of those let
   * another server in, that server's guard was in before this question.
   */
  private void askWithinTerm(HeldLease lease, Question question) {
    long revival = revivals;
    if (openAt(question) == 0) {
      send(question)
          .thenAccept(stand -> {
            if (stand && revival == revivals && lease.termNanosLeft() > 0) {
              suspensions.resume(question.intervals);
            }
          });
    }
  }

  /** Returns false if the last questions to some group must be answered first. */
  private boolean sendRound(HeldLease lease, HolderId holder) {
    List<Question> all = new ArrayList<>(fallbacks.questions(lease));
    if (all.isEmpty() && clock.nanos() - restUntilNanos < 0 && lease.nanosLeft() > REST_NANOS) {
      return true;
    }
    List<Interval> fallenBack = all.stream().flatMap(each -> each.intervals.stream()).toList();
    List<Interval> leftOut = denied.get();
    List<Interval> served =
        Suspensions.without(Suspensions.without(tenures.unbroken(), fallenBack), leftOut);
    all.addAll(questions(holder, served));
    int maxOpen = Math.min(MAX_OPEN, 1 + MAX_OPEN_INTERVALS / Math.max(1, served.size()));
    if (all.stream().anyMatch(question -> isAwaited(question) && openAt(question) >= maxOpen)) {
      return false;
    }
    Round round = new Round(Moment.now(clock), all, leftOut);
    for (Question question : all) {
      if (openAt(question) < maxOpen) {
        ask(round, question, lease);
      }
    }
    if (round.open > 0) {
      rounds.add(round);
    }
    rounds.removeIf(old -> old.open == 0 && old.confirmed.isEmpty());
    return round.open > 0 || all.isEmpty();
  }

  private void ask(Round round, Question question, HeldLease lease) {
    if (isAwaited(question)) {
      round.awaited.add(question);
    }
    round.open++;
    send(question)
        .whenComplete((stand, failure) -> {
          round.open--;
          lastFailed = failure != null;
          if (failure == null) {
            round.awaited.remove(question);
            if (stand) {
              round.confirmed.add(question);
              silentGroups.remove(question.group);
            }
            if (round.awaited.isEmpty() && !round.confirmed.isEmpty() && rounds.contains(round)) {
              close(round, lease);
            }
          }
        });
  }

  private CompletableFuture<Boolean> send(Question question) {
    openByGroup.merge(question.group, 1, Integer::sum);
    return question
        .ask
        .get()
        .whenComplete((_, _) ->
            openByGroup.computeIfPresent(question.group, (_, n) -> n == 1 ? null : n - 1));
  }

  private int openAt(Question question) {
    return openByGroup.getOrDefault(question.group, 0);
  }

  private boolean isAwaited(Question question) {
    return !silentGroups.contains(question.group);
  }

  private void close(Round round, HeldLease lease) {
    rounds.subList(0, rounds.indexOf(round) + 1).clear();
    if (round.confirmed.size() == round.questions.size()
        && clock.nanos() - round.sent.nanos() < QUICK_NANOS) {
      restUntilNanos = round.sent.nanos() + REST_NANOS;
    }
    // A group that was not waited for may have answered an earlier round since, and gets its
    // chance.
    round.awaited.forEach(question -> silentGroups.add(question.group));
    if (lease.gainsFrom(round.sent)) {
      round.questions.stream()
          .filter(question -> !round.confirmed.contains(question))
          .forEach(question -> suspensions.suspend(question.intervals, lease));
      suspensions.suspend(round.denied, lease);
      lease.guardsStood(round.sent);
      for (Question question : round.confirmed) {
        suspensions.resume(question.intervals);
        question.onConfirmed.run();
      }
    }
  }
}
