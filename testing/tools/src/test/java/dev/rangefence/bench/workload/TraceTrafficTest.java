package dev.rangefence.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceTrafficTest {
  @TempDir Path folder;

  private TraceTraffic trace(String text) throws IOException {
    return new TraceTraffic(Files.writeString(folder.resolve("trace.tsv"), text), 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        10\tweb\tget\ta,b\t300
        11\tjob\tput\ta\t50
        12\tweb\tget\tc\t0
        """,
        """
        \uFEFFTime\tClient\tOperation\tKeys\tSize\r
        \r
        12.0\tweb\tGET\tc\t\r
         10 \tweb\tGet\ta, b\t300\r
        \t\t\t\t\r
        11\tjob\tPUT\ta\t50\
        """
      })
  void aTraceReadsTheSameHoweverItWasSaved(String text) throws IOException {
    TraceTraffic trace = trace(text);

    assertThat(trace.clients()).isEqualTo(2);
    assertThat(new String(trace.name(1), UTF_8)).endsWith(":b");
    assertThat(List.of(trace.loadedBytes(0), trace.loadedBytes(1), trace.loadedBytes(2)))
        .containsExactly(300, 300, 0);
    assertThat(trace.operations(1, 2 / 3.0, 0, 0).next())
        .isEqualTo(new Change(1_000_000_000, Kind.PUT, 0, 50));
  }

  @Test
  void aHigherLoadReplaysItFasterAndInALoop() throws IOException {
    TraceTraffic trace = trace("0\tweb\tget\ta\t1\n1\tweb\tget\tb\t1\n");

    assertThat(
            Stream.generate(trace.operations(0, 1000, 0, 0)::next)
                .limit(4)
                .map(Operation::gapNanos))
        .containsExactly(0L, 1_000_000L, 1_000_000L, 1_000_000L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,web,get,a,1|between tabs",
        "1,5\tweb\tget\ta\t1|the time '1,5'",
        "1\tweb\tscan\ta\t1|the operation 'scan'",
        "1\tweb\tput\ta,b\t1|a write takes one key",
        "1\tweb\tput\ta\t1,000|the size '1,000'"
      })
  void aBadLineIsNamed(String line, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> trace("0\tweb\tget\ta\t1\n" + line))
        .withMessageContainingAll("line 2", cause);
  }
}
