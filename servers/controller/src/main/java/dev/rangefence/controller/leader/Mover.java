package dev.rangefence.controller.leader;

import static dev.rangefence.protocol.map.CacheServer.NOBODY;

import dev.rangefence.control.lease.Batch;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.LeaseMessage.Prefetch;
import dev.rangefence.control.lease.LeaseMessage.Release;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.Command.Handover;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.Range;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes ranges from one server to another (L6).
 *
 * <pre>
 * prefetching --B answers--> releasing --A confirms, or expires--> granting --fence--> starting
 * starting --B serves--> done
 * </pre>
 *
 * <p>A move is only the leader's intention, and is not replicated. Its steps are safe without it: a
 * range that is released with no move under way, as after a failover, goes to nobody and is placed
 * like any other; and the {@link Fencer} finishes whatever was granted.
 */
final class Mover {
  private static final Duration CHECK_PAUSE = Duration.ofMillis(100);

  /** Beyond its patience, a target that has not answered is taken for stuck. */
  private static final Duration PREFETCH_GRACE = Duration.ofSeconds(1);

  /** How long a move waits to hear that its target serves. The range has moved either way. */
  private static final Duration START_PATIENCE = Duration.ofSeconds(1);

  /**
   * Five seconds, in which a recall fits many times. An owner is stuck if it shows no sign of work
   * for so long. One that is only slow keeps its lease, since its other ranges still serve.
   */
  private static final int MAX_CHECKS_STUCK = 50;

  /** Twenty seconds. The range takes no writes meanwhile, and must be back within thirty. */
  private static final int MAX_CHECKS_UNRELEASED = 200;

  private enum Stage {
    PREFETCHING,
    RELEASING,
    GRANTING,
    STARTING
  }

  /** One range on its way. Either end may be {@code NOBODY}. */
  static final class Move {
    final Interval interval;
    final long from;
    final long to;

    /** True once the fence is in and a working target serves (M2), false if it was called off. */
    final CompletableFuture<Boolean> done = new CompletableFuture<>();

    final long startNanos;
    private long deadlineNanos;
    private Stage stage = Stage.RELEASING;
    private Token token;
    private int checksUnreleased;
    private int checksStuck;
    private long ownersSignsOfWork;
    private boolean installedByTarget;
    private @Nullable ReleaseWindow sinceAsked;

    /** Closed until the owner has answered the request to release, and if it was not prompted. */
    private ReleaseWindow window = ReleaseWindow.CLOSED;

