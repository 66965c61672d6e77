package dev.rangefence.gateway;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a connection has watched.
 *
 * @param stamps of those of the keys that have no value
 */
record Watches(Map<Key, Version> keys, Map<Key, Version> stamps, Map<Prefix, Listing> prefixes) {
  static final Watches NONE = new Watches(Map.of(), Map.of(), Map.of());

  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  record Stored(List<Item> keys, List<Item> stamps, List<Page> prefixes) {}

  record Item(Key key, long version) {}

  record Page(Key prefix, List<Item> items) {}

  boolean isEmpty() {
    return keys.isEmpty() && prefixes.isEmpty();
  }

  Set<Long> positions() {
    return Stream.concat(keys.keySet().stream(), prefixes.keySet().stream().map(Prefix::asKey))
        .map(Key::position)
        .collect(Collectors.toSet());
  }

  /** Those of its keys and prefixes that pass, and that {@code others} lacks. */
  Watches beyond(Watches others, Predicate<Key> test) {
    Watches rest = copy();
    rest.keys.keySet().removeIf(key -> others.keys.containsKey(key) || !test.test(key));
    rest.stamps.keySet().retainAll(rest.keys.keySet());
    rest.prefixes
        .keySet()
        .removeIf(it -> others.prefixes.containsKey(it) || !test.test(it.asKey()));
    return rest;
  }

  /** Whether it has every key and prefix of {@code others}. */
  boolean covers(Watches others) {
    return others.beyond(this, _ -> true).isEmpty();
  }

  /** Whether both can hold at once. */
  boolean agreeWith(Watches others) {
    return agree(keys, others.keys)
        && agree(stamps, others.stamps)
        && prefixes.entrySet().stream()
            .allMatch(mine ->
                others
                    .prefixes
                    .getOrDefault(mine.getKey(), mine.getValue())
                    .items()
                    .equals(mine.getValue().items()));
  }

  private static boolean agree(Map<Key, Version> some, Map<Key, Version> others) {
    return some.entrySet().stream()
        .allMatch(it -> others.getOrDefault(it.getKey(), it.getValue()).equals(it.getValue()));
  }

  Watches plus(Watches others) {
    Watches all = copy();
    all.keys.putAll(others.keys);
    all.stamps.putAll(others.stamps);
    all.prefixes.putAll(others.prefixes);
    return all;
  }

  private Watches copy() {
    return new Watches(new HashMap<>(keys), new HashMap<>(stamps), new HashMap<>(prefixes));
  }

  Bytes encode() {
    List<Page> pages =
        prefixes.entrySet().stream().map(it -> pageOf(it.getKey(), it.getValue())).toList();
    return Bytes.wrap(CODEC.encode(new Stored(itemsOf(keys), itemsOf(stamps), pages)));
  }

  private static List<Item> itemsOf(Map<Key, Version> versions) {
    return versions.entrySet().stream()
        .map(it -> new Item(it.getKey(), it.getValue().value()))
        .toList();
  }

  private static Page pageOf(Prefix prefix, Listing listing) {
    return new Page(
        prefix.asKey(),
        listing.items().stream().map(it -> new Item(it.key(), it.version().value())).toList());
  }

  static Watches decode(Bytes bytes) {
    Stored stored = CODEC.decode(bytes.asBuffer());
    Watches all = NONE.copy();
    stored.keys.forEach(item -> all.keys.put(item.key, new Version(item.version)));
    stored.stamps.forEach(item -> all.stamps.put(item.key, new Version(item.version)));
    for (Page page : stored.prefixes) {
      Prefix prefix = new Prefix(page.prefix);
      List<Listing.Item> items =
          page.items.stream().map(it -> new Listing.Item(it.key, new Version(it.version))).toList();
      all.prefixes.put(prefix, new Listing(ListCursor.of(prefix), items, false));
    }
    return all;
  }
}
