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
  /** Valkey with the same callers as Rangefence has. */
  VALKEY_ALIKE(Library.JEDIS, Peers::hasValkey),
  VALKEY_LETTUCE(Library.LETTUCE, Peers::hasValkey),
  /** Its client-side caching, through a client that never waits for one query before the next. */
  VALKEY_LETTUCE_TRACKING(Library.LETTUCE_TRACKING, Peers::hasValkey),
  RANGEFENCE(Library.RANGEFENCE, () -> true),
  MEMCACHED(Library.MEMCACHED, Peers::hasMemcached),
  /** memcached with the same callers, and as many processes, as Rangefence has. */
  MEMCACHED_ALIKE(Library.MEMCACHED, Peers::hasMemcached),

  POSTGRES(Library.JDBC, LocalPostgres::available);

  public final Library library;

  @SuppressWarnings("ImmutableEnumChecker") // A method reference, with no state.
  public final BooleanSupplier installed;

  Contender(Library library, BooleanSupplier installed) {
    this.library = library;
    this.installed = installed;
  }

  /** Whether it is a peer that is run like Rangefence, and not in its own best form. */
  public boolean isAlike() {
    return this == VALKEY_ALIKE || this == MEMCACHED_ALIKE;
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
