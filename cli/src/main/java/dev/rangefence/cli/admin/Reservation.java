package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.ClosedCluster;
import dev.rangefence.cli.common.Target;
import dev.rangefence.cli.data.Scan;
import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Page;
import dev.rangefence.client.ReadException;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Gives a cluster's keys under {@code sql/} to fronted tables, unless it stores one (F10). */
final class Reservation {
  static final String HALF_DONE =
      "the database fronts the table, but the cluster may not, so run 'rangefence front resume': ";

  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);

  private Reservation() {}

  /** A reservation is for good, so it is made only once the database has taken {@code change}. */
  static void around(Target target, Runnable change) {
    AdminClient admin = target.admin();
    boolean first = !admin.fronts().join();
    if (first) {
      check(target);
    }
    requireRights(target);
    change.run();
    Key late;
    try {
      target.client(PAGE_TIMEOUT).putAsync(Fronted.RESERVATION, Fronted.RESERVED).join();
      admin.reserveFronted().join();
      late = first ? storedKey(target) : null;
    } catch (CompletionException | ReadException | CommandFailure e) {
      throw new CommandFailure(Exit.UNKNOWN, HALF_DONE + Causes.unwrap(e).getMessage(), e);
    }
    if (late != null) {
      throw new CommandFailure(
          Exit.NO,
          "the table is fronted, but '%s' was stored meanwhile, and only 'export' shows it now"
              .formatted(late));
    }
  }

  /**
   * Each request needs a right that the reservation does. They only skip a token, and check a key.
   */
  private static void requireRights(Target target) {
    target.admin().takeFloor().join();
    BatchOutcome checked =
        target
            .client(PAGE_TIMEOUT)
            .write(new Batch().check(Fronted.RESERVATION, Condition.ifPresent()))
            .join();
    if (checked instanceof BatchOutcome.Refused refused) {
      throw new CommandFailure(Exit.REFUSED, "refused: " + refused.detail());
    }
  }

  private static void check(Target target) {
    ClosedCluster.refuse(target.admin());
    Key stored = storedKey(target);
    if (stored != null) {
      throw new CommandFailure(
          Exit.REFUSED,
          "fronting would hide the keys stored under sql/, such as '%s': rename or delete them first"
              .formatted(stored));
    }
  }

  /** Keys are stored by their hashes, so this reads them all. */
  private static @Nullable Key storedKey(Target target) {
    Scan scan = new Scan(target.client(PAGE_TIMEOUT));
    for (Page.Item item = scan.next(); item != null; item = scan.next()) {
      if (Fronted.hasPrefix(item.key())) {
        return item.key();
      }
    }
    return null;
  }
}
