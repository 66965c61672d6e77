package dev.rangefence.storage.tablet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Key;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.engine.NotInMemoryException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads heads before their entries are applied, so that the group's loop need not wait for the
 * disk. Those that are not in memory are read side by side, on other threads.
 *
 * <p>A head that was read early is right until its record changes. So whatever changes a record
 * must first {@link #take} or {@link #forget} its look-up, finished or not.
 */
final class LookUps {
  /** Enough to keep a solid-state disk's queue full. */
  private static final int AT_ONCE = 16;

  /** Most are in the page cache, and take less time than waking a thread. */
  private static final int LEAST_PER_THREAD = 8;

  private static final class LookUp {
    final byte[] row;
    byte @Nullable [] found;
    volatile boolean finished;

    LookUp(Key key) {
      row = Rows.row(Rows.HEAD, key);
    }

    void readFrom(Engine.View view) {
      found = view.get(row);
      finished = true;
    }
  }

  private final Engine engine;
  private final Executor workers;
  private final Map<Key, LookUp> open = new HashMap<>();

  /** The end of each line of work, the least recently lengthened first. */
  private final Deque<CompletableFuture<Void>> lines =
      new ArrayDeque<>(Collections.nCopies(AT_ONCE, completedFuture(null)));

  LookUps(Engine engine, Executor workers) {
    this.engine = engine;
    this.workers = workers;
  }

  /** Call it only while the engine has every change so far. It may complete on any thread. */
  CompletableFuture<Void> begin(List<Key> keys) {
    List<LookUp> wanted = new ArrayList<>(keys.size());
    for (Key key : keys) {
      open.computeIfAbsent(
          key,
          _ -> {
            wanted.add(new LookUp(key));
            return wanted.getLast();
          });
    }
    List<LookUp> rest = wanted.subList(readFromMemory(wanted), wanted.size());
    return rest.isEmpty() ? completedFuture(null) : readOnWorkers(rest);
  }

  /** The head's row, which is read here and now unless a look-up has finished. */
  byte @Nullable [] take(Key key) {
    LookUp early = open.remove(key);
    return early != null && early.finished ? early.found : engine.get(Rows.row(Rows.HEAD, key));
  }

  void forget(Key key) {
    open.remove(key);
  }

  void forgetAll() {
    open.clear();
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  /** Says how many it read. A failure costs more than a read, so it stops at the first. */
  private int readFromMemory(List<LookUp> wanted) {
    int read = 0;
    try (Engine.View memory = engine.memoryView()) {
      for (; read < wanted.size(); read++) {
        wanted.get(read).readFrom(memory);
      }
      return read;
    } catch (NotInMemoryException e) {
      return read;
    }
  }

  private CompletableFuture<Void> readOnWorkers(List<LookUp> wanted) {
    Engine.View view = engine.view();
    int each = Math.max(LEAST_PER_THREAD, Math.ceilDiv(wanted.size(), AT_ONCE));
    List<CompletableFuture<Void>> parts = new ArrayList<>();
    for (int from = 0; from < wanted.size(); from += each) {
      List<LookUp> part = wanted.subList(from, Math.min(from + each, wanted.size()));
      parts.add(lines.remove().thenRunAsync(() -> read(part, view), workers));
      lines.add(parts.getLast().exceptionally(_ -> null));
    }
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> view.close());
  }

  /** After a failure the apply reads again, and so meets the fault where it stops the replica. */
  private static void read(List<LookUp> part, Engine.View view) {
    part.forEach(lookUp -> lookUp.readFrom(view));
  }
}
