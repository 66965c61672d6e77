package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Reason;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RedisSessionTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void holdOperations() {
    rig.client.holding = true;
  }

  private static String[] times(int count, String command) {
    return Collections.nCopies(count, command).toArray(String[]::new);
  }

  @Test
  void readsOverlapButAreAnsweredInOrderAndAWriteRunsAlone() {
    rig.ask("GET a", "EXISTS a", "SET a 1", "SET b 2", "GET a");

    assertThat(rig.client.held).hasSize(2);
    assertThat(rig.finish(1, ZERO)).isEmpty();
    assertThat(rig.finish(0, ZERO)).isEqualTo("$-1|:0|");
    for (String reply : new String[] {"+OK|", "+OK|", "$1|1|"}) {
      assertThat(rig.client.held).hasSize(1);
      assertThat(rig.finish(0, ZERO)).isEqualTo(reply);
    }
  }

  @Test
  void writesBehindAStalledOneAreRefusedInsteadOfEachWaitingItsTurn() {
    rig.client.failing.put(Key.of("stalled"), new WriteOutcome.Unknown(Reason.TIMEOUT, "late"));
    rig.ask("SET stalled 1", "SET b 2", "DEL c", "GET d");

    assertThat(rig.client.held.getFirst().timeout()).isEqualTo(RedisSession.TIME_LIMIT);
    assertThat(rig.finish(0, RedisSession.TIME_LIMIT))
        .matches("-UNKNOWN late\\|(-REFUSED [^|]+\\|){2}");
    assertThat(rig.client.held).map(ScriptedClient.Held::timeout).containsExactly(ofMillis(250));
    assertThat(rig.channel.isOpen()).isTrue();
  }

  @Test
  void aWriteBehindASlowOneGetsWhatIsLeft() {
    rig.ask("SET slow 1", "SET b 2");
    rig.finish(0, ofMillis(1400));

    assertThat(rig.client.held.getFirst().timeout()).isEqualTo(ofMillis(500));
  }

  @Test
  void aPipelineOfLargeValuesIsFetchedAFewAtATimeAndOneOfSmallValuesAllAtOnce() {
    Bytes large = Bytes.wrap(new byte[8 << 20]);
    rig.client.table.put(Key.of("large"), new Versioned(large, new Version(1)));
    rig.ask(times(12, "GET large"));
    rig.ask(times(1000, "GET small"));

    for (int i = 0; i < 12; i++) {
      assertThat(rig.client.held).hasSizeLessThanOrEqualTo(Math.max(2, 8 - i));
      assertThat(rig.finish(0, ofMillis(300))).startsWith("$8388608|");
    }
    for (int i = 0; i < 300; i++) {
      rig.finish(0, ZERO);
    }
    assertThat(rig.client.held).hasSize(256);
  }

  @Test
  void readsBehindStalledOnesDoNotWaitForTheWindowToGrow() {
    rig.ask(times(200, "GET stalled"));
    rig.pass(ofMillis(400));
    assertThat(rig.client.held).hasSize(200);
    assertThat(rig.client.held.getLast().timeout()).isEqualTo(ofMillis(1350));
  }

  @Test
  void aLongPipelineOfHealthyWritesIsNotRefused() {
    rig.ask(times(5000, "SET k v"));

    assertThat(rig.channel.config().isAutoRead()).isFalse();
    for (int i = 0; i < 5000; i++) {
      assertThat(rig.finish(0, ofMillis(3))).isEqualTo("+OK|");
    }
    assertThat(rig.channel.config().isAutoRead()).isTrue();
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Test
  void aLongPipelineOfConflictsIsNotRefused() {
    rig.ask(times(1000, "RF.CAS k 5 v"));

    for (int i = 0; i < 1000; i++) {
      assertThat(rig.finish(0, ofMillis(3))).matches("-CONFLICT[^|]+\\|");
    }
  }

  @Test
  void hitsBehindAStalledReadAreLookedUpMeanwhile() {
    rig.ask("GET stalled");
    rig.client.holding = false;
    rig.ask(times(3000, "GET hit"));
    rig.client.holding = true;
    rig.ask("GET stalled");

    assertThat(rig.client.held).hasSize(2);
  }

  @Test
  void theLateReadsOfABacklogShareOneGrace() {
    rig.client.failing.put(Key.of("stalled"), new WriteOutcome.Unknown(Reason.TIMEOUT, "late"));
    rig.ask("SET stalled 1");
    rig.ask(times(300, "GET k"));
    rig.finish(0, RedisSession.TIME_LIMIT);
    rig.pass(ofMillis(250));
    rig.finish(0, ZERO);

    assertThat(rig.client.held.getFirst().timeout()).isEqualTo(ofMillis(250));
    assertThat(rig.client.held.getLast().timeout()).isLessThan(ofMillis(50));
  }

  @Test
  void theUnreadTailOfAStalledPipelineDoesNotWaitAllOverAgain() {
    rig.client.failing.put(Key.of("stalled"), new WriteOutcome.Unknown(Reason.TIMEOUT, "late"));
    rig.ask(times(5000, "SET stalled v"));
    rig.pass(ofMillis(100));

    assertThat(rig.channel.config().isAutoRead()).isTrue();
    rig.ask(times(5000, "SET stalled v"));
    String replies = rig.finish(0, ofMillis(1400));
    assertThat(rig.client.held.getFirst().timeout()).isEqualTo(ofMillis(100));
    replies += rig.finish(0, ofMillis(100));
    assertThat(replies.split("\\|")).hasSize(10_000);
  }

  @Test
  void aStalledPipelineLeavesHalfOfTheMemoryToOthers() {
    Rig small = new Rig(null, 2 << 20);
    small.client.holding = true;
    small.ask(times(7000, "SET stalled v"));
    small.pass(ofMillis(100));

    assertThat(small.channel.config().isAutoRead()).isFalse();
    assertThat(small.channel.isOpen()).isTrue();
  }

  @Test
  void aClientThatSendsEverythingBeforeItReadsIsNotDeadlocked() {
    rig.client.holding = false;
    rig.setWritable(false, ZERO);

    assertThat(rig.ask(times(20_000, "SET k v"))).isEmpty();
    assertThat(rig.channel.config().isAutoRead()).isTrue();
    rig.setWritable(true, ofSeconds(30));
    assertThat(rig.replies()).isEqualTo("+OK|".repeat(20_000));
  }

  @Test
  void aClientThatNeverReadsIsCutOffAtTheMemoryLimit() {
    Rig small = new Rig(null, 1 << 20);
    small.setWritable(false, ZERO);
    small.ask(times(20_000, "GET k"));

    assertThat(small.channel.isOpen()).isFalse();
    assertThat(small.memory.usedBytes()).isZero();
  }

  @Test
  void aDrainAnswersWhatItHasTakenAndStartsNothingNew() {
    rig.ask("SET a 1", "SET b 2");
    rig.channel.pipeline().fireUserEventTriggered(RedisSession.Event.DRAIN);
    rig.ask("SET c 3");

    assertThat(rig.finish(0, ZERO) + rig.finish(0, ZERO)).isEqualTo("+OK|+OK|");
    assertThat(rig.client.held).isEmpty();
    assertThat(rig.channel.isOpen()).isFalse();
  }

  @Test
  void queuedWritesDieWithTheirConnection() {
    rig.ask("SET a 1", "SET b 2");
    rig.channel.close();
    rig.finish(0, ZERO);

    assertThat(rig.client.held).isEmpty();
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Test
  void garbageIsReportedAfterTheRepliesThatAreDue() {
    rig.send(Rig.encode("SET", "a", "1") + "*1\r\n$x\r\n" + Rig.encode("SET", "b", "2"));

    assertThat(rig.finish(0, ZERO)).startsWith("+OK|-ERR Protocol error");
    assertThat(rig.client.held).isEmpty();
    assertThat(rig.channel.isOpen()).isFalse();
  }
}