    private Move(Range range, long to, long startNanos, long deadlineNanos) {
      this.startNanos = startNanos;
      this.interval = range.interval();
      this.from = range.owner();
      this.to = to;
      this.token = range.token();
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;
  private final Stakes stakes;
  private final Batch<Handover> handovers;
  private final Map<Long, Move> moves = new TreeMap<>();

  /** A position in each range that a submitted split or merge is about to change. */
  private final List<Long> reshaping = new ArrayList<>();

  Mover(LeaderTerm leaderTerm, ControllerState state, Leases leases, Stakes stakes) {
    this.stakes = stakes;
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.leases = leases;
    this.handovers =
        new Batch<>(leaderTerm.loop(), all -> leaderTerm.commit(new Command.Transfer(all)));
    leaderTerm.every(CHECK_PAUSE, () -> List.copyOf(moves.values()).forEach(this::check));
  }

  Collection<Move> all() {
    return moves.values();
  }

  @Nullable Move of(Range range) {
    return moves.get(range.first());
  }

  /** Whether a move of the range could start: it is not being moved, split or merged. */
  boolean isIdle(Range range) {
    return of(range) == null && reshaping.stream().noneMatch(range.interval()::contains);
  }

  /** Whether the range is idle, and not waiting for its fence. */
  boolean isAtRest(Range range) {
    return range.isFenced() && isIdle(range);
  }

  CompletableFuture<Long> split(long position) {
    return reshape(new Command.Split(position), List.of(position));
  }

  /** Joins the range that starts at {@code position} to the one before it. */
  CompletableFuture<Long> merge(long position) {
    return reshape(new Command.Merge(position), List.of(position - 1, position));
  }

  /** A move that began meanwhile would release more, or less, than it then grants. */
  private CompletableFuture<Long> reshape(Command command, List<Long> positions) {
    reshaping.addAll(positions);
    return leaderTerm.commit(command).whenComplete((_, _) -> positions.forEach(reshaping::remove));
  }

  /**
   * Starts to move a range that is not moving.
   *
   * @param patience how long the target may spend on its prefetch before the move goes on
   */
  Move start(Range range, @Nullable ServerRecord target, Duration patience) {
    long deadlineNanos = leaderTerm.nanos() + patience.plus(PREFETCH_GRACE).toNanos();
    Move move =
        new Move(range, target == null ? NOBODY : target.id(), leaderTerm.nanos(), deadlineNanos);
    moves.put(range.first(), move);
    countArriving(move, 1);
    ServerRecord owner = leases.get(range.owner());
    if (owner == null) {
      grant(move, range.deed());
    } else if (target != null && leases.isPresent(owner)) {
      move.stage = Stage.PREFETCHING;
      target.send(new Prefetch(range.interval(), sourceOf(owner, target), patience));
      if (cannotWait(owner, target)) {
        askRelease(move);
      }
    } else {
      askRelease(move);
    }
    return move;
  }

  /** Copies, and the handshakes for them, would put an owner that is behind further behind. */
  private static CacheServer sourceOf(ServerRecord owner, ServerRecord target) {
    boolean spared =
        owner.paced
            && Pace.lags(owner)
            && target.link != null
            && target.link.peerVersion().isAtLeast(ClusterVersion.V0_6);
    return spared ? target.server : owner.server;
  }

  /** A target answers a prefetch only once it has reached storage, but a drain must end anyway. */
  private boolean cannotWait(ServerRecord owner, ServerRecord target) {
    return leases.isDrained(owner) && !target.storageTroubles.isEmpty();
  }

  void onPrefetched(ServerRecord sender, Interval interval) {
    Move move = moves.get(interval.first());
    if (move != null && move.stage == Stage.PREFETCHING && move.to == sender.id()) {
      askRelease(move);
    }
  }

  /** For how long the former owner of a range that has just been granted stays out of it. */
  ReleaseWindow windowOf(Range range) {
    Move move = of(range);
    return move != null && move.interval.equals(range.interval())
        ? move.window
        : ReleaseWindow.CLOSED;
  }

  void onReleased(Deed deed, boolean prompted) {
    Move move = under(deed);
    if (move != null) {
      ServerRecord owner = leases.get(move.from);
      if (owner != null) {
        owner.signsOfWork++;
      }
      move.window = prompted && move.sinceAsked != null ? move.sinceAsked : ReleaseWindow.CLOSED;
      grant(move, deed);
    } else {
      handovers.add(new Handover(deed, NOBODY));
    }
  }

  void onInstalled(Deed deed) {
    Move move = under(deed);
    if (move != null) {
      move.installedByTarget = true;
    }
  }

  void onServing(Deed deed) {
    Move move = under(deed);
    if (move != null && move.stage == Stage.STARTING) {
      finish(move, true);
    }
  }

  private @Nullable Move under(Deed deed) {
    Move move = moves.get(deed.interval().first());
    return move != null && deed.equals(new Deed(move.interval, move.token)) ? move : null;
  }

  void onApplied(Effects effects) {
    for (Range old : effects.removed) {
      Move move = of(old);
      if (move != null) {
        follow(move, state.ranges().at(old.first()));
      }
    }
  }

  /** Takes the next step of a move whose range has just changed. */
  private void follow(Move move, Range range) {
    move.token = range.token();
    move.installedByTarget &= range.isFenced();
    if (move.stage == Stage.STARTING) {
      finish(move, range.owner() == move.to);
    } else if (!range.interval().equals(move.interval)) {
      finish(move, false);
    } else if (move.to == NOBODY && range.owner() == NOBODY && range.shownOwner() != move.from) {
      // The leaver never served it, and the fencer may spare the server that did until it is
      // placed.
      finish(move, true);
    } else if (range.owner() == move.to) {
      move.stage = Stage.GRANTING;
      if (range.isFenced() && move.installedByTarget) {
        move.stage = Stage.STARTING;
        move.deadlineNanos = leaderTerm.nanos() + START_PATIENCE.toNanos();
      } else if (range.isFenced()) {
        finish(move, true);
      }
    } else if (range.owner() == NOBODY && move.stage != Stage.GRANTING) {
      grant(move, range.deed());
    } else if (range.owner() != move.from || range.owner() == NOBODY) {
      finish(move, false);
    } else if (move.stage != Stage.PREFETCHING) {
      // A fresh token has voided the request, or the answer to it.
      askRelease(move);
    }
  }

  private void askRelease(Move move) {
    move.stage = Stage.RELEASING;
    Range range = state.ranges().at(move.interval.first());
    if (stakes.outranks(range) && !state.doubts().touch(range.interval())) {
      // The release is asked for once the owner has a token that guards the whole range (M6).
      leaderTerm.commit(new Command.Refresh(List.of(range.deed()), Token.NONE));
      return;
    }
    if (move.sinceAsked == null) {
      move.sinceAsked = ReleaseWindow.open(leaderTerm.loop().clock());
    }
    ServerRecord owner = leases.get(move.from);
    if (owner != null) {
      owner.send(new Release(new Deed(move.interval, move.token)));
    }
  }

  private void grant(Move move, Deed deed) {
    move.stage = Stage.GRANTING;
    ServerRecord target = leases.get(move.to);
    // A grant to a server that has died would keep the range out of use for a whole term.
    boolean present = target != null && leases.isPresent(target);
    handovers.add(new Handover(deed, present ? move.to : NOBODY));
  }

  private void check(Move move) {
    boolean timed = move.stage == Stage.PREFETCHING || move.stage == Stage.STARTING;
    if (timed && leaderTerm.nanos() - move.deadlineNanos >= 0) {
      finish(move, move.stage == Stage.STARTING);
    }
    ServerRecord owner = leases.get(move.from);
    if (move.stage == Stage.RELEASING && owner != null && leases.isPresent(owner)) {
      askRelease(move); // Its session may be a new one.
      checkRelease(move, owner);
    }
  }

  /** An unfit owner's ranges are all out of service, so nothing is gained by waiting for it. */
  private void checkRelease(Move move, ServerRecord owner) {
    boolean works = !owner.unfit && owner.signsOfWork != move.ownersSignsOfWork;
    move.ownersSignsOfWork = owner.signsOfWork;
    move.checksStuck = works ? 1 : move.checksStuck + 1;
    if (++move.checksUnreleased > MAX_CHECKS_UNRELEASED || move.checksStuck > MAX_CHECKS_STUCK) {
      leases.doom(owner, "is no longer renewed, since it does not release " + move.interval);
    }
  }

  private void countArriving(Move move, int change) {
    ServerRecord target = leases.get(move.to);
    if (target != null) {
      target.arriving += change;
    }
  }

  private void finish(Move move, boolean arrived) {
    moves.remove(move.interval.first());
    countArriving(move, -1);
    leaderTerm.soon(() -> move.done.complete(arrived));
  }
}
