package dev.rangefence.client;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.testkit.Races;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What callers' threads share with the client's loop. */
final class ClientRacesTest {
  private static final Key KEY = Key.of("key");

  /** It falls in the same bucket of a new index. */
  private static final Key NEIGHBOUR =
      IntStream.range(0, 1000)
          .mapToObj(i -> Key.of("k" + i))
          .filter(key -> (key.hashCode() & 15) == (KEY.hashCode() & 15))
          .findFirst()
          .orElseThrow();

  @Test
  void aCopyIsNeverTakenForAnotherKeys() {
    Races.explore(() -> {
      CopyIndex index = Races.shared(new CopyIndex());
      Copy old = new Copy(KEY, 1, Bytes.EMPTY, 0, 1, 1);
      index.add(old);
      Races.run(
          () -> {
            index.remove(old);
            index.add(new Copy(NEIGHBOUR, 2, Bytes.EMPTY, 0, 1, 1));
          },
          () -> {
            Copy found = index.find(KEY);
            require(found == null || found.version() == 1, "the copy is the key's own");
          });
    });
  }

  @Test
  void aLeasedHitIsNeverOlderThanAWriteThatFollowedItsRecall() {
    Races.explore(() -> {
      CopyTable table = Races.shared(new CopyTable(Copies.BOTH, 1 << 16));
      LeaseTerm term = new LeaseTerm(10, 10);
      Source source = new Source(1, 1);
      AtomicLong committed = Races.shared(new AtomicLong(1));
      table.learn(KEY, 1, Bytes.EMPTY, 0, 0, source, term);
      Races.run(
          () -> {
            table.recall(KEY.hashCode());
            committed.set(2);
            table.learn(KEY, 2, Bytes.EMPTY, 0, 0, source, term);
          },
          () -> {
            long atLeast = committed.get();
            table.prepareToFind(new Key[] {KEY}, RangeMap.EMPTY);
            Copy hit = table.findLeased(KEY, 0, 0);
            require(hit == null || hit.version() >= atLeast, "the hit is fresh");
          });
    });
  }

  @Test
  void aTermThatHasEndedCoversNothingThoughItIsExtended() {
    Races.explore(() -> {
      LeaseTerm term = Races.shared(new LeaseTerm(10, 10));
      Races.run(
          () -> {
            term.end();
            term.extend(30, 30);
          },
          () -> require(!term.covers(20, 20), "the term is over"));
    });
  }

  @Test
  void anOperationThatRacesACloseIsStartedOrRefusedButNotBoth() {
    Races.explore(() -> {
      Races.HeldLoop loop = new Races.HeldLoop();
      OpenOperations open =
          Races.shared(new OpenOperations(loop, new Ticker(loop, () -> false), 0));
      Counted operation = new Counted();
      Races.run(() -> open.submit(operation), open::close, loop::drain);
      require(operation.starts + (operation.done() ? 1 : 0) == 1, "it has one fate");
    });
  }

  @Test
  void noOperationIsLeftInTheInbox() {
    Races.explore(() -> {
      Races.HeldLoop loop = new Races.HeldLoop();
      OpenOperations open =
          Races.shared(new OpenOperations(loop, new Ticker(loop, () -> false), 0));
      Counted first = new Counted();
      Counted second = new Counted();
      open.submit(first);
      Races.run(() -> open.submit(second), loop::drain);
      loop.drain();
      require(first.starts == 1 && second.starts == 1, "each starts once");
    });
  }

  private static final class Counted extends Operation<Void> {
    int starts;

    Counted() {
      super(1, 1);
    }

    @Override
    void start() {
      starts++;
    }
  }
}
