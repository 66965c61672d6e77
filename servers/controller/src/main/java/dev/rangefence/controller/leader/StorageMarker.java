package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.Claim;
import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts a token that nobody holds into storage whenever the leader or the voters have changed (I4).
 * Every copy of the controllers from before the change is then older than storage, even while no
 * range moves. So a former leader that still has a majority, of twins or of former voters, halts at
 * its next look.
 *
 * <p>The token guards a single position. Should a key hash to it, its owner takes a fresh token.
 * The guard names that owner, which would otherwise find that its guards no longer stand (L10).
 */
final class StorageMarker implements GuardInstaller.Listener {
  private static final Duration CHECK_PAUSE = Duration.ofMillis(200);
  private static final Interval POSITION = Interval.at(Long.MAX_VALUE);

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final GuardInstaller installer;
  private List<Address> marked = List.of();
  private GuardInstaller.@Nullable Install install;

  StorageMarker(LeaderTerm leaderTerm, ControllerState state, Store store) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.installer = new GuardInstaller(leaderTerm.loop(), store, this);
  }

  /**
   * Call it before this leader has issued a token. The state's last token is then one that the
   * leader skipped to (I5), which nobody holds.
   */
  void start() {
    marked = leaderTerm.controllers();
    mark(state.lastToken());
    leaderTerm.every(CHECK_PAUSE, this::checkVoters);
  }

  void close() {
    if (install != null) {
      install.cancel();
    }
  }

  private void checkVoters() {
    if (!leaderTerm.controllers().equals(marked)) {
      marked = leaderTerm.controllers();
      leaderTerm.commit(new Command.TakeFloor()).thenAccept(token -> mark(new Token(token)));
    }
  }

  private void mark(Token token) {
    close();
    HolderId owner = state.holderIdOf(state.ranges().at(POSITION.first()));
    install = installer.install(new Claim(POSITION, token), owner);
  }

  @Override
  public void installed(Claim claim, Token replaced) {
    install = null;
  }

  /** Storage has a higher token there, which outdates older controllers just as well. */
  @Override
  public void outranked(Claim claim, Token above) {
    install = null;
  }
}
