package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.Range;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Puts a token that nobody holds into every storage group whenever the leader, the voters or the
 * charter have changed (I4). Every copy of the controllers from before the change is then older
 * than storage, even while no range moves. So a former leader that still has a majority, of twins
 * or of former voters, halts at its next look.
 *
 * <p>The token guards a single position of each group, once that is not in doubt (I7). So a copy
 * finds it in whichever group answers. The guard names that position's owner, which would otherwise
 * find that its guards no longer stand (L10). Should a key hash to it, or its range be moved, the
 * owner takes a fresh token.
 */
final class Stakes implements GuardInstaller.Listener {
  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Store store;
  private final GuardInstaller installer;
  private final List<GuardInstaller.Install> installs = new ArrayList<>();
  private final Set<Long> positions = new HashSet<>();
  private Token token = Token.NONE;
  private boolean oneIsIn;

  Stakes(LeaderTerm leaderTerm, ControllerState state, Store store) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.store = store;
    this.installer = new GuardInstaller(leaderTerm.loop(), store, this);
  }

  /**
   * Call it before this leader has issued a token. The state's last token is then one that the
   * leader skipped to (I5), which nobody holds.
   */
  void start() {
    stake(state.lastToken());
  }

  void close() {
    installs.forEach(GuardInstaller.Install::cancel);
    installs.clear();
  }

  void onApplied(Effects effects) {
    if (token.isAbove(Token.NONE) && !effects.trusted.isEmpty()) {
      stakeGroupsOf(effects.trusted);
    }
  }

  /** Whether a stake may be above the range's token, so that a fallback would leave it out. */
  boolean outranks(Range range) {
    return token.isAbove(range.token()) && positions.stream().anyMatch(range.interval()::contains);
  }

  /** Yields the new stakes' token as soon as it is issued. */
  CompletableFuture<Token> renew() {
    // Older controllers would take the very next token for their own, which a move had borrowed.
    leaderTerm.commit(new Command.TakeFloor());
    return leaderTerm
        .commit(new Command.TakeFloor())
        .thenApply(floor -> {
          stake(new Token(floor));
          return token;
        });
  }

  /** Whether storage has one of the latest stakes, or a higher token in its place. */
  boolean isOneIn() {
    return oneIsIn;
  }

  private void stake(Token next) {
    close();
    token = next;
    oneIsIn = false;
    stakeGroupsOf(state.doubts().outside(Interval.ALL));
  }

  private void stakeGroupsOf(List<Interval> intervals) {
    for (List<Interval> share : store.byGroup(intervals)) {
      long position = share.getLast().last();
      positions.add(position);
      HolderId owner = state.holderIdOf(state.ranges().at(position));
      installs.add(installer.install(new Deed(Interval.at(position), token), owner));
    }
  }

  @Override
  public void installed(Deed deed, Token replaced) {
    oneIsIn = true;
  }

  /** Storage has a higher token there, which outdates older controllers just as well. */
  @Override
  public void outranked(Deed deed, Token above) {
    oneIsIn = true;
  }
}
