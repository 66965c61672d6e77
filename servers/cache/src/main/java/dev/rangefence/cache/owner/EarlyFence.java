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
  private static final int MAX_GUARDS = 64;

  private final Loop loop;
  private final GuardInstaller installer;
  private final Consumer<Claim> report;
  private GuardInstaller.@Nullable Install install;
  private @Nullable Interval ungranted;

  /** The claim whose guard went in last. A grant may use only that one. */
  private @Nullable Claim latest;

  /** What each early guard replaced, while its range's own install may still be out. */
  private final SequencedMap<Claim, Token> replaced = new LinkedHashMap<>();

  EarlyFence(Loop loop, Store store, Consumer<Claim> report) {
    this.loop = loop;
    this.installer = new GuardInstaller(loop, store, this);
    this.report = report;
  }

  void install(Claim claim, HolderId holder) {
    dropLatest();
    ungranted = claim.interval();
    install = installer.install(claim, holder);
    loop.schedule(PATIENCE, install::cancel);
  }

  /** Returns the guard that was replaced, if the guard of {@code granted} went in here. */
  @Nullable Token take(Claim granted) {
    return granted.equals(latest) ? replaced.remove(granted) : null;
  }

  /**
   * The guard that {@code installed} replaced, looking through an early one that came to nothing.
   */
  Token guardBefore(Claim installed, Token displaced) {
    Token before = replaced.remove(new Claim(installed.interval(), displaced));
    replaced.remove(installed);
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
    return ungranted != null && replaced.containsKey(latest) ? latest : null;
  }

  /** For when the guard, in or on its way, may be another lease's or another history's. */
  void forget() {
    replaced.clear();
    dropLatest();
  }

  private void dropLatest() {
    if (install != null) {
      install.cancel();
    }
    install = null;
    latest = null;
  }

  @Override
  public void installed(Claim claim, Token guard) {
    latest = claim;
    replaced.putLast(claim, guard);
    if (replaced.size() > MAX_GUARDS) {
      replaced.pollFirstEntry();
    }
    report.accept(claim);
  }

  @Override
  public void outranked(Claim claim, Token above) {
    install = null;
  }
}
