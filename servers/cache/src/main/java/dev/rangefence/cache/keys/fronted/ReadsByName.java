package dev.rangefence.cache.keys.fronted;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.protocol.AskTable;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts the hits and misses of each fronted name. On any thread. */
public final class ReadsByName {
  public record Counts(LongAdder hits, LongAdder misses) {}

  private final Map<String, Counts> byName = new ConcurrentHashMap<>();

  /** Only the names that are given here are counted, since readers can send any. */
  public Counts of(String name) {
    return byName.computeIfAbsent(name, _ -> new Counts(new LongAdder(), new LongAdder()));
  }

  /** The key has an entry, so its name is in ASCII and ends in a slash. */
  public void countHit(AskTable keys, int index) {
    byte[] bytes = keys.bytes();
    int start = keys.offset(index) + Fronted.PREFIX.length();
    int end = start;
    while (bytes[end] != '/') {
      end++;
    }
    Counts counts = byName.get(new String(bytes, start, end - start, ISO_8859_1));
    if (counts != null) {
      counts.hits().increment();
    }
  }

  void countMiss(Key key) {
    Counts counts = byName.get(Fronted.nameOf(key));
    if (counts != null) {
      counts.misses().increment();
    }
  }
}
