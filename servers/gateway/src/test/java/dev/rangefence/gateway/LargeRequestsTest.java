package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No connection keeps its thread to itself, even if nothing that it reads has to be waited for. */
class LargeRequestsTest {
  private final Rig rig = new Rig(null, 1L << 30);

  private void store(int keys, int valueBytes) {
    Versioned value = new Versioned(Bytes.wrap(new byte[valueBytes]), new Version(1));
    for (int i = 0; i < keys; i++) {
      rig.client.table.put(Key.of("{t}" + i), value);
    }
  }

  private static String[] times(int count, String command) {
    return Collections.nCopies(count, command).toArray(String[]::new);
  }

  @Test
  void aTransactionCountsAListingEachTimeThatItIsNamed() {
    store(1000, 0);
    rig.ask("MULTI");
    rig.ask(times(132, "RF.LIST {t}"));

    assertThat(rig.ask("EXEC")).isEqualTo("-ERR " + ExactReads.TOO_MANY + "|");
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Test
  void aTransactionQueuesNoMoreKeysThanItMayRead() {
    rig.ask("MULTI");
    String command = "MGET" + " k".repeat(1024);

    assertThat(rig.ask(times(128, command))).isEqualTo("+QUEUED|".repeat(128));
    assertThat(rig.ask("GET k", "EXEC")).matches("-ERR too many keys[^|]+\\|-EXECABORT.*");
  }

  @Test
  void aPipelineOfLargeStepsIsHashedOneInEachTurn() {
    store(1, 60_000);
    String clauses = " GET {t}0".repeat(100);
    String first = rig.sendRaw(Rig.wireOf("RF.STEP 0" + clauses));
    int start = first.indexOf("\r\n", first.indexOf('$')) + 2;
    String token = first.substring(start, start + 33 + 100 * 7);
    rig.countsTurns = true;

    assertThat(rig.send(Rig.encode("RF.STEP", token, "GET", "none").repeat(2))).isEmpty();
    assertThat(rig.nextTurn()).containsOnlyOnce("*3|");
    assertThat(rig.nextTurn()).containsOnlyOnce("*3|");
    assertThat(rig.laterTurns).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"RF.LIST {t}", "RF.LIST {t} EXACT", "RF.READ LIST {t}"})
  void aPipelineOfLongListingsTakesSeveralTurns(String command) {
    store(3000, 0);
    String one = rig.ask(command);
    rig.countsTurns = true;

    StringBuilder replies = new StringBuilder(rig.ask(times(8, command)));
    assertThat(replies.length()).isLessThan(4 * one.length());
    while (!rig.laterTurns.isEmpty()) {
      replies.append(rig.nextTurn());
    }
    assertThat(replies.toString().equals(one.repeat(8))).as("all are answered").isTrue();
  }

  @Test
  void anotherConnectionsLargeReadPassesAPipeline() {
    Queue<Runnable> later = new ArrayDeque<>();
    Turns turns = new Turns(later::add);
    Conversation busy = new Conversation(rig.shard, rig.memory.newAccount(), rig.channel, 1);
    Conversation other = new Conversation(rig.shard, rig.memory.newAccount(), rig.channel, 2);
    for (int i = 0; i < 100; i++) {
      var _ = turns.await(busy, Turns.BYTES_IN_A_TURN);
    }
    var turn = turns.await(other, 100_000);

    later.remove().run();
    later.remove().run();

    assertThat(turn).isDone();
    assertThat(later).hasSize(1);
  }

  @Test
  void aSmallReadWaitsForNoTurn() {
    store(1, 5 << 20);
    rig.ask("RF.READ GET {t}0");
    rig.countsTurns = true;

    assertThat(rig.ask("RF.READ GET none", "RF.LIST {none}")).startsWith("*1|*2|").endsWith("*0|");
  }
}
