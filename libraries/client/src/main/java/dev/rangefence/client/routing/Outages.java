package dev.rangefence.client.routing;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Tells an owner that is out of reach from one that is only late, and one late owner from a cluster
 * in which many are.
 *
 * <p>Only an outage that lasts is complained of (L8). A server that is cold or starved also sends
 * its readers to deputies, but answers in between, and taking its ranges would only make it colder.
 */
public final class Outages {
  private static final long LASTING_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long COMPLAINT_PAUSE_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration SLOW_MEMORY = Duration.ofSeconds(10);

  /**
   * A client dials a server only for a key, so it never hears that a barred one works again. This
   * is shorter than any ban.
   */
  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(15).toNanos();

  /** Short, since all servers are behind for a moment after a cold start. */
  private static final Duration BEHIND_MEMORY = Duration.ofSeconds(3);

  /** Up to this many servers, or one in sixteen, may each have a trouble of its own. */
  private static final int FEW = 3;

  private static final int SERVERS_PER_LATE_ONE = 16;

  /** From the first key that went to a deputy, until the owner's next sign of life. */
  private static final class Outage {
    long complainAtNanos;
    int keys;
  }

  private final Clock clock;
  private final Map<Address, Outage> open = new HashMap<>();

  private final RecentServers slow;
  private final RecentServers behind;
  private final RecentDelays delays;

  private int few = FEW;
  private int half = FEW;

  Outages(Clock clock) {
    this.clock = clock;
    this.slow = new RecentServers(clock, SLOW_MEMORY);
    this.behind = new RecentServers(clock, BEHIND_MEMORY);
    this.delays = new RecentDelays(clock, SLOW_MEMORY);
  }

  /**
   * A key of {@code owner}, which has a problem, goes to a deputy. Returns how many keys to
   * complain of now, if any.
   */
  int countDiverted(Address owner) {
    long nowNanos = clock.nanos();
    Outage outage = open.get(owner);
    if (outage == null || nowNanos - outage.complainAtNanos > FORGOTTEN_NANOS) {
      outage = new Outage();
      outage.complainAtNanos = nowNanos + LASTING_NANOS;
      open.put(owner, outage);
    }
    outage.keys++;
    if (nowNanos - outage.complainAtNanos < 0) {
      return 0;
    }
    int keys = outage.keys;
    outage.keys = 0;
    outage.complainAtNanos = nowNanos + COMPLAINT_PAUSE_NANOS;
    return keys;
  }

  public void onSlow(Address owner) {
    slow.add(owner);
  }

  void onFarBehind(Address server, long delayNanos) {
    delays.add(server, delayNanos);
    behind.add(server);
  }

  void onLateReply(Address server, long quietNanos) {
    delays.add(server, quietNanos);
  }

  void onReached(Address server) {
    open.remove(server);
  }

  void onServersChanged(Set<Address> known) {
    open.keySet().retainAll(known);
    delays.forgetOld();
    few = Math.max(FEW, known.size() / SERVERS_PER_LATE_ONE);
    half = Math.max(FEW, known.size() / 2);
  }

  /** Whether more than a few servers have been slow lately. */
  public boolean areManySlow() {
    return slow.count() > few;
  }

  /**
   * Whether most servers have lately said that they are far behind. A late one is then most likely
   * short of CPU, and so is its deputy, to which a read costs as much as dozens of hits.
   */
  public boolean areMostBehind() {
    return behind.count() > half;
  }

  /** While most servers are behind, for how long those that do answer have lately said nothing. */
  OptionalLong commonQuietNanos() {
    return areMostBehind() ? OptionalLong.of(delays.secondLongestNanos()) : OptionalLong.empty();
  }
}
