package dev.rangefence.cache.front;

import dev.rangefence.cache.front.DropMessage.Drop;
import dev.rangefence.cache.front.DropMessage.Dropped;
import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.fronted.ReadsByName.Counts;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.store.FrontedStore;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** What a cache server runs besides, if its cluster fronts a database. */
public final class Front {
  private static final Duration METER_PAUSE = Duration.ofSeconds(1);

  private final Shards shards;
  private final Drops drops;
  private final FrontedStore store;
  private final PrimaryKey primaryKey;
  private final GenerationLease lease;
  private final Counter dropped;
  private final Timer metering;

  public Front(
      Shared shared,
      Shards shards,
      Network network,
      Server server,
      Loop loop,
      MeterRegistry meters) {
    this.shards = shards;
    this.drops = new Drops(shared, network, loop, commitWaits(meters));
    this.store = shared.fronting().store();
    this.primaryKey = new PrimaryKey(shared, shards, network, loop);
    store.recordIn(primaryKey);
    this.lease = new GenerationLease(shared, drops::cluster, loop);
    this.dropped =
        Counter.builder("rangefence.front.drops")
            .description("Fronted keys that this server was told to drop")
            .register(meters);
    MultiGauge inMemory =
        MultiGauge.builder("rangefence.front.in.memory")
            .description("1 if this server serves the fronted table from memory")
            .register(meters);
    this.metering =
        loop.every(
            METER_PAUSE,
            () -> {
              inMemory.register(gaugeRows(), true);
              lease.tables().keySet().forEach(name -> meterReads(name, shared, meters));
            });
    server.answer(DropMessage.PROTOCOL, loop, (_, request) -> drop(((Drop) request).keys()));
    store.relayTo(drops);
  }

  private static void meterReads(String name, Shared shared, MeterRegistry meters) {
    Counts counts = shared.fronting().reads().of(name);
    FunctionCounter.builder("rangefence.front.hits", counts.hits(), LongAdder::sum)
        .description("Keys of the fronted table that this server found in its memory")
        .tag("table", name)
        .register(meters);
    FunctionCounter.builder("rangefence.front.misses", counts.misses(), LongAdder::sum)
        .description("Keys of the fronted table that this server read from the database")
        .tag("table", name)
        .register(meters);
  }

  /** Every cache server has this meter, so that its alert and its panel always have data. */
  public static io.micrometer.core.instrument.Timer commitWaits(MeterRegistry meters) {
    return io.micrometer.core.instrument.Timer.builder("rangefence.front.commit.wait")
        .description("From when this relay saw a commit's keys until every cache had dropped them")
        .serviceLevelObjectives(
            IntStream.of(1, 2, 5, 20, 100, 600, 2500, 10_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new))
        .register(meters);
  }

  private List<MultiGauge.Row<?>> gaugeRows() {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    lease
        .tables()
        .forEach((name, why) ->
            rows.add(MultiGauge.Row.of(Tags.of("table", name), why.isEmpty() ? 1 : 0)));
    return rows;
  }

  private CompletableFuture<Dropped> drop(List<Key> keys) {
    dropped.increment(keys.size());
    List<CompletableFuture<Boolean>> owned = keys.stream().map(shards::drop).toList();
    return CompletableFuture.allOf(owned.toArray(CompletableFuture[]::new))
        .thenApply(_ ->
            new Dropped(
                IntStream.range(0, keys.size())
                    .filter(i -> !owned.get(i).resultNow())
                    .mapToObj(keys::get)
                    .toList()));
  }

  /** Which tables this server reads from the database, and why. For any thread. */
  public Optional<String> problem() {
    StringJoiner all = new StringJoiner("; ");
    lease
        .tables()
        .forEach((name, why) ->
            why.ifPresent(it -> all.add(name + " is not served from memory: " + it)));
    store.warning().ifPresent(all::add);
    return lease.silence().or(() -> Optional.of(all.toString()).filter(text -> !text.isEmpty()));
  }

  public void close() {
    metering.cancel();
    lease.close();
    drops.close();
    primaryKey.close();
  }
}
