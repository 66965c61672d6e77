package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Claim;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Installs the reserved token for a range that this server has yet to be granted (M4). That gives
 * it no right: it only spares the grant, if one comes under that token, an install of its own. The
 * controllers lend one token at a time. One loop only.
 */
final class EarlyFence implements GuardInstaller.Listener {
  /** By then the controllers have long gone on without it. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Loop loop;
  private final GuardInstaller installer;
  private final Consumer<Claim> report;
  private GuardInstaller.@Nullable Install install;
  private @Nullable Grant ungranted;
  private @Nullable Claim standing;
  private Token replaced = Token.NONE;

  EarlyFence(Loop loop, Store store, Consumer<Claim> report) {
    this.loop = loop;
    this.installer = new GuardInstaller(loop, store, this);
    this.report = report;
  }

  void install(Grant intended, HolderId holder) {
    forget();
    ungranted = intended;
    install = installer.install(intended.claim(), holder);
    loop.schedule(PATIENCE, install::cancel);
  }

  /** Returns the guard that was replaced, if the guard of {@code granted} went in here. */
  @Nullable Token take(Claim granted) {
    if (!granted.equals(standing)) {
      return null;
    }
    standing = null;
    return replaced;
  }

  void onGranted(Interval interval) {
    if (ungranted != null && ungranted.claim().interval().intersection(interval) != null) {
      ungranted = null;
    }
  }

  /**
   * Gives up the lent token, if no grant has followed. After one, even under another token, this
   * server or the next may serve there with no grace (M7).
   */
  @Nullable Grant giveUp() {
    Grant unused = ungranted;
    if (unused != null) {
      forget();
    }
    return unused;
  }

  /** For when the guard, in or on its way, may be another lease's or another history's. */
  void forget() {
    if (install != null) {
      install.cancel();
    }
    install = null;
    standing = null;
    ungranted = null;
  }

  @Override
  public void installed(Claim claim, Token guard) {
    standing = claim;
    replaced = guard;
    report.accept(claim);
  }

  @Override
  public void outranked(Claim claim, Token above) {
    install = null;
  }
}
