package dev.rangefence.simulation;

import static dev.rangefence.simulation.Violation.Check.ONE_INSTANT;
import static dev.rangefence.simulation.Violation.Check.WHOLE_BATCH;

import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.verify.history.RecordedBatch;
import dev.rangefence.verify.history.RecordedRead;
import dev.rangefence.verify.history.Recorder;
import dev.rangefence.verify.load.RecordedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One client's calls. Each goes into the history, and is held to the oracle's timeline at once. */
final class SimClient {
  private static final Duration MAX_THOUGHT = Duration.ofMillis(30);

  final SimProcess process;
  final RangefenceClient api;

  private final Workload workload;
  private final RecordedClient recorded;
  private final Timeline timeline;
  private final RandomGenerator random;
  private final Tally tally;
  private final Map<Key, Condition> lastSeen = new HashMap<>();

  SimClient(SimProcess process, RangefenceClient api, Workload workload, Recorder recorder) {
    this.process = process;
    this.api = api;
    this.workload = workload;
    this.recorded = new RecordedClient(process.name(), api, recorder);
    this.timeline = workload.timeline;
    this.random = workload.random;
    this.tally = workload.tally;
  }

  CompletableFuture<List<Versioned>> read(Key first) {
    List<Key> keys = keysFrom(first);
    Observation seen = observe();
    return workload.checked(
        recorded.read(keys),
        answers -> {
          seen.read(keys, answers).require(ONE_INSTANT);
          lastSeen.put(first, Recorder.conditionOn(answers.getFirst()));
        });
  }

  /** Each run of the function must keep to one instant, also one that is given up. */
  CompletableFuture<Void> readInSteps(Key first) {
    int start = timeline.now();
    long startNanos = recorded.recorder().nanos();
    int steps = random.nextInt(2, 5);
    CompletableFuture<Void> done =
        api.snapshotAsync(view -> {
          RecordedRead record = recorded.recorder().startRead(recorded.name(), startNanos);
          Observation seen = new Observation(timeline, start);
          CompletableFuture<?> run = get(view, keysFrom(first), record, seen);
          for (int i = 1; i < steps; i++) {
            run = run.thenCompose(_ -> think()).thenCompose(_ -> step(view, record, seen));
          }
          return run.whenComplete((_, _) -> record.finish()).thenRun(() -> {});
        });
    return workload.checked(done, _ -> tally.add("read in steps"));
  }

  /** Begins some pages and some keys together, and perhaps takes a further step. */
  CompletableFuture<Void> readSideBySide(List<Prefix> prefixes) {
    int start = timeline.now();
    long startNanos = recorded.recorder().nanos();
    List<ListCursor> cursors =
        prefixes.stream().filter(_ -> random.nextBoolean()).map(ListCursor::of).toList();
    boolean pagesAlone = random.nextInt(4) != 0;
    CompletableFuture<Void> done =
        api.snapshotAsync(view -> {
          RecordedRead record = recorded.recorder().startRead(recorded.name(), startNanos);
          Observation seen = new Observation(timeline, start);
          CompletableFuture<?> keys =
              pagesAlone
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.allOf(
                      get(view, someTagged(2), record, seen), step(view, record, seen));
          CompletableFuture<?> pages =
              (pagesAlone ? keys : think()).thenCompose(_ -> listAll(view, cursors, record, seen));
          return CompletableFuture.allOf(keys, pages).whenComplete((_, _) -> record.finish());
        });
    return workload.checked(done, _ -> tally.add("read side by side"));
  }

  /** Pages through a prefix, and then perhaps writes on condition that it is unchanged. */
  CompletableFuture<?> list(Prefix prefix) {
    List<Listing> pages = new ArrayList<>();
    return listFrom(ListCursor.of(prefix).limit(random.nextInt(1, 5)), pages)
        .thenCompose(_ -> {
          if (random.nextInt(4) != 0) {
            return CompletableFuture.completedFuture(null);
          }
          return commit(
              recorded.newBatch().checkUnchanged(pages, workload.keysUnder(prefix)),
              observe().held(prefix, pages.stream().flatMap(it -> it.items().stream()).toList()));
        });
  }

  /** Writes a few keys of the tag, on condition of an empty prefix or of some of its keys. */
  CompletableFuture<BatchOutcome> batch(Prefix prefix) {
    RecordedBatch batch = recorded.newBatch();
    Observation checks = observe();
    if (random.nextInt(5) == 0) {
      batch.checkEmpty(prefix, workload.keysUnder(prefix));
      checks.held(prefix, List.of());
    } else {
      for (Key key : someTagged(random.nextInt(3))) {
        Condition condition = pickCondition(key);
        batch.check(key, condition);
        checks.met(key, condition);
      }
    }
    return commit(batch, checks);
  }

