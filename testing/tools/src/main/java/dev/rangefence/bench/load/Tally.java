package dev.rangefence.bench.load;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What happened during one step, in a form that adds up over clients and over machines. Threads
 * that share one lock it.
 */
@SuppressWarnings("EnumOrdinal") // Every query adds to the counts, and ordinals stay in this class.
public final class Tally {
  @JsonProperty public final Latencies queries = new Latencies();
  @JsonProperty public final Latencies writes = new Latencies();
  @JsonProperty public final Latencies moves = new Latencies();

  /** Queries for the hot key or, if the step names a victim, those that avoid its ranges. */
  @JsonProperty public final Latencies watched = new Latencies();

  /** The queries again, by the second in which they were due. */
  @JsonProperty private final SortedMap<Integer, Latencies> seconds = new TreeMap<>();

  private final long[] counts = new long[Count.values().length];

  @JsonCreator
  static Tally decode(
      @JsonProperty("queries") Latencies queries,
      @JsonProperty("writes") Latencies writes,
      @JsonProperty("moves") Latencies moves,
      @JsonProperty("watched") Latencies watched,
      @JsonProperty("seconds") Map<Integer, Latencies> seconds,
      @JsonProperty("counts") Map<Count, Long> counts) {
    var tally = new Tally();
    tally.add(queries, writes, moves, watched, counts);
    tally.addSeconds(seconds);
    return tally;
  }

  public long get(Count count) {
    return counts[count.ordinal()];
  }

  public void add(Count count, long amount) {
    counts[count.ordinal()] += amount;
  }

  public void add(Tally other) {
    add(other.queries, other.writes, other.moves, other.watched, other.counts());
    addSeconds(other.seconds);
  }

  void addSeconds(Map<Integer, Latencies> more) {
    more.forEach((second, some) -> seconds.computeIfAbsent(second, _ -> new Latencies()).add(some));
  }

  /** The query p99 of the second in which it was highest. Queries that never ended are in none. */
  public double worstSecondMillis() {
    return seconds.values().stream()
        .mapToDouble(second -> second.millisAt(99))
        .reduce(queries.millisAt(99), Math::max);
  }

  private void add(
      Latencies queries,
      Latencies writes,
      Latencies moves,
      Latencies watched,
      Map<Count, Long> counts) {
    this.queries.add(queries);
    this.writes.add(writes);
    this.moves.add(moves);
    this.watched.add(watched);
    counts.forEach(this::add);
  }

  /** Adds how much each running total rose from one reading to the next. */
  public void addRise(Map<Count, Long> before, Map<Count, Long> after) {
    after.forEach(
        (count, total) -> add(count, Math.max(0, total - before.getOrDefault(count, 0L))));
  }

  /** Failed queries and writes, and answers that were neither fresh nor merely stale. */
  public long errors() {
    return queries.failed() + writes.failed() + get(Count.WRONG_READS);
  }

  @JsonProperty("counts")
  Map<Count, Long> counts() {
    Map<Count, Long> named = new EnumMap<>(Count.class);
    for (Count count : Count.values()) {
      named.put(count, get(count));
    }
    return named;
  }
}
