package dev.rangefence.launcher.page;

import static dev.rangefence.launcher.Output.label;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.time.Loop;
import dev.rangefence.node.About;
import dev.rangefence.node.Host;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.store.directory.StorageOverview;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers what the status page shows. A node that does not answer leaves a gap, not an error. */
final class StatusGatherer {
  private static final int MOST_PROBLEMS = 20;
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration SERVER_PATIENCE = Duration.ofMillis(700);
  private static final List<Interval> COLUMNS = Interval.ALL.divide(1024);
  private static final int HOT_KEYS = 10;

  /** Counts are totals, from which the page works out rates. */
  record View(
      String cluster,
      long wallMillis,
      int ranges,
      int unsettledRanges,
      long moves,
      int tablets,
      List<String> owners,
      List<Server> servers,
      List<HotKey> hotKeys,
      List<Storage> storage,
      List<Controller> controllers,
      List<String> problems) {}

  record Controller(String address, String state, boolean leads, List<String> problems) {}

  record Server(String name, String state, int ranges, @Nullable Traffic traffic) {}

  record Traffic(
      long reads,
      long hits,
      long writes,
      long fencedWrites,
      CacheStats.Latency readLatency,
      CacheStats.Latency writeLatency,
      long memoryBytes,
      long memoryLimitBytes) {}

  record HotKey(String key, String owner, long readsPerSecond) {}

  record Storage(
      String name, String state, int replicas, int leads, long bytes, long fencedWrites) {}

  private record Asked(ClusterStatus.Server server, @Nullable CacheStats stats) {}

  private final Host host;
  private final AdminClient admin;
  private final StorageAdmin storageAdmin;
  private final Caller<CacheMessage> servers;
  private final Caller<About> nodes;

  StatusGatherer(Host host) {
    Loop loop = host.newLoop("status-page");
    this.host = host;
    this.admin = new AdminClient(host.network(), loop, host.controllers()).withTimeout(PATIENCE);
    this.storageAdmin = new StorageAdmin(host.network(), loop, host.controllers());
    this.servers = new Caller<>(host.network(), CacheMessage.PROTOCOL, loop);
    this.nodes = new Caller<>(host.network(), About.PROTOCOL, loop);
  }

  CompletableFuture<View> take() {
    var ranges = admin.ranges();
    var storage =
        storageAdmin
            .overview()
            .orTimeout(PATIENCE.toMillis(), MILLISECONDS)
            .exceptionally(_ -> StorageOverview.EMPTY);
    return admin
        .status()
        .thenCompose(status -> {
          var asked = status.servers().stream().map(this::ask).toList();
          var controllers = status.controllers().stream().map(at -> ask(at, status)).toList();
          var complaints = storage.thenCompose(overview -> complaints(status, overview));
          return CompletableFuture.allOf(
                  CompletableFuture.allOf(controllers.toArray(CompletableFuture<?>[]::new)),
                  ranges,
                  complaints,
                  CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new)))
              .thenApply(_ ->
                  view(
                      status,
                      ranges.join(),
                      storage.join(),
                      asked.stream().map(CompletableFuture::join).toList(),
                      controllers.stream().map(CompletableFuture::join).toList(),
                      complaints.join()));
        });
  }

  private CompletableFuture<Asked> ask(ClusterStatus.Server server) {
    return servers
        .call(server.address(), new Request.Stats(), SERVER_PATIENCE)
        .handle((reply, _) -> new Asked(server, reply instanceof CacheStats stats ? stats : null));
  }

  private CompletableFuture<Controller> ask(Address controller, ClusterStatus status) {
    boolean leads = controller.equals(status.leader());
    return nodes
        .call(controller, new About.Ask(), SERVER_PATIENCE)
        .handle((reply, _) ->
            reply instanceof About.Answer about
                ? new Controller(
                    controller.toString(), label(about.state()), leads, about.problems())
                : new Controller(controller.toString(), "no answer", leads, List.of()));
  }

  /** What the health of cache servers and storage nodes says. */
  private CompletableFuture<List<String>> complaints(
      ClusterStatus status, StorageOverview storage) {
    List<CompletableFuture<List<String>>> asked =
        Stream.concat(
                status.servers().stream().map(ClusterStatus.Server::address),
                storage.nodes().stream().map(StorageOverview.Node::address))
            .map(node ->
                nodes
                    .call(node, new About.Ask(), SERVER_PATIENCE)
                    .handle((reply, _) ->
                        reply instanceof About.Answer about
                            ? about.problems().stream()
                                .map(line -> about.name() + ": " + line)
                                .toList()
                            : List.<String>of()))
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> asked.stream().flatMap(each -> each.join().stream()).toList());
  }

  private View view(
      ClusterStatus status,
      List<RangeInfo> ranges,
      StorageOverview storage,
      List<Asked> asked,
      List<Controller> controllers,
      List<String> complaints) {
    return new View(
        host.clusterName(),
        System.currentTimeMillis(),
        status.ranges(),
        status.unsettledRanges(),
        status.moves(),
        storage.tablets().size(),
        owners(ranges),
        asked.stream().map(StatusGatherer::server).toList(),
        hotKeys(asked),
        storage.nodes().stream().map(StatusGatherer::storage).toList(),
        controllers,
        Stream.concat(storage.problems(Instant.now()).stream(), complaints.stream())
            .limit(MOST_PROBLEMS)
            .toList());
  }

  /** The owner at each column of the page's strip, which may be far fewer than the ranges. */
  private static List<String> owners(List<RangeInfo> ranges) {
    List<String> owners = new ArrayList<>();
    for (RangeInfo range : ranges) {
      while (owners.size() < COLUMNS.size()
          && COLUMNS.get(owners.size()).middle() <= range.interval().last()) {
        owners.add(Objects.requireNonNullElse(range.owner(), ""));
      }
    }
    return owners;
  }

  private static Server server(Asked asked) {
    CacheStats stats = asked.stats();
    Traffic traffic =
        stats == null
            ? null
            : new Traffic(
                stats.count(Count.READS),
                stats.count(Count.HITS),
                stats.count(Count.WRITES),
                stats.count(Count.FENCED_WRITES),
                stats.reads(),
                stats.writes(),
                stats.memoryBytes(),
                stats.memoryLimitBytes());
    return new Server(
        asked.server().name(), label(asked.server().state()), asked.server().ranges(), traffic);
  }

  private static List<HotKey> hotKeys(List<Asked> asked) {
    List<HotKey> all = new ArrayList<>();
    for (Asked one : asked) {
      CacheStats stats = one.stats();
      if (stats != null) {
        for (CacheStats.HotKey hot : stats.hotKeys()) {
          all.add(new HotKey(hot.key().toUtf8(), one.server().name(), hot.readsPerSecond()));
        }
      }
    }
    return all.stream()
        .sorted(Comparator.comparingLong(HotKey::readsPerSecond).reversed())
        .limit(HOT_KEYS)
        .toList();
  }

  private static Storage storage(StorageOverview.Node node) {
    return new Storage(
        node.name(),
        label(node.state()),
        node.replicas(),
        node.leads(),
        node.bytes(),
        node.counters().fencedWrites());
  }
}
