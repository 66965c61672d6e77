package dev.rangefence.verify.report;

import dev.rangefence.verify.check.Verdict;
import dev.rangefence.verify.check.Violation;
import java.util.List;

/**
 * One line of a report.
 *
 * @param evidence what was measured, whether the claim held or not
 * @param examples the first few violations, each with its proof
 */
public record Finding(
    String claim, boolean ok, String evidence, int violations, List<String> examples) {
  private static final int MAX_EXAMPLES = 5;

  public static Finding of(String claim, boolean ok, String evidence) {
    return new Finding(claim, ok, evidence, ok ? 0 : 1, List.of());
  }

  static Finding of(Verdict verdict) {
    List<Violation> all = verdict.violations();
    List<String> examples = all.stream().limit(MAX_EXAMPLES).map(Violation::toString).toList();
    return new Finding(verdict.name(), verdict.ok(), verdict.evidence(), all.size(), examples);
  }
}
