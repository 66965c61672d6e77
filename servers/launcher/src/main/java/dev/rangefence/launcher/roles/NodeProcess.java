package dev.rangefence.launcher.roles;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.Crash;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Failures;
import dev.rangefence.node.DataFolder;
import dev.rangefence.node.HostSettings;
import dev.rangefence.node.NodeHost;
import dev.rangefence.node.RunningNode;
import dev.rangefence.node.http.HttpEndpoint;
import dev.rangefence.node.http.HttpEndpoint.Audience;
import dev.rangefence.node.http.Response;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.node.security.TlsReloader;
import dev.rangefence.node.security.UsersFile;
import dev.rangefence.node.security.UsersQuery;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The life of a server process. It takes its ports and its folder before the role starts, so a
 * clash changes nothing. On SIGTERM it drains and exits with 0; on a failure it ends at once, as in
 * a crash, which every role survives.
 */
final class NodeProcess {
  private static final Logger LOG = System.getLogger(NodeProcess.class.getName());
  private static final int DRAIN_SECONDS = 30;
  private static final int LONGEST_DRAIN_SECONDS = 300;
  private static final int CLOSE_SECONDS = 15;
  private static final Duration CERTIFICATE_NOTICE = Duration.ofDays(30);

  private final @Nullable TlsReloader reloader;
  private final Monitoring monitoring;
  private final NodeHost host;
  private final HttpEndpoint http;
  private final LogQueue log = new LogQueue(System.err);

  /** Kept only so that the collector does not close them, and with that release their locks. */
  private final List<DataFolder> folders = new ArrayList<>();

  NodeProcess(HostSettings settings, @Nullable TlsFolder certificates) {
    reloader =
        certificates == null
            ? null
            : new TlsReloader(certificates, settings.identity().role(), settings.security());
    monitoring = new Monitoring(settings.identity(), reloader);
    host = new NodeHost(settings, monitoring.meters());
    http = new HttpEndpoint(settings.security());
  }

  NodeHost host() {
    return host;
  }

  HttpEndpoint http() {
    return http;
  }

  /** Locks {@code folder} for this process, and returns where in it the role keeps its data. */
  Path occupy(Path folder) {
    folders.add(DataFolder.occupy(folder, host.identity()));
    folders.getLast().keepIdOf(host.network().affiliation());
    if (reloader != null) {
      reloader.keepFloorIn(folder);
    }
    monitoring.watchDisk(folder);
    return folders.getLast().contents();
  }

  /** Never returns, and throws only if the node fails to start. */
  int run(Address httpAddress, NodeCommand.Starter role) {
    Role kind = host.identity().role();
    if (kind != Role.GATEWAY) {
      host.server();
    }

    monitoring.serve(http, host);
    if (reloader != null) {
      http.serve(
          UsersFile.PAGE,
          Audience.ANYONE,
          () -> Response.text(200, UsersQuery.InForce.under(host.security()).fingerprint() + "\n"));
    }
    http.listen(httpAddress);
    if (reloader != null) {
      reloader.start();
      host.addHealthNote("users", reloader::usersProblem);
      host.addHealthCheck("certificate", () -> reloader.expired(Instant.now()));
      host.addHealthNote(
          "certificate",
          () ->
              Optional.of(reloader.expiry())
                  .filter(end -> end.isBefore(Instant.now().plus(CERTIFICATE_NOTICE)))
                  .filter(end -> end.isAfter(Instant.now()))
                  .map(end -> "it runs out at " + end + ": run 'rangefence certs' again"));
    }
    RunningNode node = role.start(this);
    System.setErr(log.lines());
    Audit.admitActsWhile(log::hasRoomForActs);
    host.addHealthNote("log", log::problem);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "stop"));
    host.markStarted();
    ThreadPriorities.keep(kind);
    HandshakeCheck.check(host, host.controllers());
    LOG.log(
        Level.INFO,
        "%s of cluster %s listens on %s, with health and metrics on %s"
            .formatted(host.name(), host.clusterName(), host.listenAddress(), httpAddress));
    int exitCode = Failures.report(host.failure().join());
    log.drain();
    throw Crash.with(exitCode);
  }

  private void stop(RunningNode node) {
    LOG.log(Level.INFO, "draining");
    host.markDraining();
    drain(node);
    try {
      CompletableFuture.runAsync(node::close).orTimeout(CLOSE_SECONDS, SECONDS).join();
    } catch (CompletionException e) {
      warn("close", CLOSE_SECONDS, e);
      log.drain();
      throw Crash.with(Exit.DONE);
    }
    LOG.log(Level.INFO, "stopped");
    log.drain();
    // Otherwise the JVM would exit with the signal's code, which supervisors take for a failure.
    Runtime.getRuntime().halt(Exit.DONE);
  }

  private static void drain(RunningNode node) {
    CompletableFuture<?> drained = node.drain();
    for (int waited = DRAIN_SECONDS; ; waited += DRAIN_SECONDS) {
      long progress = node.drainProgress();
      try {
        drained.copy().orTimeout(DRAIN_SECONDS, SECONDS).join();
        return;
      } catch (CompletionException e) {
        if (drained.isDone()
            || node.drainProgress() == progress
            || waited >= LONGEST_DRAIN_SECONDS) {
          warn("drain", waited, e);
          return;
        }
      }
    }
  }

  private static void warn(String step, int seconds, CompletionException e) {
    LOG.log(Level.WARNING, "could not " + step + " within " + seconds + " s: " + e.getCause());
  }
}
