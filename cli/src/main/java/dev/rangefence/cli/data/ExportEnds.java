package dev.rangefence.cli.data;

import org.jspecify.annotations.Nullable;

/** Tells from the ends of the exports in some input whether they have all their lines. */
final class ExportEnds {
  private long lines;
  private long promised;
  private int open;
  private boolean lacksStart;
  private boolean stray;

  /** What a line says of the export that it is from. */
  record Marks(@Nullable String export, @Nullable Long keys, boolean hasVersion) {
    static Marks of(Line line) {
      return new Marks(line.export(), line.keys(), line.version() != null);
    }
  }

  void note(Marks line) {
    lines++;
    if (Line.BEGIN.equals(line.export())) {
      open++;
    } else if (Line.END.equals(line.export())) {
      Long keys = line.keys();
      lacksStart |= open == 0;
      open = Math.max(0, open - 1);
      promised += keys == null ? 0 : keys;
    } else if (line.export() == null && line.hasVersion() && open == 0) {
      stray = true;
    }
  }

  /** What is wrong with the input, once all of it has been noted. */
  @Nullable String lack() {
    if (lines == 0) {
      return "is empty, as a failed export or query leaves it";
    } else if (open > 0) {
      return "is an export that was cut short";
    } else if (lacksStart) {
      return "is an export that lacks its first lines";
    } else if (stray) {
      return "has an export's lines, with a \"version\", but not its first and last";
    }
    return lines < promised
        ? "is an export that lacks %d of its %d lines".formatted(promised - lines, promised)
        : null;
  }
}
