package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.control.lease.Batch;
import dev.rangefence.control.lease.Claim;
import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.Range;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Sees to it that every former owner is fenced (L7). The new owner normally does that. If it has
 * not within a second, or there is none, the leader installs the same token itself.
 *
 * <p>A former owner may be serving on storage's word if its lease has ended (L10), or if its
 * release was too long ago (M6). So that fence is recorded, which lets the new owner serve, only
 * {@link LeaseMessage#FENCE_GRACE} after it went in. The former owner's hits stay right meanwhile,
 * since nobody can write.
 */
final class Fencer implements GuardInstaller.Listener {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;
  private final GuardInstaller installer;
  private final Batch<Claim> fenced;
  private final Batch<Claim> outranked;
  private Token highestInStorage = Token.NONE;

  /**
   * The unfenced positions that may have a former owner, and for how long that stays out. There is
   * no such time for those of ended leases, nor for those that this leader found unfenced, since
   * restored controllers may have forgotten that a grant was fenced and served.
   */
  private final IntervalMap<ReleaseWindow> contested = new IntervalMap<>();

  private final Function<Range, ReleaseWindow> windows;

  /** For each unfenced range, by its first position: what calls off the wait or the install. */
  private final Map<Long, Timer> pending = new TreeMap<>();

  Fencer(
      LeaderTerm leaderTerm,
      ControllerState state,
      Leases leases,
      Store store,
      Function<Range, ReleaseWindow> windows,
      BiConsumer<List<Claim>, Token> refresh) {
    this.state = state;
    this.windows = windows;
    this.leases = leases;
    this.leaderTerm = leaderTerm;
    this.installer = new GuardInstaller(leaderTerm.loop(), store, this);
    this.fenced =
        new Batch<>(leaderTerm.loop(), claims -> leaderTerm.commit(new Command.Fenced(claims)));
    this.outranked =
        new Batch<>(leaderTerm.loop(), claims -> refresh.accept(claims, highestInStorage));
    for (Range range : state.ranges().unfenced()) {
      contested.put(range.interval(), ReleaseWindow.CLOSED);
      watch(range, PATIENCE);
    }
  }

  void onApplied(Effects effects) {
    effects.removed.forEach(this::callOff);
    boolean anyTaker = leases.all().stream().anyMatch(t -> leases.stateOf(t) == State.UP);
    for (Range range : effects.added) {
      if (range.isFenced()) {
        contested.remove(range.interval());
      } else {
        if (!effects.ended.isEmpty()) {
          contested.put(range.interval(), ReleaseWindow.CLOSED);
        } else if (range.shownOwner() != CacheServer.NOBODY) {
          contested.gaps(range.interval()).forEach(gap -> contested.put(gap, windows.apply(range)));
        }
        watch(range, anyTaker || range.owner() != CacheServer.NOBODY ? PATIENCE : Duration.ZERO);
      }
    }
  }

  private void watch(Range range, Duration patience) {
    HolderId holder = state.holderIdOf(range);
    Runnable install =
        () -> pending.put(range.first(), installer.install(range.claim(), holder)::cancel);
    pending.put(range.first(), leaderTerm.after(patience, install));
  }

  @Override
  public void installed(Claim claim, Token replaced) {
    installed(claim);
  }

  void installed(Claim claim) {
    state.ranges().under(claim).forEach(this::callOff);
    if (needsGrace(claim)) {
      leaderTerm.after(LeaseMessage.FENCE_GRACE, () -> fenced.add(claim));
    } else {
      fenced.add(claim);
    }
  }

  private boolean needsGrace(Claim claim) {
    return contested.spans(claim.interval()).stream().anyMatch(span -> !span.value().isOpen());
  }

  private void callOff(Range range) {
    Timer timer = pending.remove(range.first());
    if (timer != null) {
      timer.cancel();
    }
  }

  @Override
  public void outranked(Claim claim, Token above) {
    highestInStorage = highestInStorage.max(above);
    outranked.add(claim);
  }

  void close() {
    pending.values().forEach(Timer::cancel);
  }
}
