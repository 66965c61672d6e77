import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** A way into the cluster. A value is known by its name, which no other write uses. */
interface Door {
  String NONE = "-";

  /** The last letter of the name of a value of over 1 KiB, and of one of over 1 MiB. */
  String MEDIUM = "M";

  String LARGE = "L";

  Seen ABSENT = new Seen(NONE, "0");
  Seen DAMAGED = new Seen("damaged", NONE);

  record Seen(String name, String version) {}

  record Outcome(String word, String version) {}

  /** {@code test} is any, present or is. The last holds if the key is still as in {@code basis}. */
  record Write(String key, String name, String test, Seen basis) {
    boolean isIfAbsent() {
      return test.equals("is") && basis.equals(ABSENT);
    }
  }

  /**
   * A batch, with a name or {@link #NONE} for each key. Unless null, {@code guard} must still be as
   * in {@code basis}, and no key may begin with {@code emptyPrefix}.
   */
  record Changes(String guard, Seen basis, String emptyPrefix, Map<String, String> writes) {}

  /** Answers for the first keys that were asked for, and a listing unless it is null. */
  record View(List<Seen> answers, List<String> listed) {}

  /** Reads and lists as of one instant. Gives what each attempt saw, and none if it failed. */
  List<View> look(List<String> keys, String prefix) throws IOException;

  Outcome commit(Changes changes) throws IOException;

  /** Empty if the read failed. */
  List<Seen> read(List<String> keys) throws IOException;

  Outcome write(Write write) throws IOException;

  /** Every byte follows from the name. Most values are small, and some have about 20 KB. */
  static String valueOf(String name) {
    if (name.endsWith(MEDIUM) || name.endsWith(LARGE)) {
      int least = name.endsWith(LARGE) ? 1 << 20 : 1 << 10;
      int bytes =
          least + Math.floorMod(name.hashCode() * 7919, name.endsWith(LARGE) ? 1 << 18 : 1 << 15);
      return filled(name, bytes / (name.length() + 1) + 1);
    }
    return filled(name, name.endsWith("07") ? 1500 : 1 + Math.floorMod(name.hashCode(), 40));
  }

  /** The name so many times, or for most names as long a text that does not compress. */
  private static String filled(String name, int times) {
    String word = name + " ";
    SplittableRandom random = new SplittableRandom(name.hashCode());
    if (word.length() * times <= 1 << 10 || random.nextInt(4) == 0) {
      return word.repeat(times);
    }
    byte[] noise = new byte[word.length() * (times - 1)];
    random.nextBytes(noise);
    return word + Base64.getEncoder().encodeToString(noise).substring(0, noise.length);
  }

  static String nameOf(String value) {
    String name = value.split(" ", 2)[0];
    return value.equals(valueOf(name)) ? name : DAMAGED.name;
  }
}
