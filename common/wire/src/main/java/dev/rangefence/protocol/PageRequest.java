package dev.rangefence.protocol;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Names one page of a listing: the first {@code limit} keys under {@code prefix} that sort above
 * {@code after}.
 *
 * @param after a key under the prefix, or null to begin at its start
 */
public record PageRequest(Prefix prefix, @Nullable Key after, int limit) {
  public PageRequest {
    if (limit < 1 || limit > Limits.MAX_KEYS_PER_PAGE) {
      throw new IllegalArgumentException(
          "a page holds 1 to " + Limits.MAX_KEYS_PER_PAGE + " keys, not " + limit);
    }
    if (after != null && !prefix.matches(after)) {
      throw new IllegalArgumentException("the key " + after + " is not under the prefix " + prefix);
    }
  }
}
