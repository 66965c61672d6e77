package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Backoff;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.time.Clock;
import dev.rangefence.store.replicated.StorageMessage.Apply;
import dev.rangefence.store.replicated.StorageMessage.ReadVersions;
import dev.rangefence.store.replicated.StorageMessage.Request;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;
import dev.rangefence.store.replicated.StorageMessage.WhoLeads;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A further connection to a group's leader. One ends on that group's own loop. Writes and questions
 * about marked keys (C5) go that way, which spares them a change of threads in each direction.
 * Reads of values have {@link StorageMessage#READS another}, since copying those would hold up the
 * group's commits.
 *
 * <p>The first connection can stand in for either, so this bears only on speed. A lane is used only
 * after it has answered a probe, and until something is slow or fails.
 */
public final class Lane {
  /** Groups whose numbers are this far apart share a loop, which a node's few seldom do. */
  public static final int COUNT = 8;

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);

  /** Longer than any call waits for its answer. */
  private static final long KEEP_NANOS = Duration.ofSeconds(31).toNanos();

  private static final List<Protocol<StorageMessage>> PROTOCOLS =
      IntStream.range(0, COUNT)
          .mapToObj(lane -> StorageMessage.PROTOCOL.named("storage-lane-" + lane))
          .toList();

  final StorageCaller caller;

  private final int group;
  private final Clock clock;

  /** Each probe of a node that does not serve the lane costs it a handshake. */
  private final Backoff probePause = new Backoff(PROBE_TIMEOUT, Duration.ofSeconds(16));

  /** When each former leader was left. */
  private final Map<Address, Long> leftNanos = new LinkedHashMap<>();

  private @Nullable Address probed;
  private @Nullable Address openTo;
  private long nextProbeNanos;

  Lane(int group, StorageCaller caller, Clock clock) {
    this.group = group;
    this.caller = caller;
    this.clock = clock;
    this.nextProbeNanos = clock.nanos();
  }

  public static int numberOf(int group) {
    return Math.floorMod(group, COUNT);
  }

  public static Protocol<StorageMessage> protocol(int number) {
    return PROTOCOLS.get(number);
  }

  /** Whether to send {@code request} this way. If it could have gone, the lane is tried. */
  boolean carries(Request request, LeaderPath leader) {
    boolean urgent =
        request instanceof Apply || (request instanceof ReadVersions read && read.byLease());
    return urgent && isOpenTo(leader);
  }

  /** If it is not, it is tried. */
  boolean isOpenTo(LeaderPath leader) {
    if (leader.relayed()) {
      return false;
    } else if (!leader.member().equals(probed)) {
      if (probed != null) {
        leftNanos.put(probed, clock.nanos());
      }
      probed = leader.member();
      leftNanos.remove(probed);
      probePause.reset();
      nextProbeNanos = clock.nanos();
    }
    boolean open = leader.member().equals(openTo);
    if (!open && clock.nanos() - nextProbeNanos >= 0) {
      probe(leader.member());
    }
    return open;
  }

  /** Closes the connections to former leaders, unless another of {@code all} shares them. */
  void closeUnused(Iterable<Lane> all) {
    if (!leftNanos.isEmpty()) {
      Map.Entry<Address, Long> oldest = leftNanos.entrySet().iterator().next();
      if (clock.nanos() - oldest.getValue() > KEEP_NANOS) {
        close(oldest.getKey(), all);
      }
    }
  }

  private void close(Address former, Iterable<Lane> all) {
    leftNanos.remove(former);
    for (Lane other : all) {
      if (other.caller.equals(caller)
          && (former.equals(other.probed) || other.leftNanos.containsKey(former))) {
        return;
      }
    }
    caller.disconnect(former);
  }

  void doubt() {
    openTo = null;
  }

  /** A probe that times out also gets a dead connection replaced. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure leaves the lane unused.
  private void probe(Address leader) {
    nextProbeNanos = clock.nanos() + probePause.nextNanos();
    caller
        .call(leader, new ToGroup(group, new WhoLeads(0)), PROBE_TIMEOUT)
        .thenRun(() -> {
          openTo = leader;
          probePause.reset();
          nextProbeNanos = clock.nanos() + probePause.nextNanos();
        });
  }
}
