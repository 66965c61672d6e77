package dev.rangefence.cache.session;

import dev.rangefence.cache.leases.WritePauses;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/** The pauses that one link has asked for (S5). It bounds and ends them. On that link's loop. */
final class ClientPauses {
  /** Past this, pauses are ignored, which costs their readers further rounds. */
  private static final int MAX_POSITIONS = 32_768;

  private record Open(WritePauses.Pause pause, Timer expiry) {}

  private final WritePauses pauses;
  private final Loop loop;

  /** Oldest first, which is the order in which they expire. */
  private final Map<Long, Queue<Open>> byReader = new HashMap<>();

  private int positions;

  ClientPauses(WritePauses pauses, Loop loop) {
    this.pauses = pauses;
    this.loop = loop;
  }

  void pause(long reader, long[] wanted) {
    WritePauses.Pause pause = new WritePauses.Pause(wanted);
    if (pause.size() > 0 && positions + pause.size() <= MAX_POSITIONS) {
      positions += pause.size();
      pauses.begin(pause);
      Timer expiry = loop.schedule(WritePauses.TERM, () -> endOldest(reader));
      byReader.computeIfAbsent(reader, _ -> new ArrayDeque<>()).add(new Open(pause, expiry));
    }
  }

  void resume(long reader) {
    while (byReader.containsKey(reader)) {
      endOldest(reader);
    }
  }

  void resumeAll() {
    List.copyOf(byReader.keySet()).forEach(this::resume);
  }

  private void endOldest(long reader) {
    Queue<Open> open = Objects.requireNonNull(byReader.get(reader));
    Open oldest = open.remove();
    if (open.isEmpty()) {
      byReader.remove(reader);
    }
    oldest.expiry().cancel();
    positions -= oldest.pause().size();
    pauses.end(oldest.pause());
  }
}
