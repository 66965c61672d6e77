package dev.rangefence.cli.admin;

import static dev.rangefence.launcher.Output.label;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.NodeState;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.AdminMessage.NotCreated;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.ExpiredServer;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Output;
import dev.rangefence.node.About;
import dev.rangefence.store.directory.StorageOverview;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows what it can even when the controllers do not answer, and then exits with 1. */
@Command(name = "status", description = "Show the nodes, and count ranges, tablets and moves.")
public final class StatusCommand extends TargetedCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final String EXPIRED = "expired";

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  private @Nullable ClusterStatus control;
  private @Nullable StorageOverview storage;
  private List<ExpiredServer> expired = List.of();
  private boolean closed;
  private @Nullable String clusterVersion;
  private final Map<String, List<String>> complaints = new ConcurrentSkipListMap<>();
  private String problem = "no controller is running";

  record Node(
      String name,
      String role,
      String address,
      @Nullable String zone,
      @Nullable Long pid,
      String state,
      @Nullable Integer ranges,
      boolean leader,
      @Nullable String http) {}

  record Report(
      List<Node> nodes,
      @Nullable Integer ranges,
      @Nullable Integer tablets,
      @Nullable Long moves,
      @Nullable Integer unsettled,
      @Nullable Boolean sharder,
      @Nullable String clusterId,
      @Nullable String clusterVersion,
      @Nullable String lastBackup,
      List<String> problems) {}

  @Override
  protected void run() throws IOException {
    if (!target.isLocal()
        || target.local().nodes(Role.CONTROLLER).stream().anyMatch(LocalNode::isRunning)) {
      askControllers();
    }
    ClusterStatus status = control;
    if (status == null && !target.isLocal()) {
      throw new CommandFailure(Exit.REFUSED, problem);
    }
    List<Node> nodes = status == null || target.isLocal() ? localNodes() : remoteNodes(status);
    Integer tablets = storage == null ? null : storage.tablets().size();
    String clusterId = target.access().clusterId().orElse(null);
    List<String> problems =
        status == null || storage == null ? List.of(problem) : problemsOf(nodes, storage);
    String lastBackup =
        storage == null ? null : storage.lastBackup().map(Instant::toString).orElse(null);
    Report report =
        status == null
            ? new Report(
                nodes, null, tablets, null, null, null, clusterId, null, lastBackup, problems)
            : new Report(
                nodes,
                status.ranges(),
                tablets,
                status.moves(),
                status.unsettledRanges(),
                status.sharderOn(),
                clusterId,
                clusterVersion,
                lastBackup,
                problems);
    if (json) {
      Output.json(report);
    } else {
      print(report);
      if (storage != null && !storage.groups().isEmpty()) {
        System.out.println("last backup: " + Objects.requireNonNullElse(lastBackup, "none"));
      }
      if (storage != null) {
        problems.forEach(each -> System.out.println("problem: " + each));
      }
    }
    if (status == null || storage == null) {
      throw new CommandFailure(Exit.NO, problem);
    }
  }

  /** Storage's problems, the controllers' zones, and what each node's own health says. */
  private List<String> problemsOf(List<Node> nodes, StorageOverview overview) {
    List<String> problems = new ArrayList<>(overview.problems(Instant.now()));
    if (closed) {
      problems.add(Loading.CLOSED);
    }
    StorageOverview.vitalZone(
            nodes.stream()
                .filter(node -> node.role().equals(Role.CONTROLLER.label()))
                .map(node -> Objects.requireNonNullElse(node.zone(), ""))
                .toList())
        .ifPresent(
            zone -> problems.add("without zone " + zone + " the controllers have no majority"));
    nodes.stream()
        .filter(node -> node.state().equals(EXPIRED))
        .forEach(node -> problems.add(node.name() + " has lost its lease, and is not back"));
    complaints.forEach((node, lines) ->
        lines.stream()
            .filter(line -> problems.stream().noneMatch(line::endsWith))
            .toList()
            .forEach(line -> problems.add(node + ": " + line)));
    return problems;
  }

  private void askControllers() {
    try {
      AdminClient admin = target.admin().withTimeout(PATIENCE);
      control = admin.status().join();
      expired = admin.expiredServers().join();
      closed = admin.isClosed().join();
      clusterVersion = admin.clusterVersion().join().label();
      storage =
          target.storage().overview().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      String why = ClusterAccess.messageOf(e);
      problem =
          why.equals(NotCreated.ADVICE)
              ? why
              : "the controllers did not answer: " + why + theirOwnReason();
    }
  }

  /** Controllers that wait for their operator lead nothing, but their health says what to do. */
  private String theirOwnReason() {
    ClusterAccess access = target.access();
    return access.controllers().stream()
        .map(at -> access.about(at).thenApply(About.Answer::problems).exceptionally(_ -> List.of()))
        .toList()
        .stream()
        .flatMap(asked -> asked.join().stream())
        .findFirst()
        .map(reason -> ". One of them says: " + reason)
        .orElse("");
  }

  private List<Node> localNodes() {
    return target.local().nodes().parallelStream()
        .map(node -> {
          Long pid = node.pid().stream().boxed().findFirst().orElse(null);
          String http = node.http("/").toString();
          NodeState state = node.state();
          if (state != NodeState.PAUSED && state != NodeState.UNREACHABLE) {
            complaints.put(node.name(), node.problems());
          }
          return describe(node.name(), node.role(), node.address(), "", pid, state.label(), http);
        })
        .toList();
  }

  private List<Node> remoteNodes(ClusterStatus status) {
    List<CompletableFuture<Node>> asked = new ArrayList<>();
    status.controllers().forEach(at -> asked.add(ask(at.toString(), Role.CONTROLLER, at)));
    if (storage != null) {
      storage.nodes().forEach(node -> asked.add(ask(node.name(), Role.STORAGE, node.address())));
    }
    status.servers().forEach(server -> asked.add(ask(server.name(), Role.CACHE, server.address())));
    expired.stream()
        .filter(it -> status.servers().stream().noneMatch(has -> has.name().equals(it.name())))
        .map(it -> describe(it.name(), Role.CACHE, it.address(), "", null, EXPIRED, null))
        .forEach(node -> asked.add(CompletableFuture.completedFuture(node)));
    return asked.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<Node> ask(String knownName, Role role, Address address) {
    // A firewall may rightly keep all but cache servers and controllers away from storage.
    String ifSilent = (role == Role.STORAGE ? NodeState.UP : NodeState.UNREACHABLE).label();
    return target
        .access()
        .about(address)
        .thenApply(about -> {
          complaints.put(about.name(), about.problems());
          return about;
        })
        .handle((about, _) ->
            about == null
                ? describe(knownName, role, address, "", null, ifSilent, null)
                : describe(
                    about.name(),
                    role,
                    address,
                    about.zone(),
                    about.pid(),
                    label(about.state()),
                    null));
  }

  /** A node that thinks all is well may still be drained, or cut off from the controllers. */
  private Node describe(
      String name,
      Role role,
      Address address,
      String ownZone,
      @Nullable Long pid,
      String own,
      @Nullable String http) {
    String seen = own;
    String zone = ownZone;
    Integer ranges = null;
    for (ClusterStatus.Server server :
        control == null ? List.<ClusterStatus.Server>of() : control.servers()) {
      if (server.name().equals(name)) {
        boolean drained = server.state() == ClusterStatus.State.DRAINING && server.ranges() == 0;
        seen = drained ? "drained" : label(server.state());
        ranges = server.ranges();
      }
    }
    for (StorageOverview.Node node :
        storage == null ? List.<StorageOverview.Node>of() : storage.nodes()) {
      if (node.name().equals(name)) {
        seen = label(node.state());
        zone = node.zone();
      }
    }
    if (ranges == null && expired.stream().anyMatch(server -> server.name().equals(name))) {
      seen = EXPIRED;
    }
    String state = own.equals(NodeState.UP.label()) ? seen : own;
    boolean leader = control != null && control.leader().equals(address);
    return new Node(
        name,
        role.label(),
        address.toString(),
        zone.isEmpty() ? null : zone,
        pid,
        state,
        ranges,
        leader,
        http);
  }

  private static void print(Report report) {
    Output.Table table = new Output.Table("NAME", "ADDRESS", "PID", "STATE", "RANGES", "ZONE");
    for (Node node : report.nodes()) {
      String state = node.state() + (node.leader() ? " (leader)" : "");
      table.row(node.name(), node.address(), node.pid(), state, node.ranges(), node.zone());
    }
    table.print();
    if (report.ranges() != null && report.tablets() != null) {
      System.out.printf(
          "%n%d ranges (%d unsettled), %d tablets, %d moves, sharder %s%n",
          report.ranges(),
          report.unsettled(),
          report.tablets(),
          report.moves(),
          Boolean.TRUE.equals(report.sharder()) ? "on" : "off");
    }
    if (report.clusterId() != null) {
      System.out.println("cluster id " + report.clusterId());
    }
    String version = report.clusterVersion();
    if (version != null && !version.equals(ClusterVersion.CURRENT.label())) {
      System.out.println(
          "cluster version %s: run 'rangefence finish-upgrade' once every node is upgraded"
              .formatted(version));
    }
  }
}
