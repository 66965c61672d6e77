package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.controller.witness.LogWitnesses;
import dev.rangefence.core.link.Role;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Witnesses.Occasion;
import dev.rangefence.raft.Witnesses.Question;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LogWitnessesTest {
  private static final Question VOTER_MISSING = new Question(Occasion.UNVOUCHED, 0);

  private final SimWorld world = new SimWorld(1);
  private final LogWitnesses witnesses =
      new LogWitnesses(world.process("controller", Role.CONTROLLER).loop().clock());

  @Test
  void theyNameTheFurthestEntryThatAServerStillSpeaksOf() {
    witnesses.hear(new LogPoint(7, 40));
    witnesses.hear(new LogPoint(6, 90));
    assertThat(witnesses.ask(VOTER_MISSING).join().acknowledged()).isEqualTo(new LogPoint(7, 40));

    world.runFor(Duration.ofSeconds(11));
    witnesses.hear(new LogPoint(6, 90));
    assertThat(witnesses.ask(VOTER_MISSING).join().acknowledged()).isEqualTo(new LogPoint(6, 90));
  }

  @Test
  void serversThatKnowNothingDelayAStartOnlyBriefly() {
    witnesses.hear(LogPoint.START);
    assertThat(witnesses.ask(VOTER_MISSING)).isCompletedExceptionally();

    world.runFor(Duration.ofSeconds(3));
    assertThat(witnesses.ask(VOTER_MISSING).join().acknowledged()).isEqualTo(LogPoint.START);
  }

  /** Nothing newer can return, and only a leader can carry out 'recover'. */
  @Test
  void withEveryVoterPresentTheyHoldNobodyBack() {
    witnesses.hear(new LogPoint(7, 40));
    Question question = new Question(Occasion.EVERY_VOTER_ANSWERED, 0);
    assertThat(witnesses.ask(question).join().acknowledged()).isEqualTo(LogPoint.START);
  }
}
