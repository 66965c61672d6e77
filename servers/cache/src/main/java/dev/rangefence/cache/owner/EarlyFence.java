package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Claim;
import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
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

  /** Several times the moves that one server is the target of at once. */
  private static final int MAX_EARLIER = 64;

  private final Loop loop;
  private final GuardInstaller installer;
  private final Consumer<Claim> report;
  private GuardInstaller.@Nullable Install install;
  private @Nullable Claim standing;
  private @Nullable Interval ungranted;
  private Token replaced = Token.NONE;

  /** What earlier guards replaced, while their ranges' own installs may still be out. */
  private final SequencedMap<Claim, Token> earlier = new LinkedHashMap<>();

  EarlyFence(Loop loop, Store store, Consumer<Claim> report) {
    this.loop = loop;
    this.installer = new GuardInstaller(loop, store, this);
    this.report = report;
  }

  void install(Claim claim, HolderId holder) {
    if (standing != null) {
      earlier.put(standing, replaced);
    }
    if (earlier.size() > MAX_EARLIER) {
      earlier.pollFirstEntry();
    }
    dropLatest();
    ungranted = claim.interval();
    install = installer.install(claim, holder);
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

  /**
   * The guard that {@code installed} replaced, looking through an early one that came to nothing.
   */
  Token guardBefore(Claim installed, Token displaced) {
    Claim early = new Claim(installed.interval(), displaced);
    Token before = early.equals(standing) ? take(early) : earlier.remove(early);
    earlier.remove(installed);
    return before == null ? displaced : before;
  }

  void onGranted(Interval interval) {
    if (ungranted != null && ungranted.intersection(interval) != null) {
      ungranted = null;
    }
  }

  /**
   * The claim whose guard went in here, if no grant has followed. After one, even under another
   * token, this server or the next may serve there with no grace (M7).
   */
  @Nullable Claim unused() {
    return ungranted == null ? null : standing;
  }

  /** For when the guard, in or on its way, may be another lease's or another history's. */
  void forget() {
    earlier.clear();
    dropLatest();
  }

  private void dropLatest() {
    if (install != null) {
      install.cancel();
    }
    install = null;
    standing = null;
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
