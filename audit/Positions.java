import dev.rangefence.core.Key;
import java.io.BufferedReader;
import java.io.InputStreamReader;

/** Prints each key of the standard input after its position, written as in the names of tablets. */
public final class Positions {
  public static void main(String[] args) {
    new BufferedReader(new InputStreamReader(System.in))
        .lines()
        .forEach(
            key -> System.out.printf("%016x\t%s%n", Key.of(key).position() ^ Long.MIN_VALUE, key));
  }
}
