package dev.rangefence.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.AskWitnesses;
import dev.rangefence.store.directory.PlacementMessage.Failed;
import dev.rangefence.store.directory.PlacementMessage.Points;
import dev.rangefence.store.directory.PlacementMessage.Promises;
import dev.rangefence.store.directory.PlacementMessage.Receipt;
import dev.rangefence.store.directory.PlacementMessage.Witnessed;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the witnesses' points, and answers starting replicas from them, for one term (G11).
 *
 * <p>Stored points lag. So a question is answered only once every enrolled witness has returned a
 * receipt that was issued after it, and the result is committed. A witness that has returned no
 * recent receipt is dropped, as its lease would be. The stored points still cover every write that
 * it was told of and that some voter lacks, since a leader has those saved before it answers.
 */
final class WitnessRequests {
  private static final long DROP_AFTER_NANOS = Duration.ofSeconds(6).toNanos();

  /** Several times the pause between a witness's reports, so each live one reports within it. */
  private static final long ROUND_NANOS = Duration.ofSeconds(1).toNanos();

  /** Between commits of points that nobody waits for. */
  private static final Duration SAVE_PAUSE = Duration.ofMillis(200);

  private record Asker(String node, int group) {}

  private record Asked(long id, long atNanos) {}

  private record Waiting(
      AskWitnesses question,
      long askedNanos,
      long deadlineNanos,
      CompletableFuture<PlacementMessage> reply) {}

  private final Plan plan;
  private final Loop loop;
  private final Function<Decision, CompletableFuture<Boolean>> commit;
  private final long id;

  /** The plan's points, and those not committed yet. */
  private final Map<Integer, GroupPoint> points;

  /** The witnesses, each with the time of the latest receipt that it has returned. */
  private final Map<String, Long> receipts = new TreeMap<>();

  private final Map<Integer, Long> lastAskedNanos = new TreeMap<>();
  private final Map<Asker, Asked> asked = new HashMap<>();

  /** The replies to witnesses that are put off, until their pause ends or a question comes. */
  private final Map<Long, CompletableFuture<Void>> held = new TreeMap<>();

  private final List<Waiting> waiting = new ArrayList<>();
  private CompletableFuture<Boolean> nextSave = new CompletableFuture<>();
  private boolean saveWanted;
  private boolean saving;

  /** Whether somebody waits for the next commit, which then skips the pause after the last. */
  private boolean awaited;

  private @Nullable Timer pause;
  private long lastHeld;
  private long tickedNanos;
  private long listeningSinceNanos;

  /**
   * {@code commit} says whether the decision was applied, which also proves that this one leads.
   */
  WitnessRequests(Plan plan, Loop loop, Function<Decision, CompletableFuture<Boolean>> commit) {
    this.plan = plan;
    this.loop = loop;
    this.commit = commit;
    this.id = loop.random().nextLong();
    this.points = new TreeMap<>(plan.points.tailMap(1));
    this.tickedNanos = loop.clock().nanos();
    this.listeningSinceNanos = tickedNanos;
    plan.witnesses.forEach(witness -> receipts.put(witness, tickedNanos));
  }

  CompletableFuture<PlacementMessage> hear(String witness, Points report) {
    report.points().forEach(this::raise);
    Receipt receipt = report.receipt();
    if (receipt == null
        || receipt.leader() != id
        || loop.clock().nanos() - receipt.nanos() > DROP_AFTER_NANOS) {
      return completedFuture(promises(false, this::everyPromise));
    }
    receipts.merge(witness, receipt.nanos(), (old, now) -> now - old > 0 ? now : old);
    answerWaiting();
    Supplier<List<GroupPoint>> news = () -> askedSince(receipt.nanos());
    // A new process acts on nothing before this commit shows that it has been told every promise.
    if (!report.enrolled() || !plan.witnesses.contains(witness)) {
      return afterSaving(() -> promises(true, news));
    } else if (!news.get().isEmpty()) {
      return completedFuture(promises(true, news));
    }
    CompletableFuture<Void> due = new CompletableFuture<>();
    long number = ++lastHeld;
    held.put(number, due);
    loop.schedule(
        Math.clamp(report.pause().toNanos(), 0, ROUND_NANOS / 2),
        () -> {
          held.remove(number);
          due.complete(null);
        });
    return due.thenApply(_ -> promises(true, news));
  }

  CompletableFuture<PlacementMessage> ask(String node, AskWitnesses question) {
    long now = loop.clock().nanos();
    Asker asker = new Asker(node, question.group());
    Asked first = asked.get(asker);
    if (first == null || first.id() != question.id()) {
      first = new Asked(question.id(), now);
      asked.put(asker, first);
      lastAskedNanos.put(question.group(), now);
      raise(GroupPoint.promise(question.group(), question.term()));
      loop.schedule(Duration.ofMillis(1), () -> held.values().forEach(due -> due.complete(null)));
    }
    Waiting open =
        new Waiting(question, first.atNanos(), now + ROUND_NANOS, new CompletableFuture<>());
    waiting.add(open);
    return open.reply();
  }

