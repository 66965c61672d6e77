package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.net.Accounts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many connections and one pool, some of whose clients stall. */
class MemoryTest {
  private static final int LIMIT_BYTES = 8 << 20;
  private static final String LARGE = "$1048576|";

  private final MemoryPool pool = new MemoryPool(LIMIT_BYTES);
  private final List<Rig> rigs = new ArrayList<>();

  private Rig connect() {
    Rig rig = new Rig(null, pool);
    rig.client.table.put(Key.of("large"), valueOf(1 << 20));
    rig.client.table.put(Key.of("usual"), valueOf(50_000));
    rigs.add(rig);
    return rig;
  }

  private static Versioned valueOf(int bytes) {
    return new Versioned(Bytes.wrap(new byte[bytes]), new Version(1));
  }

  private Rig stalledReader() {
    return stalledReader(1);
  }

  /** Its socket takes nothing. */
  private Rig stalledReader(int version) {
    Rig rig = connect();
    rig.client.table.put(
        Key.of("large"), new Versioned(valueOf(1 << 20).value(), new Version(version)));
    rig.channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    rig.ask("GET large");
    return rig;
  }

  private void pass(int millis) {
    for (int i = 0; i < millis; i += 20) {
      rigs.forEach(rig -> rig.pass(ofMillis(20)));
      assertThat(pool.usedBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
    }
  }

  @Test
  void stalledReadersOfOneLargeValueKeepNobodyFromReadingAndAreKept() {
    for (int i = 0; i < 40; i++) {
      stalledReader();
    }
    Rig healthy = connect();
    healthy.client.table.put(Key.of("another"), valueOf(1 << 20));

    assertThat(healthy.ask("GET usual")).startsWith("$50000|");
    assertThat(healthy.ask("GET large")).startsWith(LARGE);
    assertThat(healthy.ask("GET another")).startsWith(LARGE);
    pass(6000);
    assertThat(rigs).allMatch(rig -> rig.channel.isOpen());
    rigs.forEach(rig -> rig.channel.close());
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void aReplyNeverCarriesTheVersionThatAStalledReaderHolds() {
    stalledReader();
    Rig healthy = connect();
    String value = "n".repeat(1 << 20);

    assertThat(healthy.ask("SET large " + value, "GET large")).endsWith(value + "|");
  }

  @Test
  void readersWhoFillTheMemoryAreKeptThroughAPauseAndThenGiveWay() {
    List<Rig> stalled = new ArrayList<>();
    for (int version = 2; version < 9; version++) {
      stalled.add(stalledReader(version));
    }
    Rig healthy = connect();

    assertThat(healthy.ask("GET usual")).startsWith("$50000|");
    pass(4500);
    assertThat(healthy.ask("GET large")).as("it waits for memory").isEmpty();
    pass(300);
    stalled.getFirst().setWritable(false, ZERO);
    stalled.getFirst().ask("GET usual");
    assertThat(stalled).allMatch(rig -> rig.channel.isOpen());
    pass(400);
    assertThat(healthy.replies()).startsWith(LARGE);
    assertThat(stalled.getFirst().channel.isOpen()).isFalse();
    rigs.forEach(rig -> rig.channel.close());
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void stalledReadersOfManyValuesStayWithinTheLimitAndLeaveRoomForSmallReadsAllAlong() {
    for (int version = 2; version < 40; version++) {
      stalledReader(version);
    }
    Rig healthy = connect();

    for (int second = 0; second < 12; second++) {
      assertThat(healthy.ask("GET usual")).startsWith("$50000|");
      pass(1000);
    }
    assertThat(pool.usedBytes()).as("with no client's help").isLessThan(LIMIT_BYTES / 2);
    assertThat(healthy.ask("GET large")).startsWith(LARGE);
  }

  @Test
  @ExpectedToFail(
      value = "readers that stall on different large values fail others' large reads for 5 s",
      withExceptions = AssertionError.class)
  void stalledReadersOfManyValuesKeepNobodyFromReadingLargeOnes() {
    for (int version = 2; version < 9; version++) {
      stalledReader(version);
    }
    Rig healthy = connect();
    String atOnce = healthy.ask("GET large");
    pass(700);

    assertThat(atOnce + healthy.replies()).startsWith(LARGE);
  }

  @Test
  void halfSentLinesAreCountedAndKeepNobodyOut() {
    List<Rig> senders = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      senders.add(connect());
      senders.getLast().send("SET k " + "x".repeat(60_000));
    }

    assertThat(pool.usedBytes()).isBetween(60_000L, 400 * 60_000L / 2);
    assertThat(connect().ask("GET usual")).startsWith("$50000|");
    assertThat(senders.getFirst().send("\r\n")).isEqualTo("+OK|");
    senders.getLast().send("x".repeat(100_000) + "\r");
    assertThat(senders.getLast().send("\nGET k\r\n"))
        .matches("-REFUSED [^|]+memory[^|]+\\|\\$-1\\|");
    rigs.forEach(rig -> rig.channel.close());
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void manyHalfSentCommandsWithinTheirAllowancesGiveWayToo() {
    String start = Rig.encode("SET", "k", "x".repeat(30_000)).substring(0, 29_000);
    for (int i = 0; i < 500; i++) {
      connect().send(start);
    }
    assertThat(pool.usedBytes()).isBetween((long) LIMIT_BYTES, LIMIT_BYTES * 3L / 2);
    for (int tenth = 0; tenth < 25; tenth++) {
      rigs.forEach(rig -> rig.pass(ofMillis(100)));
    }

    assertThat(connect().ask("GET usual")).startsWith("$50000|");
  }

  @Test
  void aLongLineTakesNoMemoryBeforeALogin() {
    Rig stranger = new Rig(Accounts.NONE, pool);
    ByteBuf line = Unpooled.copiedBuffer("x".repeat(60_000), StandardCharsets.US_ASCII);
    stranger.channel.writeInbound(line);

    assertThat(line.capacity()).isLessThan(1000);
    assertThat(stranger.send("\r\n")).startsWith("-NOAUTH");
  }

  @Test
  void aStalledReaderIsLeftAloneWhileThereIsPlenty() {
    Rig stalled = stalledReader();
    pass(10_000);

    assertThat(stalled.channel.isOpen()).isTrue();
  }

  @Test
  void aReadThatNeverGetsMemoryIsAnsweredInTime() {
    pool.newAccount().take(LIMIT_BYTES - (1 << 19));
    Rig rig = connect();
    rig.ask("GET large", "EXISTS large");
    pass(1800);

    assertThat(rig.replies()).matches("-UNAVAILABLE [^|]+memory[^|]+\\|:1\\|");
  }

  @Test
  void aPipelineFetchesNoMoreLargeValuesThanItMayKeep() {
    Rig rig = connect();
    assertThat(rig.ask("GET large")).startsWith(LARGE);
    rig.client.holding = true;
    rig.ask(Collections.nCopies(200, "GET large").toArray(String[]::new));
    pass(600);

    assertThat(rig.client.held).hasSizeBetween(2, 7);
    assertThat(rig.finish(0, ZERO)).startsWith(LARGE);
  }

  @Test
  void aReadThatHearsOfALargeValueWaitsForItsMemoryBeforeItFetches() {
    MemoryPool.Account hoard = pool.newAccount();
    hoard.take(LIMIT_BYTES - (1 << 19));
    Rig rig = connect();

    assertThat(rig.ask("MGET usual large")).isEmpty();
    pass(200);
    assertThat(rig.client.largeValuesFetched).isZero();
    hoard.release(LIMIT_BYTES - (1 << 19));
    pass(40);
    assertThat(rig.replies()).startsWith("*2|$50000|").contains(LARGE);
    assertThat(rig.client.largeValuesFetched).isOne();
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void aLargeValueLeavesOnlyAsTheSocketTakesItAndKeepsItsPlace() {
    Rig rig = connect();
    String value = "0123456789".repeat(70_001);
    rig.ask("SET k " + value);
    rig.client.holding = true;
    rig.ask("MGET k none k", "EXISTS k");
    rig.setWritable(false, ZERO);
    rig.finish(1, ZERO);

    assertThat(rig.finish(0, ZERO)).doesNotContain("0123456789");
    rig.setWritable(true, ZERO);
    assertThat(rig.replies()).endsWith(value + "|$-1|$700010|" + value + "|:1|");
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void aReadKnownNotToFitFetchesNothingUntilItsSizesAreForgotten() {
    Rig rig = connect();
    rig.ask("GET large");
    rig.client.table.put(Key.of("large"), valueOf(1));

    assertThat(rig.ask("MGET" + " large".repeat(10))).startsWith("-UNAVAILABLE");
    pass(10_100);
    assertThat(rig.ask("MGET" + " large".repeat(10))).startsWith("*10|$1|");
  }

  @Test
  void unfinishedCommandsAndTransactionsLoseTheirMemoryButNotTheirConnections() {
    pool.newAccount().take(LIMIT_BYTES / 2);
    Rig halfSent = connect();
    halfSent.send("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1000000\r\n" + "v".repeat(999_999));
    Rig idle = connect();
    assertThat(idle.ask("MULTI", "ECHO " + "v".repeat(800_000))).isEqualTo("+OK|+QUEUED|");
    Rig other = connect();
    other.client.table.put(Key.of("larger"), valueOf(3_000_000));
    assertThat(other.ask("GET larger")).isEmpty();
    pass(800);

    assertThat(other.replies()).startsWith("$3000000|");
    assertThat(halfSent.send("v\r\n")).startsWith("-REFUSED");
    assertThat(halfSent.ask("EXISTS k")).isEqualTo(":0|");
    assertThat(idle.ask("GET j", "EXEC", "EXISTS k")).matches("\\+QUEUED\\|-EXECABORT.*\\|:0\\|");
  }

  @Test
  void manyConnectionsWithLongQueuesOfTinyCommandsStayNearTheLimit() {
    for (int i = 0; i < 100; i++) {
      Rig rig = connect();
      rig.client.holding = true;
      rig.send("DEL k\r\n".repeat(4000));
    }

    assertThat(pool.usedBytes()).isLessThan(LIMIT_BYTES * 3 / 2 + 100 * 1024);
  }
}
