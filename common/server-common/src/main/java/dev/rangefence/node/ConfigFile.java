package dev.rangefence.node;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of {@code name = value} lines and {@code #} comments, in UTF-8. A name's case does not
 * count, and {@code _} stands for {@code -}. A value runs to a comment or its line's end, and may
 * be quoted. Java's properties format would eat backslashes and let a repeated name pass in
 * silence.
 */
public final class ConfigFile {
  private static final Pattern SETTING = Pattern.compile("-{0,2}(\\w[\\w-]*)\\h*[=:](.*)");
  private static final Pattern QUOTED = Pattern.compile("\\h*([\"'])(.*?)\\1(\\h+#.*)?");
  private static final Pattern COMMENT = Pattern.compile("(?<!\\h)\\h+#.*");

  /** A value, and the line that it stands on. */
  public record Setting(String value, int line) {}

  private ConfigFile() {}

  /** Messages never quote a line, which may hold a password. */
  public static Map<String, Setting> read(Path file) {
    Map<String, Setting> settings = new LinkedHashMap<>();
    List<String> lines = lines(file);
    for (int number = 1; number <= lines.size(); number++) {
      String line = lines.get(number - 1).replaceAll("^[\\h\uFEFF]+|(?<!\\h)\\h+$", "");
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String place = file + ", line " + number + ": ";
      Matcher setting = SETTING.matcher(line);
      if (!setting.matches()) {
        throw new IllegalArgumentException(place + "expected 'name = value'");
      }
      String name = setting.group(1).toLowerCase(Locale.ROOT).replace('_', '-');
      Setting earlier = settings.put(name, new Setting(valueOf(setting.group(2)), number));
      if (earlier != null) {
        throw new IllegalArgumentException(
            place + "'" + name + "' is already set on line " + earlier.line());
      }
    }
    return settings;
  }

  private static String valueOf(String written) {
    Matcher quoted = QUOTED.matcher(written);
    return quoted.matches()
        ? quoted.group(2)
        : COMMENT.matcher(written).replaceFirst("").replaceFirst("^\\h+", "");
  }

  private static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException("there is no config file " + file, e);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8 text: save it as UTF-8", e);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read the config file " + file + ": " + e, e);
    }
  }

  public static void write(Path file, Map<String, String> settings) throws IOException {
    StringBuilder text = new StringBuilder();
    settings.forEach((name, value) -> {
      if (value.contains("\n")
          || value.contains("\r")
          || !valueOf('"' + value + '"').equals(value)) {
        throw new IllegalArgumentException(
            "the value of '" + name + "' cannot be written in a file");
      }
      text.append(name).append(" = \"").append(value).append("\"\n");
    });
    PrivateFiles.replace(file, text.toString());
  }
}
