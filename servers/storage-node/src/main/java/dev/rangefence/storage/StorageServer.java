package dev.rangefence.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Member;
import dev.rangefence.storage.group.EndKeeper;
import dev.rangefence.storage.group.Group;
import dev.rangefence.storage.group.GroupContext;
import dev.rangefence.storage.group.LoadService;
import dev.rangefence.storage.group.Outside;
import dev.rangefence.storage.group.PlacementQueries;
import dev.rangefence.storage.group.TransferMessage;
import dev.rangefence.storage.group.TransferMessage.Deliver;
import dev.rangefence.storage.group.TransferMessage.TryAgain;
import dev.rangefence.store.backup.BackupMessage;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.NodeMessage;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.Witness;
import dev.rangefence.store.directory.WitnessReporter;
import dev.rangefence.store.load.LoadMessage;
import dev.rangefence.store.replicated.Lane;
import dev.rangefence.store.replicated.StorageMessage;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A storage node, made of nothing but the interfaces that it is handed. */
public final class StorageServer {
  /** The longest that a point which this node has answered from goes unreported. */
  private static final Duration POINT_PAUSE = Duration.ofMillis(200);

  /**
   * Where a node's work runs. All may be one and the same loop.
   *
   * @param links read and write the network, and never wait for the disk
   * @param groups apply log entries, and may. They also serve each {@link Lane}
   */
  public record Threads(List<Loop> links, List<Loop> groups) {}

  private final Member self;
  private final Consensus consensus;
  private final Loop loop;
  private final Groups groups;
  private final RequestCounts counts;
  private final PlacementCaller placement;
  private final PlacementCaller queries;
  private final WitnessReporter witnessReporter;
  private final Reporter reporter;
  private final EndKeeper ends;
  private final FolderReporter folderReporter;

  private StorageServer(
      GroupContext context, Threads threads, List<Address> controllers, MeterRegistry meters) {
    consensus = context.consensus();
    self = consensus.self();
    loop = threads.links().getFirst();
    placement = new PlacementCaller(context.network(), loop, controllers);
    Witness witness = new Witness();
    witnessReporter =
        WitnessReporter.start(
            witness, new PlacementCaller(context.network(), loop, controllers), loop, POINT_PAUSE);
    queries = new PlacementCaller(context.network(), loop, controllers);
    PlacementCaller aside = new PlacementCaller(context.network(), loop, controllers);
    ends = new EndKeeper(aside, loop);
    groups =
        new Groups(
            context,
            new Outside(witness, new PlacementQueries(queries, loop), ends),
            threads.groups());
    folderReporter = new FolderReporter(aside, loop, groups, ends);
    counts = new RequestCounts(self.name(), loop.clock(), meters);
    reporter = new Reporter(self, context.zone(), loop, placement, groups, counts);
  }

  public static StorageServer start(
      GroupContext context,
      Server server,
      Threads threads,
      List<Address> controllers,
      MeterRegistry meters) {
    StorageServer node = new StorageServer(context, threads, controllers, meters);
    DataLink.Budgets budgets = new DataLink.Budgets();
    Function<Link<StorageMessage>, Receiver<StorageMessage>> accept =
        link -> new DataLink(link, context.network(), node.groups, node.counts, budgets);
    server.serve(StorageMessage.PROTOCOL, threads.links(), accept);
    server.serve(StorageMessage.READS, threads.links(), accept);
    for (int lane = 0; lane < Lane.COUNT; lane++) {
      server.serve(Lane.protocol(lane), List.of(node.groups.loopOfLane(lane)), accept);
    }
    server.answer(NodeMessage.PROTOCOL, node.loop, (_, request) -> node.answer(request));
    server.answer(
        TransferMessage.PROTOCOL, threads.links().getLast(), (_, request) -> node.receive(request));
    server.answer(BackupMessage.PROTOCOL, threads.links().getLast(), node::backUp);
    server.answer(
        LoadMessage.PROTOCOL,
        threads.links().getLast(),
        (caller, request) -> LoadService.ifAllowed(caller, request, node.groups::serving));
    node.showIn(meters);
    node.loop.execute(node.reporter::report);
    node.loop.execute(node.folderReporter::report);
    return node;
  }

  /** Why some group cannot count on this node just now, if one cannot. */
  public Optional<String> trouble() {
    return groups
        .dispute()
        .or(reporter::trouble)
        .or(() -> groups.all().stream().flatMap(group -> group.trouble().stream()).findFirst());
  }

  /** Whether a replica here has stopped between two histories (G9). */
  boolean isDisputed() {
    return groups.all().stream().anyMatch(Group::isDisputed);
  }

  void reportOtherHistories() {
    groups.all().forEach(Group::reportOtherHistories);
  }

