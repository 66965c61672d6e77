package dev.rangefence.cache.keys;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.testkit.Races;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Shards log their writes while hand-overs begin and end (M1). */
final class TransfersRacesTest {
  private static final Key KEY = Key.of("key");
  private static final Interval RANGE = Interval.at(KEY.position());

  @Test
  void anOpenLogMissesNoWriteWhileAnotherComesAndGoes() {
    Transfers transfers = Races.shared(new Transfers());
    Races.explore(() -> {
      WriteLog leaving = transfers.logWrites(RANGE);
      WriteLog staying = transfers.logWrites(RANGE);
      Races.run(
          () -> transfers.willWrite(KEY),
          () -> {
            leaving.close();
            transfers.logWrites(RANGE).close();
          });
      require(staying.close().length == 1, "the write is logged");
    });
  }

  @Test
  void twoArrivalsThatBeginAtOnceAreBothListed() {
    Transfers transfers = Races.shared(new Transfers());
    Interval beside = Interval.at(KEY.position() + 1);
    Races.explore(() -> {
      AtomicReference<Arrival> one = new AtomicReference<>();
      AtomicReference<Arrival> other = new AtomicReference<>();
      Races.run(() -> one.set(transfers.expect(RANGE)), () -> other.set(transfers.expect(beside)));
      require(one.get().equals(transfers.arrivalAt(RANGE.first())), "the first is listed");
      require(other.get().equals(transfers.arrivalAt(beside.first())), "the second is listed");
      one.get().close();
      other.get().close();
    });
  }

  @Test
  void anArrivalThatIsClosedLeavesNoLabelBehind() {
    Transfers transfers = Races.shared(new Transfers());
    Races.explore(() -> {
      Arrival arrival = transfers.expect(RANGE);
      AtomicReference<Long> label = new AtomicReference<>();
      Races.run(() -> label.set(arrival.labelOf(1)), arrival::close);
      require(transfers.arrivalLabelled(label.get()) == null, "its hints are nobody's");
    });
  }
}
