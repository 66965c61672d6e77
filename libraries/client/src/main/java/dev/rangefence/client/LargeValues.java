package dev.rangefence.client;

import dev.rangefence.protocol.Request;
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
 * taken back. So only about 16 MiB of large values are asked for at a time, going by recent sizes.
 * Small answers pass the rest, and a read that has ended costs the link nothing more.
 *
 * @param <L> a link
 * @param <W> a wanted key
 */
final class LargeValues<L, W> {
  private static final int ASKED_BYTES = 16 << 20;

  /** With one, the link would stand idle for a round trip between values. */
  private static final int MIN_ASKED = 2;

  private static final class Line<W> {
    final Queue<W> waiting = new ArrayDeque<>();
    int asked;
  }

  /** Only the links on which something waits or is asked for. */
  private final Map<L, Line<W>> lines = new HashMap<>();

  private int likelyBytes = ASKED_BYTES;

  void add(L link, W want) {
    lines.computeIfAbsent(link, same -> new Line<>()).waiting.add(want);
  }

  /** The next key, if it may be asked for now. Call this until it gives null. */
  @Nullable W next(L link) {
    Line<W> line = lines.get(link);
    if (line == null || line.asked >= Math.max(MIN_ASKED, ASKED_BYTES / likelyBytes)) {
      return null;
    }
    if (line.asked == 0 && line.waiting.isEmpty()) {
      lines.remove(link);
    }
    return line.waiting.poll();
  }

  void started(L link) {
    Objects.requireNonNull(lines.get(link)).asked++;
  }

  void ended(L link) {
    Objects.requireNonNull(lines.get(link)).asked--;
  }

  void arrived(int valueBytes) {
    if (valueBytes >= Request.Read.LARGE_BYTES) {
      likelyBytes = Math.max(valueBytes, likelyBytes / 2);
    }
  }
}
