package dev.rangefence.controller.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.AdminMessage.Done;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.admin.AdminMessage.Ranges;
import dev.rangefence.control.admin.AdminMessage.Refused;
import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.controller.leader.Mover.Move;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.Range;
import dev.rangefence.controller.state.RangeTable;
import dev.rangefence.core.Token;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Carries out admin requests. Each is compared with the state: if that is as asked, the request is
 * done, and otherwise one step is taken towards it. So a client may ask again, also of a new
 * leader.
 */
final class AdminRequests {
  private static final String IN_DOUBT = "a storage group of that range does not answer";

  /** Somebody is waiting for such a move. The prefetch goes on beside it. */
  private static final Duration PATIENCE = Duration.ZERO;

  /** Listing this many ranges holds up the leader for about half a millisecond. */
  private static final int PAGE = 512;

  private final Leader leader;
  private final RangeTable ranges;
  private final LongConsumer movedInNanos;
  private boolean committingDrain;

  AdminRequests(Leader leader, LongConsumer movedInNanos) {
    this.movedInNanos = movedInNanos;
    this.leader = leader;
    this.ranges = leader.state.ranges();
  }

  CompletableFuture<AdminMessage> handle(AdminMessage request) {
    return switch (request) {
      case AdminMessage.GetStatus _ -> reply(new AdminMessage.Status(leader.reports.status()));
      case AdminMessage.Locate locate -> reply(located(locate.position()));
      case AdminMessage.ListRanges list ->
          reply(
              new Ranges(
                  ranges.from(list.from(), PAGE).stream().map(leader.reports::describe).toList()));
      case AdminMessage.Move move -> move(move.position(), move.to());
      case AdminMessage.Split split -> split(split.position());
      case AdminMessage.Merge merge -> merge(merge.position());
      case AdminMessage.Drain drain ->
          drain(drain.server(), drain.drained()).thenApply(leader.charter::onceTried);
      case AdminMessage.SetSharder sharder -> setSharder(sharder.on());
      case AdminMessage.AskClosed _ -> reply(new AdminMessage.Closed(leader.state.closed()));
      case AdminMessage.AskVersion _ -> reply(new AdminMessage.AtVersion(leader.state.version()));
      case AdminMessage.AskBirth _ -> reply(new AdminMessage.Floor(leader.state.birth()));
      case AdminMessage.FinishUpgrade _ ->
          leader.upgrades.finish().thenApply(leader.charter::onceKept);
      case AdminMessage.Open _ -> leader.opening.open().thenApply(leader.charter::onceTried);
      case AdminMessage.AskFronts _ -> reply(new AdminMessage.Fronts(leader.state.fronts()));
      case AdminMessage.ReserveFronted _ ->
          leader.frontedPrefix.reserve().thenApply(leader.charter::onceKept);
      case AdminMessage.TakeFloor _ ->
          leader
              .leaderTerm
              .commit(new Command.TakeFloor())
              .thenApply(token -> new AdminMessage.Floor(new Token(token)));
      case AdminMessage.AcceptLoss accept -> reply(acceptLoss(accept));
      default -> reply(new Refused("that is not a request"));
    };
  }

  /**
   * A loss may take the record of a load's source with it. A paused run of that source could then
   * add keys to another's load, so a closed cluster gives up nothing.
   */
  private AdminMessage acceptLoss(AdminMessage.AcceptLoss request) {
    if (leader.history == null) {
      return new Refused("this cluster does not keep its data in PostgreSQL");
    } else if (isBeingLoaded()) {
      return new Refused(
          "the cluster is closed, so its keys are still in their source. Bring back the database"
              + " that has the commits, or load the source again with an empty database and"
              + " controllers on empty folders");
    }
    AdminMessage verdict = leader.history.acceptLoss(request);
    return request.equals(AdminMessage.AcceptLoss.QUESTION)
        ? verdict
        : leader.charter.onceKept(verdict); // The loss may have taken it.
  }

  private CompletableFuture<AdminMessage> setSharder(boolean on) {
    return leader.state.sharderOn() == on
        ? reply(leader.charter.onceTried(new Done()))
        : leader.leaderTerm.commit(new Command.SetSharder(on)).thenCompose(_ -> setSharder(on));
  }

  private boolean isBeingLoaded() {
    return leader.state.closed();
  }

  /** Whether {@code request} would start a move, and so be answered only after its commits. */
  boolean startsMove(AdminMessage request) {
    if (!(request instanceof AdminMessage.Move(long position, String name))) {
      return false;
    }
    ServerRecord target = leader.leases.newestNamed(name);
    Range range = ranges.at(position);
    return target != null
        && leader.leases.stateOf(target) == State.UP
        && leader.mover.isAtRest(range)
        && !isInDoubt(range)
        && range.owner() != target.id();
  }

  private boolean isInDoubt(Range range) {
    return leader.state.doubts().touch(range.interval()) || !leader.mayGrant();
  }

  private Ranges located(long position) {
    return new Ranges(List.of(leader.reports.describe(ranges.at(position))));
  }

