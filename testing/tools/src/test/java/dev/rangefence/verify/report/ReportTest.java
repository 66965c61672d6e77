package dev.rangefence.verify.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.core.Key;
import dev.rangefence.verify.check.Checker;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final Key KEY = Key.of("</script><b>");

  @TempDir private Path folder;

  private Report report(long valueRead, Finding... checks) {
    History history =
        new History(
            List.of(
                new Operation("c", KEY, Kind.PUT, Operation.ALWAYS, 1, Outcome.OK, 1, 0, 1),
                new Operation(
                    "c", KEY, Kind.READ, Operation.ALWAYS, valueRead, Outcome.OK, valueRead, 2, 3),
                new Operation("c", KEY, Kind.AUDIT, Operation.ALWAYS, 1, Outcome.OK, 1, 4, 5)),
            List.of());
    return new Report(
        "story",
        history,
        Checker.checkAll(history),
        List.of(checks),
        Map.of(),
        Footprints.NONE,
        folder);
  }

  @Test
  void oneViolationOrOneFailedCheckFailsTheRun() throws IOException {
    assertThat(report(1).ok()).isTrue();
    assertThat(report(1, Finding.of("writes resume", false, "never")).ok()).isFalse();

    JsonNode json = new ObjectMapper().readTree(report(0).toJson());
    assertThat(json.get("ok").asBoolean(true)).isFalse();
    assertThat(json.at("/promises/1/examples/0").asText())
        .contains("absent although it had a value");
    assertThat(report(0).toString()).contains("ok      promise 1", "FAILED  promise 2");
  }

  @Test
  void aKeyStaysTextInTheTimeline() throws IOException {
    Report report = report(0);
    report.save();
    assertThat(report.timeline())
        .content()
        .contains("absent although")
        .doesNotContain(KEY.toUtf8());
  }
}
