package example;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Snapshot;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Sets of names, each kept as the keys under a prefix. */
final class Names {
  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,128}");
  private static final int SETS_PER_STEP = 1024;

  private Names() {}

  /** A name with a slash or a brace could reach another object's keys. */
  static String checked(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("a name is 1 to 128 letters, digits, '_', '.' or '-'");
    }
    return name;
  }

  static Key keyOf(Prefix set, String name) {
    return Key.of(set.asKey().toUtf8() + checked(name));
  }

  /** The names in all these sets, in one round trip unless they are very many or very large. */
  static List<String> in(Snapshot view, List<Prefix> sets) {
    List<String> names = new ArrayList<>();
    for (int from = 0; from < sets.size(); from += SETS_PER_STEP) {
      view.listAll(sets.stream().skip(from).limit(SETS_PER_STEP).map(ListCursor::of).toList())
          .forEach(listing -> names.addAll(listing.names()));
    }
    return names;
  }
}