  /** Gives this node its folder, which {@code isNew} if it has never been in a cluster. */
  void keepIn(Path folder, boolean isNew, Executor disk) {
    new EndsFile(folder).keep(ends, disk);
    if (isNew) {
      folderReporter.noteNew();
    }
  }

  /** See {@link AwaySince}. No replica of an ended group is set aside before this call. */
  public void dateAbsencesBy(Supplier<PlacementMessage.ControllerLog> awaySince) {
    ends.dateAbsencesBy(awaySince);
  }

  Groups groups() {
    return groups;
  }

  /** Says so if this node cannot report what it has seen of the groups (G11). */
  public Optional<String> witnessTrouble() {
    return witnessReporter.trouble();
  }

  /** Gives up the lead of every group, once its peers can do without this node. */
  public CompletableFuture<?> handOver() {
    return reporter
        .announceStop()
        .thenCompose(_ ->
            CompletableFuture.allOf(
                groups.all().stream().map(Group::handOver).toArray(CompletableFuture<?>[]::new)));
  }

  /** The controllers as last heard of. */
  public List<Address> controllers() {
    return placement.controllers();
  }

  /** Stops reporting. The replicas close with their {@link Consensus}. */
  public void close() {
    reporter.close();
    witnessReporter.close();
    queries.close();
    folderReporter.close();
  }

  private void showIn(MeterRegistry meters) {
    gauge("replicas", "Groups that have a replica here", () -> groups.all().size(), meters);
    gauge("leaders", "Groups that this node leads", () -> led().count(), meters);
    gauge(
        "tablets",
        "Tablets of the groups that this node leads",
        () -> led().mapToInt(led -> led.tablets().size()).sum(),
        meters);
  }

  private static void gauge(String name, String help, Supplier<Number> value, MeterRegistry to) {
    Gauge.builder("rangefence.storage." + name, value).description(help).register(to);
  }

  private Stream<NodeReport.LeaderReport> led() {
    return groups.all().stream().flatMap(group -> Stream.ofNullable(group.report().leader()));
  }

  private CompletableFuture<NodeMessage> answer(NodeMessage request) {
    return switch (request) {
      case NodeMessage.GetRefusals(long position) ->
          completedFuture(new NodeMessage.Refusals(counts.refusalsAt(position)));
      case NodeMessage.ToGroup(int id, Order order) ->
          ask(groups.get(id), group -> group.obey(order).thenApply(NodeMessage.Done::new));
      case NodeMessage.GetVoters(int id) -> ask(groups.get(id), it -> completedFuture(it.voters()));
      case NodeMessage.GetRoom _ ->
          completedFuture(new NodeMessage.Room(self.name(), consensus.spareBytes()));
      case NodeMessage.GetAcknowledged(int id) -> ask(groups.get(id), Group::acknowledged);
      case NodeMessage.GetCopies(int id) -> ask(groups.get(id), Group::copies);
      case NodeMessage.GetHoldings(int id) -> ask(groups.get(id), Group::holdings);
      default -> completedFuture(new NodeMessage.Failed(Kind.REFUSED, "not a request"));
    };
  }

  private CompletableFuture<NodeMessage> ask(
      @Nullable Group group, Function<Group, CompletableFuture<? extends NodeMessage>> question) {
    if (group == null) {
      return completedFuture(
          new NodeMessage.Failed(Kind.UNAVAILABLE, self.name() + " has no such group"));
    }
    return question
        .apply(group)
        .thenApply(NodeMessage.class::cast)
        .exceptionally(failure -> {
          StorageAdminException cause = StorageAdminException.in(failure);
          return new NodeMessage.Failed(cause.kind(), cause.why());
        });
  }

  private CompletableFuture<TransferMessage> receive(TransferMessage request) {
    if (request instanceof Deliver delivery) {
      Group group = groups.get(delivery.step().tablet().group());
      if (group != null) {
        return group.receive(delivery);
      }
    } else if (request instanceof TransferMessage.OnRecord(GroupPoint through)) {
      Group group = groups.get(through.group());
      if (group != null) {
        return group.noteOnRecord(through).thenApply(TransferMessage.Noted::new);
      }
    } else if (request instanceof TransferMessage.SaveFor(GroupPoint point)) {
      Group group = groups.get(point.group());
      if (group != null) {
        return group.saveForLeader(point).thenApply(TransferMessage.Saved::new);
      }
    }
    return completedFuture(new TryAgain(null));
  }

  private CompletableFuture<BackupMessage> backUp(Peer caller, BackupMessage request) {
    return BackupMessage.ifAllowed(self.name(), caller, request, this::backUp);
  }

  private CompletableFuture<BackupMessage> backUp(BackupMessage.ToGroup asked) {
    Group group = groups.get(asked.group());
    return group == null
        ? completedFuture(
            new BackupMessage.Failed(Kind.UNAVAILABLE, self.name() + " has no such group"))
        : group.backUp(asked.view(), asked.step());
  }
}
