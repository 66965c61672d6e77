package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.controller.witness.AbsentVoters;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AbsentVotersTest {
  private final SimWorld world = new SimWorld(1);
  private final AbsentVoters voters =
      new AbsentVoters(world.process("controller", Role.CONTROLLER).loop().clock());

  @Test
  void votersThatWereAllThereLeaveTheRecoveryToTheOperator() {
    voters.onLead(CompletableFuture.completedFuture(null));
    world.runFor(Duration.ofSeconds(10));
    assertThat(voters.haveReturned()).isFalse();
  }

  @Test
  void anAbsenceCountsAcrossTermsUntilStorageHasVouched() {
    voters.onLead(new CompletableFuture<>());
    world.runFor(Duration.ofSeconds(3));
    assertThat(voters.haveReturned()).isFalse();

    voters.onLead(CompletableFuture.completedFuture(null));
    assertThat(voters.haveReturned()).isTrue();
    voters.forget();
    assertThat(voters.haveReturned()).isFalse();
  }
}
