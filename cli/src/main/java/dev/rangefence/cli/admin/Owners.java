package dev.rangefence.cli.admin;

import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminClient;
import java.time.Duration;

/** The cache servers of a cluster whose controllers have just begun to work. */
public final class Owners {
  private Owners() {}

  /** Scripts go on to use the cluster. But it may have no cache server yet, so this may give up. */
  static void await(AdminClient admin) {
    await(admin, Duration.ofSeconds(10));
  }

  /** Waits until every range has an owner, or for {@code limit}. */
  public static void await(AdminClient admin, Duration limit) {
    Waiting.until(limit, () -> admin.status().join().unsettledRanges() == 0);
  }
}
