package dev.rangefence.store.history;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.testkit.Races;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Writers confirm commits while the lease loop closes the gate (H2). */
final class GateRacesTest {
  @Test
  void aCommitIsRefusedOrElseInTheMarkThatIsReadAfterClosing() {
    CommitMark commit = CommitMark.of(1, 0, 7);
    Races.explore(() -> {
      Gate gate = Races.shared(new Gate(new Ruling.Open(1, CommitMark.NONE)));
      AtomicBoolean acknowledged = new AtomicBoolean();
      AtomicBoolean reported = new AtomicBoolean();
      Races.run(
          () -> acknowledged.set(gate.confirm(1, commit)),
          () -> {
            gate.follow(new Ruling.Closed(false, "in doubt"));
            reported.set(gate.mark().covers(commit));
          });
      require(acknowledged.get() == reported.get(), "the final mark is what was acknowledged");
    });
  }
}
