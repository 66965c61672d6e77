package dev.rangefence.launcher;

import dev.rangefence.core.Address;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads the values of flags as people write them. */
public final class Converters {
  private static final Pattern QUANTITY =
      Pattern.compile("([0-9]{1,18}(?:\\.[0-9]{1,9})?) ?([a-z]*)");
  private static final Map<String, Long> NANOS =
      Map.of(
          "ms", Duration.ofMillis(1).toNanos(),
          "s", Duration.ofSeconds(1).toNanos(),
          "m", Duration.ofMinutes(1).toNanos(),
          "min", Duration.ofMinutes(1).toNanos(),
          "h", Duration.ofHours(1).toNanos(),
          "d", Duration.ofDays(1).toNanos());
  private static final Map<String, Long> BYTES =
      Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);

  private Converters() {}

  public static void register(CommandLine root) {
    root.registerConverter(Duration.class, Converters::duration)
        .registerConverter(Boolean.class, Converters::truth)
        .registerConverter(Boolean.TYPE, Converters::truth)
        .registerConverter(Address.class, Converters::address);
  }

  static Duration duration(String text) {
    return Duration.ofNanos(quantity(text, text, NANOS, "a time such as 500ms, 5s, 2m or 1h"));
  }

  static boolean truth(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "true", "on", "yes", "1" -> true;
      case "false", "off", "no", "0" -> false;
      default -> throw new TypeConversionException("expected on or off, not '" + text + "'");
    };
  }

  private static Address address(String text) {
    try {
      return Address.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  /** Reads a size such as {@code 512m} or {@code 10GiB}. Each unit is 1,024 of the one before. */
  public static final class Size implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      String plain = text.strip().replaceFirst("(?i)(?<=[kmgt])ib?$|b$", "");
      return quantity(text, plain, BYTES, "a size such as 512m or 10g");
    }
  }

  private static long quantity(String text, String plain, Map<String, Long> units, String wanted) {
    Matcher parts = QUANTITY.matcher(plain.strip().toLowerCase(Locale.ROOT));
    Long unit = parts.matches() ? units.get(parts.group(2)) : null;
    if (unit == null) {
      throw new TypeConversionException("expected " + wanted + ", not '" + text + "'");
    }
    BigDecimal amount = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unit));
    // Half the range, so that a time can be added to a clock's reading.
    if (amount.compareTo(BigDecimal.valueOf(Long.MAX_VALUE / 2)) > 0) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return amount.longValue();
  }
}
