package dev.rangefence.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.rangefence.core.internal.Limits;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

/** The parser, on good input cut anywhere and on bad input of every kind. */
class CommandReaderTest {
  private static final int MEMORY_CAP_BYTES = 1 << 20;
  private static final List<String> FRAGMENTS =
      List.of(
          "*",
          "$",
          "\r\n",
          "\r\n",
          "\r",
          "\n",
          "-1",
          "0",
          "1",
          "2",
          "3",
          "16777216",
          "536870912",
          "2147483647",
          "9223372036854775807",
          "99999999999999999999",
          "+",
          "-",
          ":",
          "%",
          " ",
          "\"",
          "\0",
          "\377",
          "SET",
          "GET",
          "HELLO",
          "AUTH",
          "CLIENT",
          "SETNAME",
          "RF.CAS",
          "*3\r\n$3\r\nSET\r\n",
          "$1\r\nk\r\n",
          "$0\r\n\r\n",
          "*1000000\r\n",
          "$16000000\r\n");

  private static String sendInPieces(Rig rig, String wire, Random random) {
    StringBuilder replies = new StringBuilder();
    for (int from = 0; from < wire.length(); ) {
      int to = Math.min(wire.length(), from + 1 + random.nextInt(1 << random.nextInt(10)));
      replies.append(rig.send(wire.substring(from, to)));
      from = to;
    }
    return replies.toString();
  }

  @Property(tries = 300)
  void anyBytesSurviveHoweverTheyAreCut(
      @ForAll @Size(max = 64) byte[] key,
      @ForAll @Size(max = 40_000) byte[] value,
      @ForAll Random random) {
    String k = new String(key, ISO_8859_1);
    String v = new String(value, ISO_8859_1);
    Rig rig = new Rig();
    sendInPieces(rig, Rig.encode("SET", k, v), random);

    assertThat(rig.client.table).hasSize(1);
    rig.client.table.forEach((storedKey, stored) -> {
      assertThat(storedKey.bytes().toByteArray()).isEqualTo(key);
      assertThat(stored.value().toByteArray()).isEqualTo(value);
    });
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Property(tries = 5000)
  void garbageNeverCostsMoreThanItsLengthNorLeaksNorCrashes(@ForAll Random random) {
    StringBuilder wire = new StringBuilder();
    for (int left = random.nextInt(60); left > 0; left--) {
      wire.append(FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Rig rig = new Rig(null, MEMORY_CAP_BYTES);
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    String replies = sendInPieces(rig, wire.toString(), random);

    // The smallest claimed length among the fragments is 16 MB. Loading classes takes less.
    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(12_000_000);
    assertThat(rig.channel.isOpen() || replies.contains("-ERR Protocol error")).isTrue();
    rig.channel.close();
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Example
  void aLineThatNeverEndsIsCutOff() {
    for (String start : List.of("", "*", "*1\r\n$")) {
      Rig rig = new Rig();

      assertThat(rig.send(start + "1".repeat(100_000))).startsWith("-ERR Protocol error");
      assertThat(rig.channel.isOpen()).isFalse();
    }
  }

  @Example
  void commandsPastALimitAreRefusedAndTheConnectionGoesOn() {
    Rig rig = new Rig();
    String longKey = "k".repeat(Limits.MAX_KEY_BYTES + 1);

    assertThat(rig.ask("SET k " + "v".repeat(Limits.MAX_VALUE_BYTES + 1), "SET " + longKey + " v"))
        .matches("(-REFUSED [^|]+the limit is \\d+ \\(invalid\\)\\|){2}");
    assertThat(rig.ask("GET " + longKey, "MGET" + " k".repeat(1025)))
        .matches("(-ERR [^|]+the limit is \\d+\\|){2}");
    assertThat(rig.ask("SET k " + "v".repeat(Limits.MAX_VALUE_BYTES), "EXISTS" + " k".repeat(1024)))
        .isEqualTo("+OK|:1024|");
  }

  @Example
  void whatDoesNotFitInMemoryGetsAnErrorAndSmallCommandsGoOn() {
    Rig rig = new Rig(null, MEMORY_CAP_BYTES);

    assertThat(rig.ask("SET k " + "v".repeat(2 * MEMORY_CAP_BYTES))).startsWith("-REFUSED");
    assertThat(rig.ask("SET k " + "v".repeat(MEMORY_CAP_BYTES / 2), "MGET k k k", "EXISTS k"))
        .matches("\\+OK\\|-UNAVAILABLE [^|]+\\|:1\\|");
  }

  @Example
  void inlineCommandsTakePlainWordsOnly() {
    assertThat(new Rig().send("PING\r\n\r\nSET  k v\r\nSET k \"a b\"\r\nGET k\r\n"))
        .matches("\\+PONG\\|\\+OK\\|-REFUSED [^|]+\\|\\$1\\|v\\|");
  }
}
