package dev.rangefence.store.directory;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.testkit.Races;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Loops accept storage's answers while a replica asks for a promise (G11). */
final class WitnessRacesTest {
  @Test
  void anAnswerIsRefusedOrElseCountedInTheMarkThatFollowsThePromise() {
    Races.explore(() -> {
      Witness witness = Races.shared(new Witness());
      witness.remember(GroupMark.at(1, 1, 5));
      AtomicBoolean accepted = new AtomicBoolean();
      AtomicLong reported = new AtomicLong();
      Races.run(
          () -> accepted.set(witness.remember(GroupMark.at(1, 1, 6))),
          () -> {
            witness.promise(1, 2);
            reported.set(witness.markOf(1).index());
          });
      require(!accepted.get() || reported.get() == 6, "the report covers the answer");
    });
  }
}
