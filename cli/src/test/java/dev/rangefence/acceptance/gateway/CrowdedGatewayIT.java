package dev.rangefence.acceptance.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * 64 callers make each kind of read at a gateway with a small heap. The keys have the longest
 * prefix and the values are all zeros, so both are hundreds of times larger once unpacked.
 */
class CrowdedGatewayIT {
  private static final int CALLERS = 64;
  private static final int PAGES = 8;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String REFUSAL = "-(UNAVAILABLE|EXECABORT|ERR the gateway has no memory) .*";
  private static final String LONG = "{long}" + "p".repeat(4086);

  /** Each is a pipeline. */
  private static final List<String> READS =
      List.of(
          "GET {z}0",
          "MGET {z}0 {z}1",
          "EXISTS {z}0 {z}1",
          "MULTI\nEXISTS {z}0 {z}1\nEXEC",
          "RF.GET {z}0 EXACT",
          "RF.READ GET {z}0 GET {z}1",
          "RF.STEP 0 VALUES {z}",
          "MULTI\nGET {z}0\nGET {z}1\nEXEC",
          pages("RF.LIST %s\n"),
          pages("RF.LIST %s EXACT\n"),
          pages("RF.PAGE %s\n"),
          "MULTI\n" + pages("RF.LIST %s\n") + "EXEC",
          "RF.READ LIST " + LONG,
          "RF.READ" + pages(" VALUES %s"),
          "RF.READ GET other VALUES " + LONG,
          "RF.STEP 0" + pages(" VALUES %s"));

  private static String pages(String format) {
    return IntStream.range(0, PAGES)
        .mapToObj(page -> format.replace("%s", LONG + page))
        .collect(joining());
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "both"})
  void eachGetsAnAnswerOrARefusalAndALoneCallerAnAnswer(String copies) throws Exception {
    ClusterSpec spec = GatewayMemoryIT.SMALL_HEAP.withSetting(Role.GATEWAY, "copies", copies);
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        RangefenceClient client = cluster.clientBuilder().compression(true).build();
        ExecutorService callers = Executors.newFixedThreadPool(CALLERS)) {
      fill(client);
      Address gateway = cluster.node("gateway-1").address();
      for (String read : READS) {
        String name = read.replace(LONG, "{long}");
        assertThat(Waiting.until(PATIENCE, () -> errorsOf(read, gateway).isEmpty()))
            .as(() -> name + " alone gets " + errorsOf(read, gateway))
            .isTrue();

        Callable<List<String>> call = () -> errorsOf(read, gateway);
        for (Future<List<String>> errors : callers.invokeAll(Collections.nCopies(CALLERS, call))) {
          assertThat(errors.get()).as(name).allMatch(error -> error.matches(REFUSAL));
        }
      }
      assertThat(errorsOf("PING", gateway)).isEmpty();
    }
  }

  private static void fill(RangefenceClient client) throws WriteException {
    client.put(Key.of("{z}0"), Bytes.wrap(new byte[16 << 20]));
    client.put(Key.of("{z}1"), Bytes.wrap(new byte[4 << 20]));
    for (int first = 0; first < PAGES * 1000; first += 100) {
      Batch batch = new Batch();
      for (int key = first; key < first + 100; key++) {
        batch.put(Key.of("%s%04d".formatted(LONG, key)), Bytes.EMPTY);
      }
      assertThat(client.write(batch, PATIENCE).join()).isInstanceOf(BatchOutcome.Committed.class);
    }
  }

  /** Reads the whole reply to each command, and keeps only the errors. */
  private static List<String> errorsOf(String commands, Address gateway) {
    String pipeline = "CLIENT SETINFO LIB-NAME test\n" + commands;
    List<String> errors = new ArrayList<>();
    try (Socket socket = new Socket(gateway.host(), gateway.port());
        BufferedReader in =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))) {
      socket.setSoTimeout((int) PATIENCE.toMillis());
      String wire = pipeline.lines().collect(joining("\r\n", "", "\r\n"));
      socket.getOutputStream().write(wire.getBytes(ISO_8859_1));
      for (long due = pipeline.lines().count(); due > 0; due--) {
        String line = in.readLine();
        assertThat(line).as("the rest of a reply").isNotNull();
        if (line.startsWith("-")) {
          errors.add(line);
        } else if (line.startsWith("*")) {
          due += Long.parseLong(line.substring(1));
        } else if (line.startsWith("$") && !line.startsWith("$-")) {
          long length = Long.parseLong(line.substring(1)) + 2;
          assertThat(in.skip(length)).isEqualTo(length);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return errors;
  }
}
