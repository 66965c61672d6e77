package dev.rangefence.cluster;

import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Faults;
import dev.rangefence.net.Security;
import dev.rangefence.node.DataFolder;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.PostgresAdmin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine, with one process for each node, all on loopback. Everything about it
 * is in its folder, so one process can start it and another can break or stop it.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.temporary(ClusterSpec.defaults().withFaults());
 *     RangefenceClient client = cluster.newClient()) {
 *   cluster.node("cache-1").kill();
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
  /** A system property: the folder in which temporary clusters leave their nodes' logs. */
  public static final String KEEP_LOGS = "rangefence.keep-logs";

  /** Ports that a cluster keeps free after its own, for nodes that are added later. */
  private static final int SPARE_PORTS = 45;

  private static final Duration STOP_PATIENCE = Duration.ofSeconds(5);

  private final Path folder;
  private final @Nullable Temporary temporary;
  private final Map<Layout.Slot, LocalNode> nodes = new ConcurrentHashMap<>();
  private final ProxyProcess proxy;
  private final List<ClusterAccess> opened = new ArrayList<>();
  private volatile Layout layout;
  private @Nullable ClusterAccess access;

  private record Temporary(ReservedPorts ports, Process reaper, @Nullable Release oldRelease) {}

  private LocalCluster(Path folder, Layout layout, @Nullable Temporary temporary) {
    this.folder = folder;
    this.layout = layout;
    this.temporary = temporary;
    this.proxy = new ProxyProcess(folder, layout.proxyPort());
  }

  /**
   * Starts a cluster in a new folder, and returns once reads and writes work. Its processes and its
   * folder go when it is closed, or when this process ends in any way.
   */
  public static LocalCluster temporary(ClusterSpec spec) {
    return temporary(Layout.newName(), spec);
  }

  /** Like {@link #temporary(ClusterSpec)}, under a name that another cluster may have too. */
  public static LocalCluster temporary(String name, ClusterSpec spec) {
    return temporary(name, spec, null, LocalCluster::found);
  }

  /** With an {@code oldRelease}, each node runs that until its {@link LocalNode#upgrade}. */
  public static LocalCluster temporary(ClusterSpec spec, @Nullable Release oldRelease) {
    return temporary(Layout.newName(), spec, oldRelease, LocalCluster::found);
  }

  /** Like {@link #temporary(ClusterSpec)}, but leaves the founding to a restore or an import. */
  public static LocalCluster temporaryClosed(ClusterSpec spec) {
    return temporary(Layout.newName(), spec, null, LocalCluster::upClosed);
  }

  private static LocalCluster temporary(
      String name, ClusterSpec spec, @Nullable Release oldRelease, Consumer<LocalCluster> start) {
    ReservedPorts ports = ReservedPorts.any(Layout.portsFor(spec) + SPARE_PORTS);
    try {
      Path folder = Files.createTempDirectory("rangefence-").toRealPath();
      Temporary temporary = new Temporary(ports, Reaper.watch(folder), oldRelease);
      LocalCluster cluster =
          new LocalCluster(folder, Layout.plan(name, spec, ports.port(0)), temporary);
      try {
        furnish(folder, cluster.layout);
        start.accept(cluster);
      } catch (IOException | RuntimeException e) {
        cluster.close();
        throw e;
      }
      return cluster;
    } catch (IOException e) {
      ports.close();
      throw new UncheckedIOException(e);
    }
  }

  /** Starts a new cluster that outlives this process, and returns once reads and writes work. */
  public static LocalCluster create(Path folder, ClusterSpec spec) throws IOException {
    return create(folder, spec, LocalCluster::foundOrLeaveForLater);
  }

  /** Like {@link #create(Path, ClusterSpec)}, but leaves the founding to a restore or an import. */
  public static LocalCluster createClosed(Path folder, ClusterSpec spec) throws IOException {
    return create(folder, spec, LocalCluster::upClosed);
  }

  private static LocalCluster create(Path folder, ClusterSpec spec, Consumer<LocalCluster> start)
      throws IOException {
    try (ReservedPorts reserved = ReservedPorts.lowest(Layout.portsFor(spec) + SPARE_PORTS)) {
      Layout layout =
          Layout.plan(
              Layout.newName(), spec, spec.firstPort() == 0 ? reserved.port(0) : spec.firstPort());
      layout.ports().forEach(ReservedPorts::requireFree);
      furnish(folder, layout);
      LocalCluster cluster = open(folder);
      try {
        start.accept(cluster);
      } catch (RuntimeException e) {
        // Half a cluster is of no use to anybody, and would hold its ports.
        FolderProcess.killAll(cluster.allProcesses());
        throw e;
      }
      return cluster;
    }
  }

  private static void furnish(Path folder, Layout layout) throws IOException {
    if (layout.spec().tls()) {
      keyringIn(folder).issueCertificates(List.of(), Keyring.DEFAULT_LIFE);
    }
    layout.write(folder);
  }

  private static Keyring keyringIn(Path folder) {
    return new Keyring(folder.resolve("tls"));
  }

  public static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve(Layout.FILE));
  }

  /** Finds the cluster of {@code folder}, running or not. Closing the result leaves it as it is. */
  public static LocalCluster open(Path folder) {
    Layout layout = Layout.read(folder);
    try {
      return new LocalCluster(folder.toRealPath(), layout, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Starts whatever is down, and returns once reads and writes work. It founds a cluster only if
   * the folder's first start failed, and no node has run since.
   */
  public void up() {
    if (Files.exists(failedFirstStart())) {
      foundOrLeaveForLater();
    } else {
      Readiness.await(this, startWhatIsDown());
    }
  }

  private void foundOrLeaveForLater() {
    try {
      found();
    } catch (RuntimeException e) {
      FolderProcess.killAll(allProcesses());
      try {
        Files.writeString(failedFirstStart(), "");
      } catch (IOException unwritten) {
        e.addSuppressed(unwritten);
      }
      throw e;
    }
  }

  /** Each start of a node deletes this file, so it never stands beside a cluster that was used. */
  Path failedFirstStart() {
    return folder.resolve("failed-first-start");
  }

  /** Like {@link #up}, but gives the word to found a cluster if the nodes have none (I8). */
  public void found() {
    List<LocalNode> started = startWhatIsDown();
    if (!Readiness.isCreated(this, started)) {
      Readiness.create(this, started);
    }
    Readiness.await(this, started);
  }

  /** Starts whatever is down, and returns once a restore or an import can fill the cluster. */
  public void upClosed() {
    if (Readiness.isCreated(this, startWhatIsDown()) && !admin().isClosed().join()) {
      throw new ClusterException("the nodes are up, but they have a cluster that is open already");
    }
  }

  private List<LocalNode> startWhatIsDown() {
    startProxy();
    List<LocalNode> down = nodes().stream().filter(node -> !node.isRunning()).toList();
    down.forEach(LocalNode::start);
    return down;
  }

  /** Stops every process, and keeps the data. */
  public void down() {
    // Cache servers go first, so that they can give their leases back.
    FolderProcess.stopAll(processes(nodes(Role.GATEWAY, Role.CACHE)), STOP_PATIENCE);
    FolderProcess.stopAll(allProcesses(), STOP_PATIENCE);
  }

  /** Ends every node with SIGKILL at once. */
  public void killAll() {
    FolderProcess.killAll(processes(nodes()));
  }

  /** Starts one more node, and does not wait for it. A controller is not yet a voter. */
  public synchronized LocalNode add(Role role) {
    int next = layout.ports().max().orElseThrow() + 1;
    save(layout.plus(role, IntStream.range(next, 65_536).filter(ReservedPorts::isFree).iterator()));
    startProxy();
    LocalNode node = nodes().getLast();
    node.start();
    return node;
  }

  /**
   * Makes room for a second process under a node's name, as on another machine. It is down, and its
   * folder is empty. A controller is known by its address, so that leads to the new process until
   * it is removed. Needs the fault proxy.
   */
  public synchronized LocalNode addTwinOf(LocalNode node) {
    requireFaults();
    String host = layout.unusedHost();
    String advertised = node.role() == Role.CONTROLLER ? node.address().host() : host;
    return place(layout, node.slot().at(node.name() + "@" + host, advertised, host));
  }

  /** Kills a node, and returns it with the same data at a new address. It stays down. */
  public synchronized LocalNode readdress(LocalNode node) {
    node.kill();
    String host = layout.unusedHost();
    return place(layout.minus(node.slot()), node.slot().at(node.slot().folder(), host, host));
  }

  private LocalNode place(Layout others, Layout.Slot slot) {
    save(others.plus(slot));
    startProxy();
    return nodeAt(slot);
  }

  /** Kills a node, deletes its data and forgets it, as if its machine were gone for good. */
  public synchronized void remove(LocalNode node) {
    node.wipe();
    save(layout.minus(node.slot()));
    startProxy();
  }

  /** Sets the flag {@code --name} for each node of {@code role}, from its next start on. */
  public synchronized void set(Role role, String name, Object value) {
    save(layout.withSpec(spec().withSetting(role, name, value)));
  }

  /** Changes how nodes reach the cluster's database, from their next start on. */
  public synchronized void setStore(String jdbcUrl) {
    save(layout.withSpec(spec().withStore(jdbcUrl)));
  }

  private void save(Layout changed) {
    try {
      changed.write(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    layout = changed;
  }

  /** Starts the fault proxy, if the cluster has one and it is down. */
  public void startProxy() {
    if (allProcesses().stream().anyMatch(FolderProcess::wasMoved)) {
      throw new ClusterException(
          folder + " was renamed while its nodes ran. Run 'rangefence cluster down' on it first");
    }
    if (spec().faults()) {
      proxy.serve(layout, isLasting());
    }
  }

  public Path folder() {
    return folder;
  }

  public String name() {
    return layout.name();
  }

  public ClusterSpec spec() {
    return layout.spec();
  }

  /** The nodes of the given roles, or of all if none is given. */
  public List<LocalNode> nodes(Role... roles) {
    return layout.nodes().stream()
        .filter(slot -> roles.length == 0 || List.of(roles).contains(slot.role()))
        .map(this::nodeAt)
        .toList();
  }

  private LocalNode nodeAt(Layout.Slot slot) {
    Release oldRelease = temporary == null ? null : temporary.oldRelease();
    return nodes.computeIfAbsent(slot, _ -> new LocalNode(this, slot, oldRelease));
  }

  /** Finds a node such as {@code cache-1}, or throws {@link IllegalArgumentException}. */
  public LocalNode node(String name) {
    return nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("no node is named '" + name + "': " + nodes()));
  }

  public List<Address> addresses(Role role) {
    return layout.addresses(role);
  }

  /** This process's shared connections to the cluster that the folder now has, with every right. */
  public synchronized ClusterAccess access() {
    if (access == null || !access.joinDisks()) {
      Security security =
          spec().tls() ? keyring().ofUser(Keyring.ADMIN).forClient() : Security.none();
      access = accessWith(security);
      opened.add(access);
    }
    return access;
  }

  /** For nodes that were emptied. Whoever holds the former connections stays with their cluster. */
  synchronized void forgetCluster() {
    access = null;
  }

  /** New connections with other credentials, which the caller closes. */
  public ClusterAccess accessWith(Security security) {
    return new ClusterAccess(
        name(),
        addresses(Role.CONTROLLER),
        () -> addresses(Role.CACHE),
        this::idOnDisks,
        security,
        true);
  }

  /** The id that most of the nodes' folders have. */
  private Optional<ClusterId> idOnDisks() {
    List<ClusterId> ids =
        nodes(Role.CONTROLLER, Role.STORAGE).stream()
            .flatMap(node -> DataFolder.clusterIdOf(node.dataFolder()).stream())
            .toList();
    return ids.stream().max(Comparator.comparingInt(id -> Collections.frequency(ids, id)));
  }

  /** The certificates and users of a cluster that has TLS. Nodes see new users within seconds. */
  public Keyring keyring() {
    return keyringIn(folder);
  }

  public AdminClient admin() {
    return access().admin();
  }

  /** A builder that knows the cluster's addresses and credentials. */
  public ClientBuilder clientBuilder() {
    return access().clientBuilder();
  }

  /** A client with default settings, which the caller closes. */
  public RangefenceClient newClient() {
    return clientBuilder().build();
  }

  /** Controls the faults on links. */
  public Faults faults() {
    requireFaults();
    return proxy.faults();
  }

  /** Makes storage lose all its guards, and with {@code floorToo} the highest token it saw (G6). */
  public void dropGuards(boolean floorToo) {
    requireFaults();
    String database = spec().storeUrl();
    if (database == null) {
      access().storage().dropGuards(floorToo).join();
    } else {
      new PostgresAdmin(database, null).dropGuards();
    }
  }

  private void requireFaults() {
    if (!spec().faults()) {
      throw new IllegalArgumentException("this needs a cluster that was started with --faults");
    }
  }

  /** Copies each present or former node's log to {@code NAME.log} in {@code target}. */
  public void saveLogs(Path target) throws IOException {
    Files.createDirectories(target);
    for (LocalNode node : layout.everPlaced().map(this::nodeAt).toList()) {
      if (Files.exists(node.log())) {
        Path copy = target.resolve(node + ".log");
        Files.copy(node.log(), copy, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  Map<String, String> settingsOf(LocalNode node) {
    return NodeSettings.of(layout, node, keyring());
  }

  boolean isLasting() {
    return temporary == null;
  }

  private static List<FolderProcess> processes(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::process).toList();
  }

  private List<FolderProcess> allProcesses() {
    return Stream.concat(processes(nodes()).stream(), Stream.of(proxy.process())).toList();
  }

  /** Closes this process's connections. A temporary cluster is killed and deleted too. */
  @Override
  public synchronized void close() {
    opened.forEach(ClusterAccess::close);
    opened.clear();
    access = null;
    if (temporary != null) {
      FolderProcess.killAll(allProcesses());
      keepLogs();
      Reaper.remove(folder);
      temporary.reaper().destroyForcibly();
      temporary.ports().close();
    }
  }

  private void keepLogs() {
    String target = System.getProperty(KEEP_LOGS);
    try {
      if (target != null) {
        saveLogs(Path.of(target).resolve(folder.getFileName()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
