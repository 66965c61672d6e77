package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.control.lease.Batch;
import dev.rangefence.control.lease.Claim;
import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.LeaseHolder;
import dev.rangefence.controller.state.Range;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Sees to it that every former owner is fenced (L7). The new owner normally does that. If it has
 * not within a second, or there is none, the leader installs the same token itself.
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

  /** For each unfenced range, by its first position: what calls off the wait or the install. */
  private final Map<Long, Timer> pending = new TreeMap<>();

  Fencer(
      LeaderTerm leaderTerm,
      ControllerState state,
      Leases leases,
      Store store,
      BiConsumer<List<Claim>, Token> refresh) {
    this.state = state;
    this.leases = leases;
    this.leaderTerm = leaderTerm;
    this.installer = new GuardInstaller(leaderTerm.loop(), store, this);
    this.fenced =
        new Batch<>(leaderTerm.loop(), claims -> leaderTerm.commit(new Command.Fenced(claims)));
    this.outranked =
        new Batch<>(leaderTerm.loop(), claims -> refresh.accept(claims, highestInStorage));
    state.ranges().unfenced().forEach(range -> watch(range, PATIENCE));
  }

  void onApplied(Effects effects) {
    for (Range range : effects.removed) {
      Timer timer = pending.remove(range.first());
      if (timer != null) {
        timer.cancel();
      }
    }
    boolean anyTaker = leases.all().stream().anyMatch(t -> leases.stateOf(t) == State.UP);
    for (Range range : effects.added) {
      if (!range.isFenced()) {
        watch(range, anyTaker || range.owner() != CacheServer.NOBODY ? PATIENCE : Duration.ZERO);
      }
    }
  }

  private void watch(Range range, Duration patience) {
    LeaseHolder owner = state.holder(range.owner());
    HolderId holder = owner == null ? HolderId.NOBODY : new HolderId(owner.nonce());
    Runnable install =
        () -> pending.put(range.first(), installer.install(range.claim(), holder)::cancel);
    pending.put(range.first(), leaderTerm.after(patience, install));
  }

  @Override
  public void installed(Claim claim) {
    fenced.add(claim);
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
