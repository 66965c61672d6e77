package dev.rangefence.cache.leases;

import static dev.rangefence.testkit.Races.require;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.AskTable;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.testkit.Races;
import org.junit.jupiter.api.Test;

/** Grants and pauses come on a link's loop, and writes on the key's. */
final class LeaseRacesTest {
  private static final Key KEY = Key.of("k");

  @Test
  void aGrantIsRefusedOrElseRecalledByTheWrite() {
    Races.explore(() -> {
      ReadLeases table = Races.shared(new ReadLeases(1 << 20, new Races.HeldLoop()));
      ReadLeaseHolder holder =
          new ReadLeaseHolder(table, new IdleLink(new Races.HeldLoop()), new Counters());
      boolean[] outcomes = new boolean[2];
      Races.run(
          () -> outcomes[0] = table.add(ReadLeases.idOf(KEY), holder) != LeaseRows.Grant.REFUSED,
          () -> outcomes[1] = !table.block(KEY).isDone());
      require(!outcomes[0] || outcomes[1], "the write waits for the holder");
    });
  }

  @Test
  void aWarrantyIsRefusedOrElseOutwaitedByTheWrite() {
    AskTable keys = new AskTable();
    keys.add(KEY, 0, false);
    Races.explore(() -> {
      Warranties warranties = Races.shared(new Warranties(new Races.HeldLoop()));
      boolean[] outcomes = new boolean[2];
      Races.run(
          () -> outcomes[0] = warranties.grant(keys, 0, 1_000_000)[0] > 0,
          () -> outcomes[1] = !warranties.block(KEY.hashCode()).isDone());
      require(outcomes[0] == outcomes[1], "the write waits just if there is a warranty");
    });
  }

  @Test
  void noReplyExtendsLeasesAheadOfARecallThatWaitsForTheLoop() {
    ReadLeases table = new ReadLeases(1 << 20, new Races.HeldLoop());
    Races.HeldLoop loop = new Races.HeldLoop();
    ReadLeaseHolder holder = new ReadLeaseHolder(table, new IdleLink(loop), new Counters());
    holder.register(KEY.position(), KEY.hashCode(), loop.clock().nanos());

    table.tenureEnded(Interval.ALL);

    assertThat(holder.extend(ReadLeaseHolder.TERM_NANOS)).isZero();
    loop.drain();
    assertThat(holder.extend(ReadLeaseHolder.TERM_NANOS)).isPositive();
  }

  @Test
  void aWriteThatMeetsTheEndOfAPauseRunsOnce() {
    Races.explore(() -> {
      WritePauses pauses = Races.shared(new WritePauses());
      Transaction put = Transaction.of(Key.of("k"), null);
      WritePauses.Pause pause =
          new WritePauses.Pause(new long[] {put.anyKey().position()}, 0, Peer.ALL_KEYS);
      Races.HeldLoop loop = new Races.HeldLoop();
      int[] runs = {0};
      pauses.begin(pause);
      Runnable write =
          () -> {
            if (!pauses.holds(put, WritePauses.Stage.ARRIVED, loop, () -> runs[0]++)) {
              runs[0]++;
            }
          };
      Races.run(write, () -> pauses.end(pause));
      loop.drain();
      require(runs[0] == 1, "it is neither lost nor repeated");
    });
  }

  record IdleLink(Loop loop) implements Link<CacheMessage> {
    @Override
    public void send(long call, CacheMessage message) {}

    @Override
    public Peer peer() {
      throw new AssertionError("rights play no part");
    }

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void pauseReads(boolean paused) {}

    @Override
    public void close() {}
  }
}
