package dev.rangefence.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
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
            () -> true,
            (_, request) -> {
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
          .isEqualTo(
              new AdminMessage.NotYet("the leading controller says: " + Audit.NO_ROOM, false));
      cluster.await(a.process.call(() -> access.answer(USER, look)));
      cluster.await(a.process.call(() -> access.answer(node, ofANode)));
    } finally {
      Audit.admitActsWhile(() -> true);
    }
    cluster.await(a.process.call(() -> access.answer(USER, act)));

    assertThat(done).containsExactly(look, ofANode, act);
  }

  @Test
  void aFollowerWithAFullAuditLogStillNamesTheLeader() {
    SimProcess cli = cluster.world.process("cli", Role.CLIENT);
    cli.appearAs(USER);
    Caller<AdminMessage> caller = new Caller<>(cli, AdminMessage.PROTOCOL, cli.loop());
    AdminMessage act = new AdminMessage.SetSharder(false);

    Audit.admitActsWhile(() -> false);
    try {
      for (String name : cluster.controllers.keySet()) {
        assertThat(
                cluster.await(
                    cli.call(() -> caller.call(SimWorld.addressOf(name), act, seconds(5)))))
            .isInstanceOf(
                name.equals(cluster.leader())
                    ? AdminMessage.NotYet.class
                    : AdminMessage.NotLeader.class);
      }
    } finally {
      Audit.admitActsWhile(() -> true);
    }
  }

  @Test
  void withNoLeaderTheWayBackFromLostDataIsNamed() {
    cluster.controllers.keySet().forEach(cluster.raft::isolate);
    cluster.runFor(seconds(10));

    assertThatThrownBy(cluster::status)
        .hasMessageContainingAll("no controller leads", "'rangefence recover'");
  }
}
