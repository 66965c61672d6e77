package dev.rangefence.raft.jraft;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A machine that keeps every line, so that a lost, repeated or reordered one shows. */
class Diary implements StateMachine<Diary.Line, Integer> {
  record Line(String text, Bytes padding) {}

  private static final Codec<Line> CODEC = Codec.of(Line.class);

  final List<String> lines = new CopyOnWriteArrayList<>();
  final AtomicInteger restores = new AtomicInteger();
  final AtomicInteger leads = new AtomicInteger();
  volatile List<String> linesWhenLeadBegan = List.of();

  /** Applying waits for this, as it would for a disk that hangs. */
  volatile CompletableFuture<Void> disk = CompletableFuture.completedFuture(null);

  /** What {@link #prepare} waits for. */
  volatile CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);

  final List<String> prepared = new CopyOnWriteArrayList<>();

  volatile boolean failing;
  volatile boolean failsToPrepare;

  volatile boolean readsHang;
  final AtomicInteger failures = new AtomicInteger();

  @Override
  public Codec<Line> codec() {
    return CODEC;
  }

  @Override
  public boolean needsRoom(Line line) {
    return !line.text().startsWith("delete");
  }

  @Override
  public void open(Path folder) throws IOException {
    lines.clear();
  }

  @Override
  public CompletableFuture<?> prepare(Line line) {
    prepared.add(line.text());
    if (failsToPrepare) {
      throw new IllegalStateException("this machine is set to fail to prepare");
    }
    return reading;
  }

  @Override
  public List<Integer> apply(List<Entry<Line>> entries) throws IOException {
    disk.join();
    if (failing) {
      failures.incrementAndGet();
      throw new IOException("this machine is set to fail");
    }
    List<Integer> numbers = new ArrayList<>();
    for (Entry<Line> entry : entries) {
      lines.add(entry.command().text());
      numbers.add(lines.size());
    }
    return numbers;
  }

  @Override
  public SnapshotWriter snapshot() {
    List<String> copy = List.copyOf(lines);
    return folder -> Files.write(folder.resolve("lines"), copy);
  }

  @Override
  public void restore(Path folder) throws IOException {
    lines.clear();
    lines.addAll(Files.readAllLines(folder.resolve("lines")));
    restores.incrementAndGet();
  }

  @Override
  public boolean readsHang() {
    return readsHang;
  }

  @Override
  public void onLead() {
    linesWhenLeadBegan = List.copyOf(lines);
    leads.incrementAndGet();
  }
}
