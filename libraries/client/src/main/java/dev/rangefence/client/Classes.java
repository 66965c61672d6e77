package dev.rangefence.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Runs the client's static initializers ahead of their use. The JVM never repeats one that has
 * failed, so a moment of full heap at a path's first use would break that path for good.
 *
 * <p>It follows the names in the class files, so that no list can miss a class.
 */
final class Classes {
  /** What comes before the package {@code client}, also in a build that has relocated it. */
  private static final String ROOT =
      Classes.class.getPackageName().replaceFirst("client$", "").replace('.', '/');

  private static final Pattern USED = Pattern.compile(ROOT + "[\\w/$]+");

  private static boolean initialized;

  private Classes() {}

  static synchronized void initializeAll() {
    if (initialized) {
      return;
    }
    Queue<String> left = new ArrayDeque<>(List.of(ROOT + "client/ClientBuilder"));
    Set<String> seen = new HashSet<>(left);
    while (!left.isEmpty()) {
      String name = left.remove();
      String file = read(name);
      if (file.contains("<clinit>")) {
        initialize(name);
      }
      for (Matcher used = USED.matcher(file); used.find(); ) {
        if (seen.add(used.group())) {
          left.add(used.group());
        }
      }
    }
    initialized = true;
  }

  /** Empty where classes are no resources, as in a native image. */
  private static String read(String name) {
    try (InputStream in = Classes.class.getClassLoader().getResourceAsStream(name + ".class")) {
      return in == null ? "" : new String(in.readAllBytes(), ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void initialize(String name) {
    try {
      Class.forName(name.replace('/', '.'));
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("the client's jars are incomplete", e);
    }
  }
}
