package dev.rangefence.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.ServerMain;
import dev.rangefence.node.ConfigFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link LocalCluster}: a folder with a config file, a log and the data, and at most
 * one process. Each fault has taken effect when its method returns.
 */
public final class LocalNode {
  private static final Duration START_LIMIT = Duration.ofMinutes(2);
  private static final Duration STOP_LIMIT = Duration.ofMinutes(1);
  private static final int HEALTH_TIMEOUT_MILLIS = 1000;

  private final LocalCluster cluster;
  private final Layout.Slot slot;
  private final Path folder;
  private final FolderProcess process;
  private @Nullable Release oldRelease;

  LocalNode(LocalCluster cluster, Layout.Slot slot, @Nullable Release oldRelease) {
    this.oldRelease = oldRelease;
    this.cluster = cluster;
    this.slot = slot;
    this.folder = cluster.folder().resolve(slot.folder());
    this.process = new FolderProcess(folder, slot.listenAddress());
  }

  public String name() {
    return slot.name();
  }

  public Role role() {
    return slot.role();
  }

  /** Where clients and other nodes reach it. A gateway speaks the Redis protocol there. */
  public Address address() {
    return slot.address();
  }

  /** Where it listens itself: a way round the fault proxy. */
  public Address listenAddress() {
    return slot.listenAddress();
  }

  /** The address of a page such as {@code /metrics}. */
  public URI http(String path) {
    return URI.create("http://" + httpAddress() + path);
  }

  Address httpAddress() {
    return new Address(slot.listenHost(), slot.httpPort());
  }

  public Path log() {
    return process.log();
  }

  public Path dataFolder() {
    return folder.resolve("data");
  }

  /** The running process's id, or nothing if the node is down. */
  public OptionalLong pid() {
    return process.handle().stream().mapToLong(ProcessHandle::pid).findFirst();
  }

  public boolean isRunning() {
    return pid().isPresent();
  }

  public NodeState state() {
    if (!isRunning()) {
      return NodeState.DOWN;
    }
    try {
      return NodeState.valueOf(health().lines().findFirst().orElse("").toUpperCase(Locale.ROOT));
    } catch (IOException | IllegalArgumentException silent) {
      return process.isPaused() ? NodeState.PAUSED : NodeState.UNREACHABLE;
    }
  }

  /** What its {@code /health} gives as reasons why it is not ready. Empty if it does not answer. */
  public List<String> problems() {
    try {
      return health().lines().skip(1).toList();
    } catch (IOException silent) {
      return List.of();
    }
  }

  /** Its {@link #problems} but for the count of failed writes, which follows from any of them. */
  public List<String> causes() {
    return problems().stream().filter(line -> !line.startsWith("writes: ")).toList();
  }

  /** The node's state, and then a line for each of its problems. */
  private String health() throws IOException {
    var request = (HttpURLConnection) http("/health").toURL().openConnection(Proxy.NO_PROXY);
    request.setConnectTimeout(HEALTH_TIMEOUT_MILLIS);
    request.setReadTimeout(HEALTH_TIMEOUT_MILLIS);
    boolean ready = request.getResponseCode() == HttpURLConnection.HTTP_OK;
    try (InputStream body = ready ? request.getInputStream() : request.getErrorStream()) {
      return body == null ? "" : new String(body.readAllBytes(), UTF_8);
    }
  }

  /** Starts the process unless it runs. It does not wait: see {@link #awaitReady}. */
  public void start() {
    startWith(Map.of());
  }

  /** Like {@link #start}, with some lines of its config file changed for this once. */
  public synchronized void startWith(Map<String, String> changed) {
    if (isRunning()) {
      return;
    }
    Path config = folder.resolve("node.conf");
    Map<String, String> settings = new LinkedHashMap<>(cluster.settingsOf(this));
    settings.putAll(changed);
    try {
      Files.deleteIfExists(cluster.failedFirstStart());
      ConfigFile.write(config, settings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> command = new ArrayList<>(List.of(role().label(), "--config", config.toString()));
    RoleSpec how = cluster.spec().of(role());
    if (oldRelease == null) {
      command.addFirst(ServerMain.class.getName());
      process.start(role().label(), how, command, cluster.isLasting());
    } else {
      process.start(oldRelease, how, command, cluster.isLasting());
    }
  }

  /** Has a node of an older release run this one, from its next start on. */
  public synchronized void upgrade() {
    oldRelease = null;
  }

  /** Waits until the node passes its health checks, and fails at once if it has ended. */
  public void awaitReady() {
    if (!Waiting.until(START_LIMIT, this::isReady)) {
      throw notReady();
    }
  }

  /** Waits until the node answers at all, and fails at once if it has ended. */
  public void awaitAnswer(Duration limit) {
    Waiting.until(limit, () -> liveState() != NodeState.UNREACHABLE);
  }

  boolean isReady() {
    return liveState() == NodeState.UP;
  }

  /** Whether its {@code /health} has these words. */
  boolean says(String words) {
    try {
      return health().contains(words);
    } catch (IOException silent) {
      return false;
    }
  }

  private NodeState liveState() {
    NodeState state = state();
    if (state == NodeState.DOWN) {
      throw didNotStart();
    }
    return state;
  }

  void requireRunning() {
    if (!isRunning()) {
      throw didNotStart();
    }
  }

  private ClusterException didNotStart() {
    return new ClusterException(
        name()
            + " did not start: "
            + process.lastWords().replaceFirst("^rangefence: ", "")
            + "\nIts log is "
            + log());
  }

  ClusterException notReady() {
    String why;
    try {
      why = String.join("; ", health().lines().toList());
    } catch (IOException e) {
      why = state().label();
    }
    return new ClusterException(name() + " is not ready (" + why + ")\nIts log is " + log());
  }

  /** Ends the process with SIGKILL. */
  public synchronized void kill() {
    FolderProcess.killAll(List.of(process));
  }

  /** Sends SIGTERM, and waits while the node drains. */
  public synchronized void stop() {
    FolderProcess.stopAll(List.of(process), STOP_LIMIT);
  }

  /** Freezes the process with SIGSTOP. */
  public synchronized void pause() {
    if (!isRunning()) {
      throw new ClusterException(name() + " is down, so it cannot be paused");
    }
    process.pause();
  }

  public synchronized void resume() {
    process.resume();
  }

  /** Kills the node and deletes its data. It stays down until it is started. */
  public synchronized void wipe() {
    kill();
    DiskImage.delete(dataFolder());
  }

  Layout.Slot slot() {
    return slot;
  }

  FolderProcess process() {
    return process;
  }

  @Override
  public String toString() {
    return slot.folder();
  }
}
