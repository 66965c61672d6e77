package dev.rangefence.bench.driver;

import dev.rangefence.bench.driver.Application.Caller;
import dev.rangefence.bench.driver.GeneratorMain.Setup;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.PreciseSleep;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Loops;
import dev.rangefence.net.Security;
import dev.rangefence.node.security.TlsFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The Java client. Those that are called on their loop share one for each core. */
final class RangefenceDriver implements Driver {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int READY_ATTEMPTS = 12;

  private final Setup setup;
  private final Traffic traffic;
  private final Loops loops;
  private final List<RangefenceClient> clients = new ArrayList<>();

  RangefenceDriver(Setup setup, Traffic traffic) {
    this.setup = setup;
    this.traffic = traffic;
    loops = new Loops("client", setup.clients().cores());
  }

  @Override
  public LoadClient connect() {
    Application application = setup.application();
    Loop loop = loops.next();
    Path credentials = setup.endpoint().credentials();
    ClientBuilder builder =
        RangefenceClient.builder(setup.endpoint().servers())
            .name(
                "bench-%d-%d-%d"
                    .formatted(
                        setup.traffic().share().index(),
                        ProcessHandle.current().pid(),
                        clients.size()))
            .security(
                credentials == null ? Security.none() : new TlsFolder(credentials).forClient())
            .readTimeout(TIMEOUT)
            .writeTimeout(TIMEOUT)
            .compression(application.compression())
            .copies(application.copies());
    if (application.copyBytes() != null) {
      builder.copyMemoryBytes(application.copyBytes());
    }
    Caller caller = application.caller();
    RangefenceClient client =
        (caller == Caller.PLAIN || caller == Caller.BLOCKING ? builder : builder.loop(loop))
            .build();
    awaitReady(client);
    clients.add(client);
    return switch (caller) {
      case ON_LOOP ->
          new AsyncLoadClient(client, traffic, pacer -> PreciseSleep.driveOn(loop, pacer));
      case PLAIN ->
          new AsyncLoadClient(
              client, traffic, pacer -> PreciseSleep.drive(pacer, application.callers()));
      case BLOCKING, SERIAL, BATCHED, VIRTUAL ->
          new BlockingLoadClient(client, loop, traffic, caller, application.callers());
    };
  }

  /** Many generators that start on one machine are slower than one read's timeout. */
  private static void awaitReady(RangefenceClient client) {
    CompletableFuture<Void> ready = client.ready();
    for (int i = 1; i < READY_ATTEMPTS; i++) {
      ready = ready.exceptionallyCompose(_ -> client.ready());
    }
    ready.join();
  }

  @Override
  public Map<Count, Long> totals() {
    List<ClientStats> stats = clients.stream().map(RangefenceClient::stats).toList();
    Map<Count, Long> totals =
        new EnumMap<>(
            Map.of(
                Count.READS_LOCAL,
                stats.stream().mapToLong(ClientStats::local).sum(),
                Count.READS_REVALIDATED,
                stats.stream().mapToLong(ClientStats::revalidated).sum(),
                Count.CLIENT_QUERIES,
                stats.stream().mapToLong(ClientStats::queries).sum(),
                Count.SECOND_ROUNDS,
                stats.stream().mapToLong(ClientStats::secondRounds).sum()));
    for (ClientStats each : stats) {
      each.slowQueries()
          .forEach((delay, total) -> {
            totals.merge(Count.slowQueries(delay), total.queries(), Long::sum);
            totals.merge(Count.slowNanos(delay), total.nanos(), Long::sum);
          });
    }
    return totals;
  }

  @Override
  public void close() {
    loops.close();
  }
}
