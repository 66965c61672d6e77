package dev.rangefence.storage.tablet;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Key;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.raft.disk.FileCheck;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.tablet.Command.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's state machine. The engine always holds the state after some whole number of entries,
 * and says after which, so it needs no log of its own and a snapshot can be taken at leisure.
 */
public final class TabletMachine implements StateMachine<Command, Result> {
  private static final Codec<Command> CODEC = Format1.orOlder(Codec.of(Command.class));

  private final int group;
  private final Engine.Opener engines;
  private final Executor lookUps;
  private final Consumer<Boolean> onLeading;
  private final List<KeptRecords> kept = new ArrayList<>();
  private Tablets tablets = new Tablets();
  private Unrecorded unrecorded = new Unrecorded(0);
  private @Nullable Engine engine;
  private @Nullable Edits openEdits;

  /** {@code lookUps} runs the reads that applies need, up to 16 at a time. */
  public TabletMachine(
      int group, Engine.Opener engines, Executor lookUps, Consumer<Boolean> onLeading) {
    this.lookUps = lookUps;
    this.group = group;
    this.engines = engines;
    this.onLeading = onLeading;
  }

  /** Empty while the machine is closed. A restore replaces it, so do not keep it. */
  public Tablets tablets() {
    return tablets;
  }

  /** A restore replaces it, so do not keep it. */
  public Unrecorded unrecorded() {
    return unrecorded;
  }

  /** The records as of the same entry as {@link #tablets}. The caller must close them. */
  public Records records() {
    return new Records(engine().view());
  }

  /** Like {@link #records}, on the terms of {@link Engine#memoryView}. */
  public Records recordsInMemory() {
    return new Records(engine().memoryView());
  }

  /** Like {@link #records}, for a caller that needs them long. It must {@link #release} them. */
  public KeptRecords keepRecords() {
    kept.add(new KeptRecords(engine().view()));
    return kept.getLast();
  }

  public void release(KeptRecords records) {
    records.close();
    kept.remove(records);
  }

  @Override
  public CompletableFuture<?> prepare(Command command) {
    return edits().lookUpEarly(keysOf(command));
  }

  /** The records whose heads {@code command} may need. */
  private static List<Key> keysOf(Command command) {
    return switch (command) {
      case Command.Changes changes -> {
        List<Key> keys = new ArrayList<>(changes.writes().size());
        changes.writes().forEach(write -> write.changes().forEach(it -> keys.add(it.key())));
        yield keys;
      }
      case Command.Import page -> page.records().stream().map(RecordCopy::key).toList();
      case Command.ForgetTombstones(List<Key> keys) -> keys;
      default -> List.of();
    };
  }

  @Override
  public Codec<Command> codec() {
    return CODEC;
  }

  @Override
  public boolean needsRoom(Command command) {
    return command.needsRoom();
  }

  /** A snapshot waits for the engine's flush, and a bulk load should not wait for that. */
  @Override
  public long logBytesPerSnapshot() {
    return 512 << 20;
  }

  @Override
  public void open(Path folder) throws IOException {
    engine = engines.open(folder);
    load();
  }

  @Override
  public long appliedIndex() {
    return tablets.appliedIndex();
  }

  @Override
  public List<Result> apply(List<Entry<Command>> entries) {
    List<Result> results = new ArrayList<>(entries.size());
    Edits edits = edits();
    for (Entry<Command> entry : entries) {
      results.add(Rules.apply(entry.command(), group, tablets, edits));
      edits.forgetLookUps(() -> keysOf(entry.command()));
      tablets.noteApplied(entry.index());
      if (entry.command() instanceof Command.Changes changes) {
        changes.writes().forEach(write -> unrecorded.noteWrite(write.position(), entry.index()));
      }
      // Other commands may delete whole ranges, which later entries could not see in the edits.
      if (!(entry.command() instanceof Command.Changes) || results.size() == entries.size()) {
        tablets.store(edits);
        edits.commit();
      }
    }
    engine().noteLiveBytes(tablets.bytes());
    return results;
  }

  @Override
  public SnapshotWriter snapshot() {
    return engine()::checkpoint;
  }

  @Override
  public boolean readsHang() {
    return engines.readsHang();
  }

  @Override
  public FileCheck fileCheck() {
    return engines.fileCheck();
  }

  @Override
  public void restore(Path folder) throws IOException {
    List.copyOf(kept).forEach(this::release);
    engine().restore(folder);
    load();
  }

  @Override
  public void onLead() {
    onLeading.accept(true);
  }

  @Override
  public void onStepDown() {
    if (openEdits != null) {
      openEdits.forgetLookUps();
    }
    onLeading.accept(false);
  }

  @Override
  public void close() {
    List.copyOf(kept).forEach(this::release);
    if (engine != null) {
      engine.close();
      engine = null;
      openEdits = null;
    }
    tablets = new Tablets();
  }

  private void load() throws IOException {
    openEdits = new Edits(engine(), lookUps);
    try (Engine.View view = engine().view()) {
      tablets = Tablets.load(view);
      unrecorded = new Unrecorded(tablets.appliedIndex());
      engine().noteLiveBytes(tablets.bytes());
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private Edits edits() {
    return requireNonNull(openEdits, "the machine is closed");
  }

  private Engine engine() {
    return requireNonNull(engine, "the machine is closed");
  }
}
