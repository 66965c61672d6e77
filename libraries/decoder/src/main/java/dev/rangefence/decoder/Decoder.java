package dev.rangefence.decoder;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/**
 * Reads values as objects, and parses each version of a key only once. It is thread-safe.
 *
 * <pre>{@code
 * Decoder<Table> tables = Decoder.of(client, Table::parse, 64 << 20);
 * Optional<Table> table = tables.get(key);
 * }</pre>
 *
 * <p>Every call reads the key as usual, and returns a kept object only if that object was parsed
 * from the very version that the read found. So it is exactly as fresh as the read, and needs no
 * invalidation.
 *
 * <p>All callers share the objects, so make them immutable. The parser runs on the caller's thread,
 * while other callers for that key wait. It must depend on the bytes alone, and must not return
 * null. What it throws reaches the caller, and is not kept.
 *
 * @param <T> what a value is parsed into
 */
public final class Decoder<T> {
  /** A tree of objects that is parsed from JSON takes up to about eight times the text. */
  private static final int ASSUMED_GROWTH = 8;

  /** The cache's node and slot, a {@link Parsed} and its version, and a key but for its bytes. */
  private static final int ENTRY_BYTES = 200;

  private record Parsed<T>(Version version, Optional<T> object, int bytes) {}

  private final RangefenceClient client;
  private final Function<Bytes, ? extends T> parser;
  private final ToLongBiFunction<Bytes, T> sizeOf;

  /** One version for each key, so that a new version inherits its key's popularity. */
  private final Cache<Key, Parsed<T>> kept;

  private Decoder(
      RangefenceClient client,
      Function<Bytes, ? extends T> parser,
      long memoryBytes,
      ToLongBiFunction<Bytes, T> sizeOf) {
    if (memoryBytes < 0) {
      throw new IllegalArgumentException("memoryBytes is negative: " + memoryBytes);
    }
    this.client = Objects.requireNonNull(client, "the client is null");
    this.parser = Objects.requireNonNull(parser, "the parser is null");
    this.sizeOf = sizeOf;
    this.kept =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(memoryBytes)
            .<Key, Parsed<T>>weigher((key, parsed) -> parsed.bytes())
            .build();
  }

  /**
   * Makes a decoder that counts each object as eight times the length of its value.
   *
   * @param client a client or a linked cache
   * @param memoryBytes the most to keep. Beyond it, the objects that are read least are dropped.
   */
  public static <T> Decoder<T> of(
      RangefenceClient client, Function<Bytes, ? extends T> parser, long memoryBytes) {
    return new Decoder<>(
        client, parser, memoryBytes, (value, object) -> (long) ASSUMED_GROWTH * value.length());
  }

  /** As {@link #of(RangefenceClient, Function, long)}, for objects whose size you know. */
  public static <T> Decoder<T> of(
      RangefenceClient client,
      Function<Bytes, ? extends T> parser,
      long memoryBytes,
      ToLongFunction<? super T> bytesOf) {
    Objects.requireNonNull(bytesOf, "bytesOf is null");
    return new Decoder<>(
        client, parser, memoryBytes, (value, object) -> bytesOf.applyAsLong(object));
  }

  /** As {@link RangefenceClient#get}. It gives nothing for a key that has no value. */
  public Optional<T> get(Key key) {
    return decode(key, client.get(key));
  }

  /** As {@link RangefenceClient#getAll(List)}: the objects are of one instant. */
  public List<Optional<T>> getAll(List<Key> keys) {
    return decodeAll(keys, client.getAll(keys));
  }

  /** Reads one key as a step of a snapshot, which this decoder's client must have begun. */
  public Optional<T> get(Snapshot view, Key key) {
    return decode(key, view.get(key));
  }

  /** Reads keys as a step of a snapshot, which this decoder's client must have begun. */
  public List<Optional<T>> getAll(Snapshot view, List<Key> keys) {
    return decodeAll(keys, view.getAll(keys));
  }

  /**
   * Decodes an answer that you have already, as from a future, or because you need its version too.
   *
   * @param answer what this decoder's client found for {@code key}
   */
  public Optional<T> decode(Key key, Versioned answer) {
    if (!answer.found()) {
      return Optional.empty();
    }
    Parsed<T> parsed = kept.getIfPresent(key);
    if (parsed != null && parsed.version().equals(answer.version())) {
      return parsed.object();
    }
    // A lower version replaces a higher one too: a cluster that is created anew may start lower.
    Parsed<T> current =
        kept.asMap()
            .compute(
                key,
                (same, old) ->
                    old != null && old.version().equals(answer.version())
                        ? old
                        : parse(key, answer));
    return Objects.requireNonNull(current).object();
  }

  /** What the kept objects are counted as, in bytes. */
  public long keptBytes() {
    kept.cleanUp();
    return kept.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  private List<Optional<T>> decodeAll(List<Key> keys, List<Versioned> answers) {
    List<Optional<T>> objects = new ArrayList<>(keys.size());
    for (Key key : keys) {
      objects.add(decode(key, answers.get(objects.size())));
    }
    return objects;
  }

  private Parsed<T> parse(Key key, Versioned answer) {
    T object = Objects.requireNonNull(parser.apply(answer.value()), "the parser returned null");
    long bytes = sizeOf.applyAsLong(answer.value(), object);
    if (bytes < 0) {
      throw new IllegalArgumentException("an object's size is negative: " + bytes);
    }
    int overhead = ENTRY_BYTES + key.length();
    int weight = (int) Math.min(bytes, Integer.MAX_VALUE - overhead) + overhead;
    return new Parsed<>(answer.version(), Optional.of(object), weight);
  }
}
