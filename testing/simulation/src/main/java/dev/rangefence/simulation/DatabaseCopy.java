package dev.rangefence.simulation;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.MemoryStorage;
import dev.rangefence.store.Store;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.CommitLevel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The tables of one copy of a database, and the commits that made them (H1). */
final class DatabaseCopy {
  /** What a commit yielded, and its own level. */
  record Committed<R>(R result, CommitLevel level) {}

  /** Runs each task at once, so that a commit is one step. */
  private record AtOnce(Clock clock, RandomGenerator random) implements Loop {
    @Override
    public boolean inLoop() {
      return true;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      task.run();
      return Timer.NONE;
    }
  }

  /** Its futures are complete when it returns them. */
  final Store tables;

  private final Loop loop;
  private final MemoryStorage storage = new MemoryStorage();
  private final List<Consumer<DatabaseCopy>> log = new ArrayList<>();
  private final NavigableSet<Long> admissions = new TreeSet<>(List.of(0L));
  private final List<CommitLevel> accounts = new ArrayList<>();
  private final Map<Key, CommitLevel> writtenBy = new HashMap<>();
  private final Set<Map.Entry<Key, Version>> versions = new HashSet<>();
  private CommitLevel level = CommitLevel.NONE;

  DatabaseCopy(Loop loop) {
    this.loop = loop;
    this.tables = storage.open(new AtOnce(loop.clock(), loop.random()));
  }

  /** A copy that lacks the last so many commits. */
  DatabaseCopy without(int commits) {
    DatabaseCopy copy = new DatabaseCopy(loop);
    log.subList(0, Math.max(0, log.size() - commits)).forEach(commit -> commit.accept(copy));
    return copy;
  }

  CommitLevel level() {
    return level;
  }

  /** The commit that a read of {@code key} rests on. */
  CommitLevel levelOf(Key key) {
    return writtenBy.getOrDefault(key, CommitLevel.NONE);
  }

  /** Every version that each key has had here. */
  Set<Map.Entry<Key, Version>> versions() {
    return versions;
  }

  long admissionUpTo(long wanted) {
    return admissions.headSet(wanted, true).last();
  }

  Committed<WriteResult> write(Write write, int slot) {
    log.add(copy -> copy.write(write, slot));
    CommitLevel own = count(slot);
    WriteResult result = tables.write(write).join();
    for (Change change : write.changes()) {
      if (result instanceof WriteResult.Applied
          && versions.add(Map.entry(change.key(), write.version()))) {
        writtenBy.put(change.key(), own);
      }
    }
    return new Committed<>(result, own);
  }

  Committed<InstallResult> install(Interval interval, Token token, HolderId holder, int slot) {
    log.add(copy -> copy.install(interval, token, holder, slot));
    return new Committed<>(tables.install(interval, token, holder).join(), count(slot));
  }

  void admit(Token fresh) {
    log.add(copy -> copy.admit(fresh));
    countAdmission(fresh);
  }

  void beginLife(long life, Token floor) {
    log.add(copy -> copy.beginLife(life, floor));
    countAdmission(floor);
    level = new CommitLevel(life, level.counts());
    tables.install(Interval.ALL, floor, HolderId.NOBODY).join();
    storage.dropGuards();
  }

  boolean accountsFor(CommitLevel wanted) {
    return accounts.stream()
        .anyMatch(each ->
            each.commitsBehind(wanted) == 0
                && each.lastAdmission()
                    <= wanted.lastAdmission() + CommitLevel.RISE_WITHIN_ADMISSION);
  }

  /** It is no counted commit, so a copy has it if it has the one before. */
  void giveUp(CommitLevel lost) {
    accounts.add(lost);
    if (!log.isEmpty()) {
      log.add(log.removeLast().andThen(copy -> copy.giveUp(lost)));
    }
  }

  private void countAdmission(Token token) {
    accounts.add(level);
    level = level.withLastAdmission(Math.max(level.lastAdmission() + 1, token.value()));
    admissions.add(level.lastAdmission());
  }

  private CommitLevel count(int slot) {
    long count = slot < level.counts().size() ? level.counts().get(slot) : 0;
    CommitLevel own = CommitLevel.of(level.life(), slot, count + 1);
    level = level.max(own);
    return own;
  }
}
