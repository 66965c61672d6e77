package dev.rangefence.gateway;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The users who may send Redis's own writes. A {@code SET} that is late or resent has the same
 * bytes as a new one. So a gateway can only run them all, as Redis does, or refuse them all.
 *
 * @param users empty if {@code everyone} may
 */
public record PlainWriters(boolean everyone, Set<String> users) {
  /** The setting's name, and its value for nobody. */
  public static final String SETTING = "plain-writes";

  public static final String NONE = "none";

  private static final String EVERYONE = "*";

  /** Takes {@code none}, {@code *}, or users' names with commas between them. */
  public static PlainWriters parse(String setting) {
    Set<String> words =
        Arrays.stream(setting.split(",", -1)).map(String::strip).collect(Collectors.toSet());
    if (words.equals(Set.of(NONE)) || words.equals(Set.of(EVERYONE))) {
      return new PlainWriters(words.contains(EVERYONE), Set.of());
    } else if (words.stream().anyMatch(word -> word.equals(NONE) || !word.matches("[^*\\s]+"))) {
      throw new IllegalArgumentException(
          SETTING + " takes none, *, or users' names such as shop,batch, not '" + setting + "'");
    }
    return new PlainWriters(false, Set.copyOf(words));
  }

  /** Throws if it names users although nobody logs in, so that none of them could ever write. */
  public void requireUsableWith(boolean tls) {
    if (!tls && !users.isEmpty()) {
      throw new IllegalArgumentException(
          SETTING + " names users, but without --tls nobody logs in: give none or *");
    }
  }

  boolean include(String user) {
    return everyone || users.contains(user);
  }
}
