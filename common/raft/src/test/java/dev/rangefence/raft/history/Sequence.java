package dev.rangefence.raft.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A machine whose state is the sequence of all writes. It lives in memory, as a controller's does,
 * or keeps its own file and applied index, as storage's does.
 */
final class Sequence implements StateMachine<Sequence.Write, Sequence.Prefix> {
  record Write(long id, Bytes padding) {}

  /** The first {@code length} writes of a sequence, known by their digest. */
  record Prefix(int length, long digest) {
    static final Prefix EMPTY = new Prefix(0, 0);

    Prefix plus(long id) {
      return new Prefix(length + 1, (digest + id) * 0x9E3779B97F4A7C15L);
    }
  }

  private record Line(long index, long id) {
    static Line parse(String text) {
      int space = text.indexOf(' ');
      return new Line(
          Long.parseLong(text.substring(0, space)), Long.parseLong(text.substring(space + 1)));
    }
  }

  private static final Codec<Write> CODEC = Codec.of(Write.class);
  private static final String FILE = "sequence";

  private final boolean keepsFile;
  private final List<Line> lines = new ArrayList<>();
  private Prefix whole = Prefix.EMPTY;
  private @Nullable Path file;

  Sequence(boolean keepsFile) {
    this.keepsFile = keepsFile;
  }

  synchronized Prefix whole() {
    return whole;
  }

  synchronized List<Long> ids() {
    return lines.stream().map(Line::id).toList();
  }

  @Override
  public Codec<Write> codec() {
    return CODEC;
  }

  @Override
  public synchronized void open(Path folder) throws IOException {
    file = keepsFile ? folder.resolve(FILE) : null;
    load(file != null && Files.exists(file) ? Files.readAllLines(file) : List.of());
  }

  @Override
  public synchronized long appliedIndex() {
    return keepsFile && !lines.isEmpty() ? lines.getLast().index() : 0;
  }

  @Override
  public synchronized List<Prefix> apply(List<Entry<Write>> entries) throws IOException {
    List<Line> fresh = entries.stream().map(it -> new Line(it.index(), it.command().id())).toList();
    if (file != null) {
      Files.write(file, textOf(fresh), CREATE, APPEND);
    }
    return fresh.stream().map(this::add).toList();
  }

  @Override
  public synchronized SnapshotWriter snapshot() {
    List<Line> copy = List.copyOf(lines);
    return folder -> Files.write(folder.resolve(FILE), textOf(copy));
  }

  @Override
  public synchronized void restore(Path folder) throws IOException {
    List<String> text = Files.readAllLines(folder.resolve(FILE));
    if (file != null) {
      Path draft = Files.write(file.resolveSibling("draft"), text);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
    load(text);
  }

  private void load(List<String> text) {
    lines.clear();
    whole = Prefix.EMPTY;
    text.stream().map(Line::parse).forEach(this::add);
  }

  private Prefix add(Line line) {
    lines.add(line);
    whole = whole.plus(line.id());
    return whole;
  }

  private static List<String> textOf(List<Line> lines) {
    return lines.stream().map(line -> line.index() + " " + line.id()).toList();
  }
}
