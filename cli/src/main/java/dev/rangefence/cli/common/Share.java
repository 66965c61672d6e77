package dev.rangefence.cli.common;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** One of several processes' equal shares of a bulk job, counted from 1. */
public record Share(int number, int of) {
  public static final Share ALL = new Share(1, 1);

  /** No job has more pieces. */
  public static final int MOST = 256;

  private static final Pattern FORM = Pattern.compile("([1-9][0-9]{0,2})/([1-9][0-9]{0,2})");

  /** Reads "2/8". */
  public static final class Converter implements ITypeConverter<Share> {
    @Override
    public Share convert(String text) {
      Matcher both = FORM.matcher(text);
      if (both.matches()) {
        Share share = new Share(Integer.parseInt(both.group(1)), Integer.parseInt(both.group(2)));
        if (share.number <= share.of && share.of <= MOST) {
          return share;
        }
      }
      throw new TypeConversionException("expected a share such as 2/8, of " + MOST + " at most");
    }
  }

  /** Takes the pieces in turn, so that each share spans all groups and servers. */
  public boolean has(int piece) {
    return piece % of == number - 1;
  }

  /** Fit for a file's name. */
  @Override
  public String toString() {
    return number + "-of-" + of;
  }
}