  CompletableFuture<WriteOutcome> write(Key key, Condition condition) {
    CompletableFuture<WriteOutcome> outcome =
        random.nextInt(6) == 0
            ? recorded.delete(key, condition)
            : recorded.put(key, workload.valueBytes(), condition);
    return workload.checked(
        outcome, done -> tally.add("outcome " + done.getClass().getSimpleName()));
  }

  Condition pickCondition(Key key) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> lastSeen.getOrDefault(key, Condition.ifAbsent());
      case 2 -> Condition.ifAbsent();
      case 3 -> Condition.ifPresent();
      default -> Condition.always();
    };
  }

  private CompletableFuture<BatchOutcome> commit(RecordedBatch batch, Observation checks) {
    List<Key> puts = new ArrayList<>();
    List<Key> deletes = new ArrayList<>();
    for (Key key : someTagged(random.nextInt(5))) {
      if (random.nextInt(5) < 2) {
        batch.delete(key);
        deletes.add(key);
      } else {
        batch.put(key, workload.valueBytes());
        puts.add(key);
      }
    }
    return workload.checked(
        batch.send(api::write),
        outcome -> {
          tally.add("batch " + outcome.getClass().getSimpleName());
          if (outcome instanceof BatchOutcome.Committed(Version version, List<Key> removed)) {
            Map<Key, Version> results = new TreeMap<>();
            puts.forEach(key -> results.put(key, version));
            for (Key key : deletes) {
              results.put(key, Version.ABSENT);
              checks.met(key, removed.contains(key) ? Condition.ifPresent() : Condition.ifAbsent());
            }
            if (!results.isEmpty()) {
              checks.wrote(new Timeline.Step(version, results));
            }
            checks.require(WHOLE_BATCH);
          } else if (outcome instanceof BatchOutcome.Conflict) {
            checks.negated().require(WHOLE_BATCH);
          }
        });
  }

  private CompletableFuture<?> listFrom(ListCursor cursor, List<Listing> pages) {
    Observation seen = observe();
    return workload
        .checked(
            recorded.list(cursor, workload.keysUnder(cursor.prefix())),
            page -> seen.listed(cursor, page).require(ONE_INSTANT))
        .thenCompose(page -> {
          pages.add(page);
          return page.next()
              .<CompletableFuture<?>>map(next -> listFrom(next, pages))
              .orElseGet(() -> CompletableFuture.completedFuture(null));
        });
  }

  private CompletableFuture<?> step(Snapshot view, RecordedRead record, Observation seen) {
    if (random.nextInt(3) != 0) {
      return get(view, keysFrom(workload.pickKey()), record, seen);
    }
    ListCursor cursor = ListCursor.of(workload.pickPrefix()).limit(random.nextInt(1, 5));
    return listAll(view, List.of(cursor), record, seen);
  }

  private CompletableFuture<?> listAll(
      Snapshot view, List<ListCursor> cursors, RecordedRead record, Observation seen) {
    return workload.checked(
        view.listPagesAsync(cursors),
        pages -> {
          for (int i = 0; i < pages.size(); i++) {
            ListCursor cursor = cursors.get(i);
            record.listed(cursor, pages.get(i), workload.keysUnder(cursor.prefix()));
            seen.listed(cursor, pages.get(i)).require(ONE_INSTANT);
          }
        });
  }

  private CompletableFuture<?> get(
      Snapshot view, List<Key> keys, RecordedRead record, Observation seen) {
    return workload.checked(
        view.getAllAsync(keys),
        answers -> {
          record.saw(keys, answers);
          seen.read(keys, answers).require(ONE_INSTANT);
        });
  }

  /** The time that an application takes between two steps. */
  private CompletableFuture<Void> think() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    long nanos = random.nextLong(MAX_THOUGHT.toNanos()) >> random.nextInt(12);
    process.loop().schedule(nanos, () -> done.complete(null));
    return done;
  }

  private Observation observe() {
    return new Observation(timeline, timeline.now());
  }

  private List<Key> keysFrom(Key first) {
    return Stream.concat(Stream.of(first), Stream.generate(workload::pickKey))
        .limit(random.nextInt(1, 5))
        .toList();
  }

  private List<Key> someTagged(int count) {
    List<Key> keys = new ArrayList<>(workload.tagged);
    Collections.shuffle(keys, random);
    return keys.subList(0, count);
  }
}
