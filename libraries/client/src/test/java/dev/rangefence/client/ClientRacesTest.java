package dev.rangefence.client;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.client.copies.Copy;
import dev.rangefence.client.copies.CopyShard;
import dev.rangefence.client.copies.CopyTable;
import dev.rangefence.client.copies.HeapShare;
import dev.rangefence.client.copies.LeaseTerm;
import dev.rangefence.client.copies.LeaseTerms;
import dev.rangefence.client.copies.Lookups;
import dev.rangefence.client.copies.Room;
import dev.rangefence.client.copies.SlabPool;
import dev.rangefence.client.copies.Source;
import dev.rangefence.client.copies.StoredValues;
import dev.rangefence.client.operations.OpenOperations;
import dev.rangefence.client.operations.Operation;
import dev.rangefence.client.operations.Ticker;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.testkit.Races;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What callers' threads share with the client's loop. */
final class ClientRacesTest {
  private static final Key KEY = Key.of("key");

  /** It takes over the other's cell, and its place in the slabs. */
  private static final Key SUCCESSOR = Key.of("yek");

  @ParameterizedTest
  @ValueSource(ints = {1, 600_000})
  void aCopyIsNeverTakenForAnotherKeys(int bytes) {
    Bytes own = Bytes.utf8("a".repeat(bytes));
    Bytes others = Bytes.utf8("b".repeat(bytes));
    Races.explore(() -> {
      StoredValues values = new StoredValues(new SlabPool(1 << 20), 1 << 16);
      CopyShard shard = Races.shared(new CopyShard(new LeaseTerms(), values));
      LeaseTerm term = new LeaseTerm(10, 10);
      int slot = shard.add(KEY, 1, own, 0);
      shard.lease(slot, KEY, term, 0, 0);
      Races.run(
          () -> {
            shard.remove(slot);
            shard.lease(shard.add(SUCCESSOR, 2, others, 0), SUCCESSOR, term, 0, 0);
          },
          () -> {
            Copy copy = new Copy();
            boolean found = shard.findLeased(KEY, slot, 0, 0, false, 1, copy);
            require(!found || (copy.version == 1 && copy.keep().equals(own)), "it is the key's");
          });
    });
  }

  @Test
  void aLeasedHitIsNeverOlderThanAWriteThatFollowedItsRecall() {
    Races.explore(() -> {
      CopyTable table =
          Races.shared(
              new CopyTable(
                  Copies.BOTH, new Room(HeapShare.ofEmptyHeap(), OptionalLong.of(1 << 16))));
      LeaseTerm term = new LeaseTerm(10, 10);
      Source source = new Source(1, 1);
      AtomicLong committed = Races.shared(new AtomicLong(1));
      table.learn(KEY, 1, Bytes.EMPTY, 0, 0, source, term, new Copy());
      Races.run(
          () -> {
            table.recall(KEY.hashCode());
            committed.set(2);
            table.learn(KEY, 2, Bytes.EMPTY, 0, 0, source, term, new Copy());
          },
          () -> {
            long atLeast = committed.get();
            Lookups lookups = new Lookups(table, List.of(), false);
            lookups.prepare(new Key[] {KEY}, RangeMap.EMPTY);
            boolean found = lookups.find(0, KEY, 0, 0);
            require(!found || lookups.copy().version >= atLeast, "the hit is fresh");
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
    public void start() {
      starts++;
    }
  }
}
