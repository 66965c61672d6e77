package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.control.lease.Batch;
import dev.rangefence.control.lease.Deed;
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
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Sees to it that every former owner is fenced (L7). The new owner normally does that. If it has
 * not within a second, or there is none, the leader installs the same token itself.
 *
 * <p>Between two live leases it first waits for some server's next renewal. If it hears none, the
 * grant may never have arrived, and its fence would only keep the range from falling back (M6). For
 * the same reason, a range that nobody can take is not fenced while its last owner could serve it.
 *
 * <p>A former owner may be serving on storage's word if its lease has ended (L10), or if its
 * release was too long ago (M6). So that fence is recorded, which lets the new owner serve, only
 * {@link LeaseMessage#FENCE_GRACE} after it went in. The former owner's hits stay right meanwhile,
 * since nobody can write. A range that is in doubt is fenced only once it no longer is (I7).
 */
final class Fencer implements GuardInstaller.Listener {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int RANGES_PER_WAIT = 1024;
  private static final int MAX_WAITS = 15;

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;
  private final GuardInstaller installer;
  private final Batch<Deed> fenced;
  private final Batch<Deed> inGrace;
  private final Batch<Deed> outranked;
  private Token highestInStorage = Token.NONE;

  /**
   * The unfenced positions that this leader saw leave their last owner, and for how long that stays
   * out. Those of ended leases are not among them. Nor are those that this leader found unfenced,
   * since restored controllers may have forgotten that a grant was fenced and served.
   */
  private final IntervalMap<ReleaseWindow> vacated = new IntervalMap<>();

  private final Function<Range, ReleaseWindow> windows;

  /**
   * The ranges whose guards are not known to be in, by first position, and what calls off the
   * leader's install.
   */
  private final Map<Long, Timer> pending = new HashMap<>();

  private final List<Range> awaitingRenewal = new ArrayList<>();

  Fencer(
      LeaderTerm leaderTerm,
      ControllerState state,
      Leases leases,
      Store store,
      Function<Range, ReleaseWindow> windows,
      BiConsumer<List<Deed>, Token> refresh) {
    this.state = state;
    this.windows = windows;
    this.leases = leases;
    this.leaderTerm = leaderTerm;
    this.installer = new GuardInstaller(leaderTerm.loop(), store, this);
    this.fenced =
        new Batch<>(leaderTerm.loop(), deeds -> leaderTerm.commit(new Command.Fenced(deeds)));
    this.inGrace =
        new Batch<>(
            leaderTerm.loop(),
            deeds ->
                leaderTerm.after(
                    LeaseMessage.FENCE_GRACE, () -> leaderTerm.commit(new Command.Fenced(deeds))));
    this.outranked =
        new Batch<>(leaderTerm.loop(), deeds -> refresh.accept(deeds, highestInStorage));
    watch(List.copyOf(state.ranges().unfenced()), PATIENCE);
  }

  void onApplied(Effects effects) {
    for (Range old : effects.removed) {
      callOff(old);
      if (old.isFenced() && effects.ended.isEmpty()) {
        noteVacated(old);
      }
    }
    List<Range> awaited = new ArrayList<>();
    List<Range> unwanted = new ArrayList<>();
    boolean anyTaker = leases.all().stream().anyMatch(t -> leases.stateOf(t) == State.UP);
    for (Range range : effects.added) {
      if (!vacated.isEmpty() && (range.isFenced() || !effects.ended.isEmpty())) {
        vacated.remove(range.interval());
      }
      if (!range.isFenced()) {
        (anyTaker || range.owner() != CacheServer.NOBODY ? awaited : unwanted).add(range);
      }
    }
    if (!effects.trusted.isEmpty()) {
      state.ranges().unfenced().stream()
          .filter(range -> Timer.NONE.equals(pending.get(range.first())))
          .forEach(awaited::add);
    }
    watch(awaited, PATIENCE);
    watch(unwanted, Duration.ZERO);
  }

  private void noteVacated(Range old) {
    Range range = state.ranges().at(old.first());
    if (!range.isFenced()) {
      boolean unowned = old.owner() == CacheServer.NOBODY;
      vacated.put(old.interval(), unowned ? ReleaseWindow.OPEN : windows.apply(range));
    }
  }

  /** All the ranges of one change share a timer. */
  private void watch(List<Range> ranges, Duration patience) {
    if (!ranges.isEmpty()) {
      ranges.forEach(range -> pending.put(range.first(), Timer.NONE));
      leaderTerm.after(patience, () -> review(ranges, patience.isZero() ? MAX_WAITS : 1));
    }
  }

  /** Heirs with thousands of guards to install are not helped by a leader that sends them too. */
  private void review(List<Range> ranges, int waits) {
    if (waits < MAX_WAITS && waits <= state.ranges().unfenced().size() / RANGES_PER_WAIT) {
      leaderTerm.after(PATIENCE, () -> review(ranges, waits + 1));
    } else {
      List<Range> spared = new ArrayList<>();
      for (Range range : ranges) {
        ServerRecord former = leases.get(range.shownOwner());
        if (former != null && range.owner() != CacheServer.NOBODY) {
          awaitingRenewal.add(range);
        } else if (former == null || former.leaving) {
          installIfOverdue(range);
        } else if (state.ranges().at(range.first()).equals(range)) {
          spared.add(range);
        }
      }
      if (!spared.isEmpty()) {
        leaderTerm.after(PATIENCE, () -> review(spared, waits));
      }
    }
  }

  /** A server renews only once it has had an answer, so this shows that messages go both ways. */
  void onRenewal() {
    awaitingRenewal.forEach(this::installIfOverdue);
    awaitingRenewal.clear();
  }

  private void installIfOverdue(Range range) {
    if (Timer.NONE.equals(pending.get(range.first()))
        && state.ranges().at(range.first()).equals(range)
        && !state.doubts().touch(range.interval())) {
      pending.put(range.first(), installer.install(range.deed(), state.holderIdOf(range))::cancel);
    }
  }

  @Override
  public void installed(Deed deed, Token replaced) {
    installed(deed);
  }

  void installed(Deed deed) {
    state.ranges().under(deed).forEach(this::callOff);
    (needsGrace(deed) ? inGrace : fenced).add(deed);
  }

  private boolean needsGrace(Deed deed) {
    return vacated.isEmpty()
        || !vacated.gaps(deed.interval()).isEmpty()
        || vacated.spans(deed.interval()).stream().anyMatch(span -> !span.value().isOpen());
  }

  private void callOff(Range range) {
    Timer timer = pending.remove(range.first());
    if (timer != null) {
      timer.cancel();
    }
  }

  @Override
  public void outranked(Deed deed, Token above) {
    highestInStorage = highestInStorage.max(above);
    outranked.add(deed);
  }

  void close() {
    pending.values().forEach(Timer::cancel);
  }
}
