package dev.rangefence.storage.group;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.time.Timer;
import dev.rangefence.storage.group.TransferMessage.Deliver;
import dev.rangefence.storage.group.TransferMessage.Delivered;
import dev.rangefence.storage.group.TransferMessage.TryAgain;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers the steps of one move to whoever leads the receiving group. Once a member has failed to
 * answer, it has the others relay (G12), and asks placement whether the group has new addresses.
 */
final class TransferCaller {
  private static final Duration PAUSE = Duration.ofMillis(20);

  private final LeaderTerm term;
  private final Caller<TransferMessage> caller;
  private final int group;
  private List<Address> members;
  private Address target;
  private boolean relay;
  private boolean locating;

  TransferCaller(LeaderTerm term, Caller<TransferMessage> caller, GroupRoute destination) {
    this.term = term;
    this.caller = caller;
    this.group = destination.group();
    this.members = destination.members();
    this.target = members.getFirst();
  }

  /** Fails unless the step is accepted within {@code patience}. */
  CompletableFuture<Void> deliver(Command.Arrival step, Duration patience) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Timer limit =
        term.loop.schedule(
            patience,
            () ->
                done.completeExceptionally(
                    new StorageAdminException(Kind.UNKNOWN, "the receiving group did not answer")));
    attempt(step, patience, done);
    return done.whenComplete((_, _) -> limit.cancel());
  }

  /**
   * A silent member may be paused or merely slow, so the next is tried while its call stays open.
   */
  private void attempt(Command.Arrival step, Duration patience, CompletableFuture<Void> done) {
    if (term.isOver() || done.isDone()) {
      return;
    }
    Address asked = target;
    CompletableFuture<Address> next = new CompletableFuture<>();
    next.thenAccept(member -> {
      target = member;
      term.loop.schedule(PAUSE, () -> attempt(step, patience, done));
    });
    Timer silence = term.loop.schedule(patience.dividedBy(3), () -> next.complete(passOver(asked)));
    caller
        .call(asked, new Deliver(step, term.point(), relay), patience)
        .whenComplete((reply, _) -> {
          silence.cancel();
          switch (reply) {
            case Delivered(_, GroupPoint point) when !term.outside.witness().accept(point) ->
                next.complete(after(asked));
            case Delivered(boolean accepted, _) when accepted -> {
              target = asked;
              done.complete(null);
            }
            case Delivered _ ->
                done.completeExceptionally(
                    new StorageAdminException(
                        Kind.REFUSED, "the receiving group refused the tablet"));
            case TryAgain(Address leader) when leader != null && !relay -> next.complete(leader);
            case null -> next.complete(passOver(asked));
            default -> next.complete(relay ? passOver(asked) : after(asked));
          }
        });
  }

  private Address passOver(Address silent) {
    relay = true;
    if (!locating) {
      locating = true;
      term.outside
          .placement()
          .membersOf(group)
          .thenAcceptAsync(
              found -> {
                locating = false;
                members = found.isEmpty() ? members : found;
              },
              term.loop);
    }
    return after(silent);
  }

  private Address after(Address member) {
    return members.get((members.indexOf(member) + 1) % members.size());
  }
}
