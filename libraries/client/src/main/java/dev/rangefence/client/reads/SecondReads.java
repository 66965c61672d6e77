package dev.rangefence.client.reads;

import dev.rangefence.client.links.Connection;
import dev.rangefence.client.routing.Router;
import dev.rangefence.core.Key;
import org.jspecify.annotations.Nullable;

/**
 * Decides which keys that wait at a slow owner are asked of their deputies too (C2).
 *
 * <p>A deputy's answer costs storage a read, and an owner may seem slow because all are overloaded,
 * or this client is. So a deputy is asked only if it has been much quicker than this wait, and only
 * for one key in twenty of those that the client asks for. Only one key in 200 may be asked in
 * vain: without the deputy answering first, or while more than a few servers are slow. Only that
 * second limit holds while the owner is {@linkplain Connection#isMute mute}.
 */
final class SecondReads {
  private static final int MAX_BURST = 256;
  private static final int TIMES_QUICKER = 4;

  /** While most servers are short of CPU, a second read counts for so many. */
  private static final int TIMES_DEARER = 4;

  /** Allows one second read for so many keys that were asked of owners. */
  private static final class Allowance {
    final int price;
    private int credit;

    Allowance(int price) {
      this.price = price;
      this.credit = MAX_BURST * price;
    }

    void add(int keys) {
      credit = Math.min(MAX_BURST * price, credit + keys);
    }

    boolean isSpent() {
      return credit < price;
    }
  }

  private final Router router;
  private final Allowance inAll = new Allowance(20);
  private final Allowance inVain = new Allowance(200);

  SecondReads(Router router) {
    this.router = router;
  }

  void askedOwner(int keys) {
    inAll.add(keys);
    inVain.add(keys);
  }

  /** A deputy has answered before the owner. */
  void onWin() {
    if (!router.outages().areManySlow()) {
      inVain.add(inVain.price);
    }
  }

  /** The server to ask for {@code key} besides {@code owner}, if that is worth its cost. */
  @Nullable Connection helperFor(Key key, Connection owner) {
    router.outages().onSlow(owner.address());
    Connection deputy =
        (inAll.isSpent() && !owner.isMute()) || inVain.isSpent() || router.isRecovering()
            ? null
            : router.deputy(key);
    if (deputy == null
        || deputy.isSlow()
        || TIMES_QUICKER * deputy.window().usualWaitNanos() > owner.slowNanos()) {
      return null;
    }
    inAll.add(owner.isMute() ? 0 : -inAll.price);
    inVain.add(-inVain.price * (router.outages().areMostBehind() ? TIMES_DEARER : 1));
    return deputy;
  }
}
