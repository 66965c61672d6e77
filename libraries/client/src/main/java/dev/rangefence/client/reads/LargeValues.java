package dev.rangefence.client.reads;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose owners have declined their values as large, each waiting for its turn on the link.
 *
 * <p>An answer waits behind all that was asked for earlier, and what has been asked for cannot be
 * taken back. So a large value is asked for only while less than 8 MiB of them are on their way.
 * Small answers pass the rest, and a read that has ended costs the link nothing more.
 *
 * @param <L> a link
 * @param <W> a wanted key
 */
final class LargeValues<L, W> {
  private static final int ASKED_BYTES = 8 << 20;

  record Waiting<W>(W want, int length) {}

  private static final class Line<W> {
    final Queue<Waiting<W>> waiting = new ArrayDeque<>();
    int askedBytes;
  }

  /** Only the links on which something waits or is asked for. */
  private final Map<L, Line<W>> lines = new HashMap<>();

  void add(L link, W want, int length) {
    lines.computeIfAbsent(link, same -> new Line<>()).waiting.add(new Waiting<>(want, length));
  }

  /** The next key, if it may be asked for now. Call this until it gives null. */
  @Nullable Waiting<W> next(L link) {
    Line<W> line = lines.get(link);
    if (line == null || line.askedBytes >= ASKED_BYTES) {
      return null;
    }
    if (line.askedBytes == 0 && line.waiting.isEmpty()) {
      lines.remove(link);
    }
    return line.waiting.poll();
  }

  void started(L link, int length) {
    Objects.requireNonNull(lines.get(link)).askedBytes += length;
  }

  void ended(L link, int length) {
    Objects.requireNonNull(lines.get(link)).askedBytes -= length;
  }
}
