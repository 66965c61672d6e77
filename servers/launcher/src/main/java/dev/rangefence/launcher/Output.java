package dev.rangefence.launcher;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Console;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prints results, for scripts and for people. */
public final class Output {
  private Output() {}

  /** Whether standard input and output are both a person's terminal. */
  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
  public static boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** Prints a record, or a list of them, as one line of JSON. */
  public static void json(Object value) throws IOException {
    System.out.write(new ObjectMapper().writeValueAsBytes(value));
    System.out.println();
  }

  /** A state as users read it. */
  public static String label(Enum<?> state) {
    return state.name().toLowerCase(Locale.ROOT);
  }

  /** Text in aligned columns. A missing value shows as a dash. */
  public static final class Table {
    private final List<List<String>> rows = new ArrayList<>();

    public Table(String... headings) {
      rows.add(List.of(headings));
    }

    public void row(@Nullable Object... cells) {
      rows.add(Arrays.stream(cells).map(cell -> Objects.toString(cell, "-")).toList());
    }

    public void print() {
      int[] widths = new int[rows.getFirst().size()];
      Arrays.setAll(widths, i -> rows.stream().mapToInt(r -> r.get(i).length()).max().orElse(0));
      StringBuilder text = new StringBuilder();
      for (List<String> row : rows) {
        for (int i = 0; i < widths.length - 1; i++) {
          text.append(row.get(i)).repeat(' ', widths[i] - row.get(i).length() + 2);
        }
        text.append(row.getLast()).append('\n');
      }
      System.out.print(text);
    }
  }
}