  /** Placement is a witness too, and keeps the promise: one that it has dropped has made none. */
  CompletableFuture<PlacementMessage> keep(GroupPoint point) {
    if (point.term() < pointOf(point.group()).promisedTerm()) {
      return completedFuture(
          new Failed(Kind.REFUSED, "the group may have gone on in a later term"));
    }
    raise(point);
    return afterSaving(() -> new Witnessed(point));
  }

  void tick() {
    long now = loop.clock().nanos();
    if (now - tickedNanos > ROUND_NANOS) {
      listeningSinceNanos = now; // This process was paused, which is no fault of the witnesses.
    }
    tickedNanos = now;
    if (now - listeningSinceNanos > DROP_AFTER_NANOS
        && receipts.values().removeIf(nanos -> now - nanos > DROP_AFTER_NANOS)) {
      save();
    }
    answerWaiting();
  }

  private void answerWaiting() {
    long now = loop.clock().nanos();
    for (Waiting open : List.copyOf(waiting)) {
      boolean all = open.question().everyWitness();
      boolean overdue = now - open.deadlineNanos() >= 0;
      List<String> missing = unheardSince(open.askedNanos());
      // A restored plan lacks the newer witnesses, which enrol within a round.
      boolean complete = missing.isEmpty() && (!all || now - listeningSinceNanos >= ROUND_NANOS);
      if (complete || (overdue && !all)) {
        waiting.remove(open);
        // The point is taken first, so that the commit covers it.
        Witnessed answer = new Witnessed(pointOf(open.question().group()));
        afterSaving(() -> answer).thenAccept(open.reply()::complete);
      } else if (overdue) {
        waiting.remove(open);
        open.reply()
            .complete(
                new Failed(Kind.UNAVAILABLE, "the controllers wait up to 6 s for " + missing));
      }
    }
  }

  private List<String> unheardSince(long nanos) {
    return receipts.entrySet().stream()
        .filter(witness -> witness.getValue() - nanos <= 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A group that has been seeded has a log, whoever remembers it, and is never founded again. */
  private GroupPoint pointOf(int group) {
    GroupPlan planned = plan.groups.get(group);
    boolean seeded =
        planned == null ? plan.ended.contains(group) : planned.stage() != GroupPlan.Stage.FORMING;
    GroupPoint least = seeded ? GroupPoint.at(group, 1, 1) : GroupPoint.none(group);
    return least.merge(points.getOrDefault(group, least));
  }

  private Promises promises(boolean enrolled, Supplier<List<GroupPoint>> groups) {
    return new Promises(new Receipt(id, loop.clock().nanos()), enrolled, groups.get());
  }

  private List<GroupPoint> everyPromise() {
    return points.values().stream()
        .filter(point -> point.promisedTerm() > 0 || lastAskedNanos.containsKey(point.group()))
        .toList();
  }

  private List<GroupPoint> askedSince(long nanos) {
    return lastAskedNanos.entrySet().stream()
        .filter(group -> group.getValue() - nanos >= 0)
        .map(group -> pointOf(group.getKey()))
        .toList();
  }

  private void raise(GroupPoint point) {
    GroupPoint old = points.get(point.group());
    if (point.group() > 0
        && !plan.ended.contains(point.group())
        && !points.merge(point.group(), point, GroupPoint::merge).equals(old)) {
      save();
    }
  }

  private CompletableFuture<PlacementMessage> afterSaving(Supplier<PlacementMessage> reply) {
    awaited = true;
    if (pause != null) {
      pause.cancel();
      pause = null;
      loop.execute(this::submit);
    }
    return save()
        .thenApply(saved ->
            saved ? reply.get() : new Failed(Kind.UNAVAILABLE, "the controllers could not commit"));
  }

  /** Commits all that the plan lacks: at once if the last commit is a while ago, or else soon. */
  private CompletableFuture<Boolean> save() {
    saveWanted = true;
    if (!saving) {
      saving = true;
      loop.execute(this::submit);
    }
    return nextSave;
  }

  private void submit() {
    pause = null;
    saving = saveWanted;
    if (!saveWanted) {
      return;
    }
    CompletableFuture<Boolean> done = nextSave;
    nextSave = new CompletableFuture<>();
    saveWanted = false;
    awaited = false;
    points.keySet().removeAll(plan.ended);
    commit
        .apply(
            new Decision.Witnessed(
                points.values().stream()
                    .filter(m -> !m.equals(plan.points.get(m.group())))
                    .toList(),
                receipts.keySet().stream().filter(w -> !plan.witnesses.contains(w)).toList(),
                plan.witnesses.stream().filter(w -> !receipts.containsKey(w)).toList()))
        .thenAccept(saved -> {
          pause = loop.schedule(awaited ? Duration.ZERO : SAVE_PAUSE, this::submit);
          done.complete(saved);
        });
  }
}
