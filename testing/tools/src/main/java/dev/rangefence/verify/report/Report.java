package dev.rangefence.verify.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.rangefence.verify.check.Verdict;
import dev.rangefence.verify.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The result of a run.
 *
 * @param verdicts one for each promise, in order
 * @param checks what the scenario itself requires
 * @param figures measurements that decide nothing, by names that carry their units
 * @param folder where the timeline goes
 */
public record Report(
    String scenario,
    History history,
    List<Verdict> verdicts,
    List<Finding> checks,
    Map<String, Number> figures,
    Footprints footprints,
    Path folder) {

  public boolean ok() {
    return Stream.concat(promises().stream(), checks.stream()).allMatch(Finding::ok);
  }

  public List<Finding> promises() {
    return verdicts.stream().map(Finding::of).toList();
  }

  public Path timeline() {
    return folder.resolve("timeline.html");
  }

  /** Writes the timeline, and this report as JSON beside it. */
  public void save() throws IOException {
    Files.createDirectories(folder);
    Files.writeString(timeline(), Timeline.of(this));
    Files.writeString(folder.resolve("report.json"), toJson());
  }

  public String toJson() {
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode json = mapper.createObjectNode().put("ok", ok()).put("scenario", scenario);
    json.put("operations", history.operations().size());
    json.set("promises", mapper.valueToTree(promises()));
    json.set("checks", mapper.valueToTree(checks));
    json.set("figures", mapper.valueToTree(figures));
    json.set("peaks", mapper.valueToTree(footprints.peaksByRole()));
    return json.put("timeline", timeline().toString()).toPrettyString();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    List<Finding> promises = promises();
    for (int i = 0; i < promises.size(); i++) {
      append(text, "promise " + (i + 1) + ", ", promises.get(i));
    }
    checks.forEach(check -> append(text, "", check));
    figures.forEach((name, value) -> text.append("        " + name + " = " + value + "\n"));
    text.append(footprints.table().indent(8));
    return text + "%s %s. Timeline: %s".formatted(scenario, ok() ? "passed" : "FAILED", timeline());
  }

  /** Adds the lines of one finding. */
  public static void append(StringBuilder text, String label, Finding finding) {
    text.append(finding.ok() ? "ok      " : "FAILED  ");
    text.append(label + finding.claim() + " (" + finding.evidence() + ")\n");
    finding.examples().forEach(example -> text.append(example.indent(10)));
    if (finding.violations() > Math.max(1, finding.examples().size())) {
      text.append("          " + finding.violations() + " violations in all\n");
    }
  }
}
