package dev.rangefence.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.admin.AdminMessage.Refused;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Checks the rights for each admin request, audits it, and sees that it is answered in time. */
final class AdminAccess {
  /** An admin client that hears nothing for long takes the controller for stuck. */
  private static final Duration MAX_REPLY_WAIT = Duration.ofSeconds(1);

  private final Loop loop;
  private final BooleanSupplier inCharge;
  private final BiFunction<@Nullable ClusterId, AdminMessage, CompletableFuture<AdminMessage>>
      carryOut;

  /** One that is not {@code inCharge} does no act, and must still send its callers elsewhere. */
  AdminAccess(
      Loop loop,
      BooleanSupplier inCharge,
      BiFunction<@Nullable ClusterId, AdminMessage, CompletableFuture<AdminMessage>> carryOut) {
    this.loop = loop;
    this.inCharge = inCharge;
    this.carryOut = carryOut;
  }

  CompletableFuture<AdminMessage> answer(Peer caller, AdminMessage request) {
    boolean looks = request.onlyLooks();
    if (!(looks ? caller.mayLook() : caller.may(Right.ADMIN))) {
      Audit.denial(caller.describe(), request);
      return completedFuture(
          new Refused("that needs the " + (looks ? "monitor or the read" : "admin") + " right"));
    }
    boolean audited = !looks && caller.user() != null;
    if (audited && inCharge.getAsBoolean() && !Audit.hasRoomForActs()) {
      return completedFuture(new NotYet("the leading controller says: " + Audit.NO_ROOM, false));
    }
    CompletableFuture<AdminMessage> reply = carryOut.apply(caller.clusterId(), request);
    if (audited) {
      reply.thenAccept(outcome -> {
        if (!onlyPutsOff(outcome)) {
          Audit.act(caller.describe(), request, outcome);
        }
      });
    }
    Timer timeout =
        loop.schedule(
            MAX_REPLY_WAIT, () -> reply.complete(new NotYet("it has not finished", !looks)));
    return reply.whenComplete((_, _) -> timeout.cancel());
  }

  /** Nothing was done, and the caller asks again many times a second. */
  private static boolean onlyPutsOff(AdminMessage outcome) {
    return outcome instanceof AdminMessage.NotLeader
        || (outcome instanceof NotYet notYet && !notYet.underWay());
  }
}
