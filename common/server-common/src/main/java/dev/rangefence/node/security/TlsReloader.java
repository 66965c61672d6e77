package dev.rangefence.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.rangefence.core.internal.Log;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Tls;
import dev.rangefence.node.StartupException;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Follows the changes to a running node's {@link TlsFolder}. Files that do not work are ignored.
 */
public final class TlsReloader implements AutoCloseable {
  private static final Logger LOG = Log.named(TlsReloader.class.getName());

  /** A right must be gone within 2 s, and a gateway's command that has begun can take 1.75 s. */
  private static final int PERIOD_MILLIS = 200;

  private final TlsFolder folder;
  private final Role role;
  private final Tls tls;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tls-files").daemon().factory());
  private List<String> lastSeen = List.of();
  private boolean failing;
  private volatile Instant expiry;

  public TlsReloader(TlsFolder folder, Role role, Security security) {
    this.folder = folder;
    this.role = role;
    this.tls = Tls.of(security);
    this.expiry = folder.expiry();
  }

  /** When the certificate in use runs out. Any thread may ask. */
  public Instant expiry() {
    return expiry;
  }

  /** Says so if nobody can open a link to this node any more. Any thread may ask. */
  public Optional<String> expired(Instant now) {
    return Optional.of(expiry)
        .filter(end -> !end.isAfter(now))
        .map(end -> "it ran out at " + end + ", so no link can open: run 'rangefence certs' again");
  }

  /** Why the list of users is not in force as it stands. Any thread may ask. */
  public Optional<String> usersProblem() {
    return tls.accounts() instanceof FileAccounts users ? users.problem() : Optional.empty();
  }

  /** Has the node remember in its data folder which lists of users are outdated. */
  public void keepFloorIn(Path dataFolder) {
    if (tls.accounts() instanceof FileAccounts users) {
      try {
        users.keepFloorIn(dataFolder);
      } catch (IOException e) {
        throw new StartupException("cannot use the data folder " + dataFolder + ": " + e, e);
      }
    }
  }

  /** Looks at the files again and again, until it is closed. */
  public void start() {
    thread.scheduleWithFixedDelay(this::reloadOrWarn, PERIOD_MILLIS, PERIOD_MILLIS, MILLISECONDS);
  }

  @Override
  public void close() {
    thread.close();
  }

  /** An executor would take a failure for the end of all reloads, and tell nobody. */
  private void reloadOrWarn() {
    try {
      reload();
      if (tls.accounts() instanceof FileAccounts users) {
        users.keepFloor();
      }
      failing = false;
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      LOG.log(failing ? Level.DEBUG : Level.ERROR, "cannot follow " + folder.path(), e);
      failing = true;
    }
  }

  private void reload() {
    if (tls.accounts() instanceof FileAccounts users) {
      users.reload();
    }
    List<String> seen = new ArrayList<>();
    try {
      for (Path file : List.of(folder.authority(), folder.certificate(), folder.key())) {
        seen.add(Files.readString(file, ISO_8859_1));
      }
      if (!seen.equals(lastSeen)) {
        renew();
      }
    } catch (IOException | IllegalArgumentException e) {
      if (!seen.equals(lastSeen)) {
        LOG.log(Level.WARNING, "keeping the present certificate: " + e.getMessage());
      }
    }
    lastSeen = seen;
  }

  private void renew() {
    folder.checkCertificate(role);
    tls.renew(folder.authority(), folder.certificate(), folder.key());
    expiry = folder.expiry();
    LOG.log(Level.INFO, "using a certificate that runs out at " + expiry);
  }
}
