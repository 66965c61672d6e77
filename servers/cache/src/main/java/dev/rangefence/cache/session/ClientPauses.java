package dev.rangefence.cache.session;

import dev.rangefence.cache.leases.WritePauses;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.Request;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** The pauses that one link has asked for (S5). It bounds and ends them. On that link's loop. */
final class ClientPauses {
  /** Past this, pauses are ignored, which costs their readers further rounds. */
  private static final int MAX_POSITIONS = 32_768;

  private final WritePauses pauses;
  private final Loop loop;

  /** Each reader's pauses, with the timers that end them. Those may fire in any order. */
  private final Map<Long, Map<WritePauses.Pause, Timer>> byReader = new HashMap<>();

  private int positions;

  ClientPauses(WritePauses pauses, Loop loop) {
    this.pauses = pauses;
    this.loop = loop;
  }

  void pause(Request.Pause request, Predicate<Key> keys) {
    long reader = request.reader();
    WritePauses.Pause pause =
        new WritePauses.Pause(request.positions(), request.termMillis(), keys);
    if (pause.size() > 0 && positions + pause.size() <= MAX_POSITIONS) {
      positions += pause.size();
      pauses.begin(pause);
      Timer expiry = loop.schedule(pause.term(), () -> end(reader, pause));
      byReader.computeIfAbsent(reader, _ -> new LinkedHashMap<>()).put(pause, expiry);
    }
  }

  void resume(long reader) {
    List.copyOf(byReader.getOrDefault(reader, Map.of()).keySet())
        .forEach(each -> end(reader, each));
  }

  void resumeAll() {
    List.copyOf(byReader.keySet()).forEach(this::resume);
  }

  private void end(long reader, WritePauses.Pause pause) {
    Map<WritePauses.Pause, Timer> open = Objects.requireNonNull(byReader.get(reader));
    Objects.requireNonNull(open.remove(pause)).cancel();
    if (open.isEmpty()) {
      byReader.remove(reader);
    }
    positions -= pause.size();
    pauses.end(pause);
  }
}
