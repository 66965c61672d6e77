package dev.rangefence.verify.check;

import java.util.List;

/**
 * What one checker made of a history.
 *
 * @param evidence what was examined, so that a pass on nothing shows as such
 */
public record Verdict(String name, String evidence, List<Violation> violations) {
  public boolean ok() {
    return violations.isEmpty();
  }
}
