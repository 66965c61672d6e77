package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.Library;
import dev.rangefence.postgres.LocalPostgres;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A system under test. They run in this order, since Valkey's result sets the common load. */
public enum Contender {
  VALKEY(Library.JEDIS, Peers::hasValkey),
  /** Valkey with its client-side caching. */
  VALKEY_TRACKING(Library.JEDIS_TRACKING, Peers::hasValkey),
  VALKEY_LETTUCE(Library.LETTUCE, Peers::hasValkey),
  RANGEFENCE(Library.RANGEFENCE, () -> true),
  MEMCACHED(Library.MEMCACHED, Peers::hasMemcached),
  POSTGRES(Library.JDBC, LocalPostgres::available);

  public final Library library;

  @SuppressWarnings("ImmutableEnumChecker") // A method reference, with no state.
  public final BooleanSupplier installed;

  Contender(Library library, BooleanSupplier installed) {
    this.library = library;
    this.installed = installed;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Reads a name as the reports print it. */
  public static final class Converter implements ITypeConverter<Contender> {
    @Override
    public Contender convert(String text) {
      return Arrays.stream(values())
          .filter(contender -> contender.toString().equalsIgnoreCase(text.strip()))
          .findFirst()
          .orElseThrow(() ->
              new TypeConversionException(
                  "expected one of " + Arrays.toString(values()) + ", not '" + text + "'"));
    }
  }
}
