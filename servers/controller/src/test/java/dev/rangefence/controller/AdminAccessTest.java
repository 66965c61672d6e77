package dev.rangefence.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What an operator is told when the controllers do not do as asked. */
class AdminAccessTest extends Story {
  private static final Peer USER =
      new Peer("simulated", null, "cli", Role.CLIENT, Set.of(Right.ADMIN), "ada", "", _ -> true);

  @Test
  void aFullAuditLogHoldsUpTheActsOfUsersAndNothingElse() {
    List<AdminMessage> done = new ArrayList<>();
    AdminAccess access =
        new AdminAccess(
            a.process.loop(),
            request -> {
              done.add(request);
              return completedFuture(new AdminMessage.Done());
            });
    AdminMessage act = new AdminMessage.SetSharder(false);
    AdminMessage look = new AdminMessage.ListExpired();
    AdminMessage ofANode = new AdminMessage.TakeFloor();
    Peer node = Peer.trusted("simulated", "controller-1", Role.CONTROLLER);

    Audit.admitActsWhile(() -> false);
    try {
      assertThat(cluster.await(a.process.call(() -> access.answer(USER, act))))
          .isEqualTo(new AdminMessage.NotYet(Audit.NO_ROOM, false));
      cluster.await(a.process.call(() -> access.answer(USER, look)));
      cluster.await(a.process.call(() -> access.answer(node, ofANode)));
    } finally {
      Audit.admitActsWhile(() -> true);
    }
    cluster.await(a.process.call(() -> access.answer(USER, act)));

    assertThat(done).containsExactly(look, ofANode, act);
  }

  @Test
  void withNoLeaderTheWayBackFromLostDataIsNamed() {
    cluster.controllers.keySet().forEach(cluster.raft::isolate);
    cluster.runFor(seconds(10));

    assertThatThrownBy(cluster::status)
        .hasMessageContainingAll("no controller leads", "'rangefence recover'");
  }
}
