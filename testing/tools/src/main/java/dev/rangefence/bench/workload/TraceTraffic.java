package dev.rangefence.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Kind;
import dev.rangefence.bench.workload.Operation.Read;
import dev.rangefence.bench.workload.TraceFile.Line;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A recorded trace, replayed in a loop and faster or slower to reach the offered load. A key is
 * loaded with the size on the first line that names it, and starts out absent if that is 0.
 */
public final class TraceTraffic implements Traffic {
  private record Event(double seconds, @Nullable Kind kind, int[] keys, int bytes) {}

  private final List<byte[]> names = new ArrayList<>();
  private final List<Integer> loadedBytes = new ArrayList<>();
  private final List<List<Event>> eventsByClient;
  private final double loopSeconds;

  /** The load at which the trace was recorded. */
  private final double queriesPerSecond;

  /**
   * @throws IllegalArgumentException naming the cause, if the file is not a trace
   */
  public TraceTraffic(Path file, long seed) {
    List<Line> lines =
        TraceFile.read(file).stream().sorted(Comparator.comparingDouble(Line::seconds)).toList();
    long queries = lines.stream().filter(line -> line.kind() == null).count();
    if (queries == 0 || lines.getLast().seconds() <= lines.getFirst().seconds()) {
      throw new IllegalArgumentException(file + " needs a get, and lines at two different times");
    }
    double firstSeconds = lines.getFirst().seconds();
    loopSeconds = (lines.getLast().seconds() - firstSeconds) * lines.size() / (lines.size() - 1);
    queriesPerSecond = queries / loopSeconds;

    var keyNames = new KeyNames(seed);
    Map<String, Integer> numbers = new HashMap<>();
    Map<String, List<Event>> events = new LinkedHashMap<>();
    for (Line line : lines) {
      for (String key : line.keys()) {
        if (numbers.putIfAbsent(key, names.size()) == null) {
          names.add(keyNames.of(key.getBytes(UTF_8)));
          loadedBytes.add(line.bytes());
        }
      }
      int[] keys = line.keys().stream().mapToInt(numbers::get).toArray();
      events
          .computeIfAbsent(line.client(), _ -> new ArrayList<>())
          .add(new Event(line.seconds() - firstSeconds, line.kind(), keys, line.bytes()));
    }
    eventsByClient = List.copyOf(events.values());
  }

  public int clients() {
    return eventsByClient.size();
  }

  @Override
  public int keys() {
    return names.size();
  }

  @Override
  public int writableKeys() {
    return names.size();
  }

  @Override
  public int loadedBytes(int key) {
    return loadedBytes.get(key);
  }

  @Override
  public boolean permanent(int key) {
    return false;
  }

  @Override
  public byte[] name(int key) {
    return names.get(key);
  }

  @Override
  public Iterator<Operation> operations(
      int client, double offeredPerSecond, double queriesSoFar, int fromSecond) {
    double nanosPerTraceSecond = 1e9 * queriesPerSecond / offeredPerSecond;
    List<Event> events = eventsByClient.get(client);
    return new Iterator<>() {
      private double seconds = queriesSoFar / queriesPerSecond % loopSeconds;
      private int index = (int) events.stream().takeWhile(e -> e.seconds() < seconds).count();

      @Override
      public boolean hasNext() {
        return true;
      }

      @Override
      public Operation next() {
        if (index == events.size()) {
          index = 0;
          seconds -= loopSeconds;
        }
        Event event = events.get(index++);
        long gapNanos = (long) ((event.seconds() - seconds) * nanosPerTraceSecond);
        seconds = event.seconds();
        return event.kind() == null
            ? new Read(gapNanos, event.keys(), false)
            : new Change(gapNanos, event.kind(), event.keys()[0], event.bytes());
      }
    };
  }
}
