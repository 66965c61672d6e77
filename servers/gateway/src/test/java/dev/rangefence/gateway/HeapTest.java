package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the gateway really takes of the heap, which must not be far more than it has counted. */
@Isolated
class HeapTest {
  private static final String LONG_PREFIX = "{t}" + "p".repeat(4000);

  private final Rig rig = new Rig(null, 8 << 20);

  private void fill(String prefix, int keys, int valueBytes) {
    Versioned value = new Versioned(Bytes.wrap(new byte[valueBytes]), new Version(1));
    for (int i = 0; i < keys; i++) {
      rig.client.table.put(Key.of(prefix + i), value);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "RF.READ,' LIST ',''",
    "RF.READ,' VALUES ',''",
    "RF.STEP 0,' LIST ',''",
    "MULTI,';RF.LIST ',;EXEC"
  })
  void listingsThatDoNotFitAreRefusedBeforeTheyAreUnpacked(String first, String each, String last) {
    fill(LONG_PREFIX, 1000, 0);
    assertThat(rig.ask((first + each + LONG_PREFIX + last).split(";", -1))).contains("*1000|");
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    String reply = rig.ask((first + (each + LONG_PREFIX).repeat(40) + last).split(";", -1));

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20);
    assertThat(reply).contains("-UNAVAILABLE the gateway has no memory left");
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"RF.PAGE", "RF.LIST"})
  void aLonePageThatDoesNotFitIsRefusedBeforeItIsUnpacked(String verb) {
    fill(LONG_PREFIX, 1000, 0);
    String list = verb + " " + LONG_PREFIX;
    String refusal = "-UNAVAILABLE the gateway has no memory left";
    // It has 1 MiB for 4 MB of keys. The first refusal loads the classes.
    Rig small = new Rig(null, 1 << 20);
    small.client.table.putAll(rig.client.table);
    assertThat(small.ask(list)).startsWith(refusal);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    String reply = small.ask(list);

    long allocated = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(reply).startsWith(refusal);
    assertThat(allocated).as("bytes allocated for a refused page").isLessThan(1 << 20);
  }

  @Test
  void listedKeysCountWhileTheirValuesAreRead() {
    fill(LONG_PREFIX, 1000, 0);
    String read = "RF.READ VALUES " + LONG_PREFIX;
    rig.client.holding = true;
    rig.ask(read);
    assertThat(rig.finish(0, ZERO)).isEmpty();
    rig.client.holding = false;

    assertThat(new Rig(rig).ask(read)).startsWith("-UNAVAILABLE the gateway has no memory left");
    assertThat(rig.client.valuesInSnapshots).isEqualTo(1000);

    assertThat(rig.finish(0, ZERO)).contains("*1000|");
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Test
  void theClausesOfStepsCountWhileTheyAreRead() {
    var clauses = Collections.nCopies(40_000, new ReadClause(ReadClause.Kind.GET, Key.of("k")));
    byte[] token = new StepToken(clauses, Bytes.wrap(new byte[32])).encode().toByteArray();
    String step = Rig.encode("RF.STEP", new String(token, StandardCharsets.ISO_8859_1), "GET", "k");
    rig.client.holding = true;

    assertThat(rig.send(step)).isEmpty();
    assertThat(new Rig(rig).send(step)).startsWith("-UNAVAILABLE the gateway has no memory left");

    while (!rig.client.held.isEmpty()) {
      rig.finish(0, ZERO);
    }
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Test
  void anIdleConnectionKeepsNothingOfItsLargestTransactionOrPipeline() {
    String[] commands = ("MULTI;" + "GET k;".repeat(4000) + "DISCARD").split(";", -1);
    List<Rig> idle = Stream.generate(() -> new Rig(rig)).limit(200).toList();
    pipeline(rig, commands);
    long before = liveBytes();

    idle.forEach(each -> pipeline(each, commands));

    assertThat((liveBytes() - before) / idle.size()).isLessThan(12 << 10);
    idle.forEach(each -> assertThat(each.ask("PING")).isEqualTo("+PONG|"));
  }

  /** Replies pile up behind a late read, and the commands behind those. */
  private static void pipeline(Rig on, String... commands) {
    on.client.holding = true;
    on.ask("GET late");
    on.client.holding = false;
    on.send(Rig.encode("GET", "k").repeat(4000) + Rig.wireOf(commands));
    assertThat(on.finish(0, ZERO)).endsWith("+QUEUED|+OK|");
  }

  private static long liveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