  private CompletableFuture<AdminMessage> move(long position, String name) {
    ServerRecord target = leader.leases.newestNamed(name);
    if (target == null) {
      return unknown(name);
    }
    Range range = ranges.at(position);
    Move move = leader.mover.of(range);
    if (move == null && range.isFenced() && range.owner() == target.id()) {
      leader.pinned.pin(range);
      return reply(located(position));
    }
    if (move == null || move.to != target.id()) {
      State health = leader.leases.stateOf(target);
      if (health == State.DRAINING || health == State.UNFIT) {
        return reply(new Refused(name + " " + whyItTakesNothing(target)));
      }
      if (isInDoubt(range)) {
        return reply(new NotYet(IN_DOUBT, false));
      }
      if (health == State.WARMING) {
        return reply(new NotYet(name + " is warming up", false));
      }
      if (leader.absentees.hasEnough(target)) {
        return reply(new NotYet(name + " has its share until more servers are back", false));
      }
      if (health == State.SILENT || !leader.mover.isAtRest(range)) {
        String why = health == State.SILENT ? name + " is silent" : "the range is already moving";
        return reply(new NotYet(why, false));
      }
      leader.pinned.pin(range);
      move = startTimed(range, target);
    }
    return move.done.thenApply(
        arrived -> arrived ? located(position) : new NotYet(name + whyItDidNotTake(target), true));
  }

  /** A slow move outlasts the request that started it, so it is timed here. */
  private Move startTimed(Range range, ServerRecord target) {
    long startNanos = leader.leaderTerm.nanos();
    Move move = leader.mover.start(range, target, PATIENCE);
    move.done.thenAccept(arrived -> {
      if (arrived) {
        movedInNanos.accept(leader.leaderTerm.nanos() - startNanos);
      }
    });
    return move;
  }

  private static String whyItDidNotTake(ServerRecord target) {
    return target.storageTroubles.isEmpty()
        ? " did not take the range"
        : " cannot reach storage, so the range stays where it is";
  }

  private String whyItTakesNothing(ServerRecord server) {
    if (server.leaving) {
      return "is stopping";
    }
    if (leader.leases.isDrained(server)) {
      return "is drained; restart it or undo its drain first";
    }
    return server.paced && !server.unfit
        ? "is unfit: it has lately been behind with its requests. It takes more ranges by itself"
            + " while it keeps up"
        : "is unfit: storage or its clients have lately been out of its reach. It takes ranges"
            + " again by itself once that has passed";
  }

  private CompletableFuture<AdminMessage> split(long position) {
    Range range = ranges.at(position);
    leader.pinned.pin(range);
    if (range.first() == position) {
      return reply(new Done());
    }
    if (ranges.size() >= ControllerSettings.MAX_RANGES) {
      return reply(new Refused("there can be at most " + ranges.size() + " ranges"));
    }
    if (!leader.mover.isAtRest(range)) {
      return reply(new NotYet("the range is moving", false));
    }
    return leader.mover.split(position).thenCompose(_ -> split(position));
  }

  private CompletableFuture<AdminMessage> merge(long position) {
    Range high = ranges.at(position);
    if (high.first() != position) {
      return reply(new Done());
    }
    if (position == Long.MIN_VALUE) {
      return reply(new Refused("no range comes before the first"));
    }
    Range low = ranges.at(position - 1);
    if (!leader.mover.isAtRest(low) || !leader.mover.isAtRest(high)) {
      return reply(new NotYet("one of the ranges is moving", false));
    }
    if (isInDoubt(low) || isInDoubt(high)) {
      return reply(new NotYet(IN_DOUBT, false));
    }
    if (low.owner() != high.owner()) {
      return reply(new Refused("the two ranges have different owners; move one of them first"));
    }
    return leader.mover.merge(position).thenCompose(_ -> merge(position));
  }

  private CompletableFuture<AdminMessage> drain(String name, boolean drained) {
    ServerRecord server = leader.leases.newestNamed(name);
    if (server == null) {
      return unknown(name);
    }
    if (!drained && server.leaving) {
      return reply(new Refused(name + " is stopping"));
    }
    if (!drained) {
      leader.fitness.pardon(server);
      return leader
          .leaderTerm
          .commit(new Command.Drain(server.id(), false))
          .thenApply(_ -> new Done());
    }
    if (leader.leases.isDrained(server)) {
      int left = ranges.ownedBy(server.id()).size();
      return reply(
          ranges.names(server.id())
              ? new NotYet(name + " still has " + left + " ranges", true)
              : new Done());
    }
    if (committingDrain) {
      // Two drains at once would each count on the other's server, and leave none.
      return reply(new NotYet("another drain is being recorded", false));
    }
    if (leader.leases.inState(State.UP).stream().allMatch(server::equals)) {
      String why = "no other cache server is up to take the ranges of " + name;
      boolean hope =
          Stream.of(State.SILENT, State.WARMING)
              .flatMap(state -> leader.leases.inState(state).stream())
              .anyMatch(other -> !other.equals(server));
      return reply(hope ? new NotYet(why, false) : new Refused(why));
    }
    committingDrain = true;
    return leader
        .leaderTerm
        .commit(new Command.Drain(server.id(), true))
        .whenComplete((_, _) -> committingDrain = false)
        .thenRun(leader.spreader::planSoon)
        .thenApply(_ -> new NotYet(name + " is being drained", true));
  }

  private static CompletableFuture<AdminMessage> unknown(String name) {
    return reply(new Refused("no cache server is named '" + name + "'"));
  }

  private static CompletableFuture<AdminMessage> reply(AdminMessage reply) {
    return completedFuture(reply);
  }
}
