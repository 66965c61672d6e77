package dev.rangefence.net.internal;

import dev.rangefence.core.link.Right;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Keeps an outdated list of users from admitting anybody. Each list has a serial number, and the
 * cluster has a <i>floor</i>: the serial of the latest confirmed withdrawal, which only rises.
 *
 * <p>A node puts these numbers on its links to other nodes, ahead of the first message that it
 * sends after they have changed ({@link UsersGossip}). So a process learns the floor before any
 * lease or value from a node that knew it, also if it was down, paused or never known to the
 * controllers. And a cache server refuses a gateway whose list is older, whatever that gateway has
 * yet to read.
 *
 * <p>For any thread.
 */
public final class UsersFence {
  /** The serial of accounts that an application keeps itself, which no floor outdates. */
  private static final long UNLISTED = Long.MAX_VALUE;

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Control.Users numbers = new Control.Users(UNLISTED, 0, 0);
  private final AtomicLong latestWithdrawal = new AtomicLong();
  private volatile boolean behind;
  private volatile boolean heardController;

  Control.Users numbers() {
    return numbers;
  }

  public long floor() {
    return numbers.floor();
  }

  /** Says which list is in force. Call it once that list's withdrawals have taken effect. */
  public synchronized void onList(long serial, long withdrawnAt) {
    onWithdrawalHeard(withdrawnAt);
    change(serial, withdrawnAt, floor());
  }

  public synchronized void raiseFloor(long floor) {
    change(numbers.serial(), numbers.withdrawnAt(), Math.max(floor, floor()));
  }

  /** Some node's list has a withdrawal at this serial, which may not be confirmed yet. */
  void onWithdrawalHeard(long serial) {
    latestWithdrawal.accumulateAndGet(serial, Math::max);
  }

  /** For the controller that creates or recovers a cluster, where no node may know the floor. */
  public void requireLatestWithdrawal() {
    raiseFloor(latestWithdrawal.get());
  }

  private void change(long serial, long withdrawnAt, long floor) {
    boolean wasBehind = behind;
    behind = serial < floor;
    numbers = new Control.Users(serial, withdrawnAt, floor);
    if (behind && !wasBehind) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Runs the listener each time that this process's list turns out to be outdated. */
  public void whenOutdated(Runnable listener) {
    listeners.add(listener);
  }

  /** Why this process admits no user. */
  public Optional<String> problem() {
    Control.Users now = numbers;
    return now.serial() >= now.floor()
        ? Optional.empty()
        : Optional.of(
            ("its list of users has the serial %d, and the cluster requires %d, so it admits"
                    + " nobody: copy the keyring's 'users' into its --tls folder")
                .formatted(now.serial(), now.floor()));
  }

  void onControllerHeard() {
    heardController = true;
  }

  public boolean hasHeardController() {
    return heardController;
  }

  /** A live view of {@code rights}, which is empty while this process's list is outdated. */
  public Set<Right> guard(Set<Right> rights) {
    return new Guarded(rights, () -> !behind);
  }

  /** Rights that hold only while a condition does. */
  static final class Guarded extends AbstractSet<Right> {
    private final Set<Right> rights;
    private final BooleanSupplier hold;

    Guarded(Set<Right> rights, BooleanSupplier hold) {
      this.rights = rights;
      this.hold = hold;
    }

    @Override
    public boolean contains(Object right) {
      return hold.getAsBoolean() && rights.contains(right);
    }

    @Override
    public Iterator<Right> iterator() {
      return hold.getAsBoolean() ? rights.iterator() : Collections.emptyIterator();
    }

    @Override
    public int size() {
      return hold.getAsBoolean() ? rights.size() : 0;
    }
  }
}
