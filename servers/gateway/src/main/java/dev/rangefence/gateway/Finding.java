package dev.rangefence.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.copies.Board;
import dev.rangefence.client.copies.Sublessor;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.Raw;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What was found for one {@link ReadClause}. */
sealed interface Finding {
  Resp reply();

  List<Versioned> values();

  /** Null unless one leased copy is the whole answer. */
  Board.@Nullable Sublease sublet(Sublessor sublessor, Key name, int uses);

  /** What {@link #reply} takes beyond what is already held. */
  default long unpackedBytes() {
    return 0;
  }

  /**
   * Values count too, since the next step may reach another cluster that has the same versions. A
   * fronted key's version does not, since each read from its database has a new one (F5).
   */
  default void addTo(MessageDigest sha) {
    if (this instanceof OfPrefix listed) {
      sha.update(listed.digest.getBytes(US_ASCII));
    }
    for (Versioned each : values()) {
      long version = each.found() ? each.version().value() : 0;
      long counted = Fronted.isVersion(version) ? 1 : version;
      sha.update(ByteBuffer.allocate(12).putLong(counted).putInt(each.length()).array());
      if (each.found()) {
        sha.update(Raw.array(each.value()));
      }
    }
  }

  /** A key with no value gets a version that never holds again. */
  record OfKey(Versioned found) implements Finding {
    @Override
    public Resp reply() {
      return DataCommands.withExactVersion(Answers.of(values()));
    }

    @Override
    public List<Versioned> values() {
      return List.of(found);
    }

    @Override
    public Board.@Nullable Sublease sublet(Sublessor sublessor, Key name, int uses) {
      return sublessor.ofKey(name, found, uses);
    }
  }

  /** It is whole once it has been given the last page, and the values if it wants them. */
  final class OfPrefix implements Finding {
    private final boolean withValues;
    private final List<Listing> pages = new ArrayList<>();
    private final List<Versioned> values = new ArrayList<>();
    private String digest = "";

    OfPrefix(boolean withValues) {
      this.withValues = withValues;
    }

    /** Returns the page to add next, if any. */
    Optional<ListCursor> add(Listing page) {
      pages.add(page);
      Optional<ListCursor> next = page.next();
      digest = next.isEmpty() ? page.digest() : "";
      return next;
    }

    boolean wantsValues() {
      return withValues;
    }

    /** In the order of the keys. */
    void addValue(Versioned value) {
      values.add(value);
    }

    /** Pages stay packed until the reply, unless their values had to be read. */
    @Override
    public long unpackedBytes() {
      return withValues
          ? (long) ReadRoom.KEY_OVERHEAD_BYTES * values.size()
          : pages.stream().mapToLong(ReadRoom::unpackedBytes).sum();
    }

    @Override
    public Resp reply() {
      List<Listing.Item> items = pages.stream().flatMap(page -> page.items().stream()).toList();
      return new Resp.Array(
          List.of(
              Resp.text(digest),
              column(items, item -> new Resp.Bulk(item.key().bytes())),
              withValues
                  ? column(items, item -> DataCommands.versionOf(item.version()))
                  : new Resp.Null(),
              withValues ? column(values, it -> new Resp.Bulk(it.value())) : new Resp.Null()));
    }

    private static <T> Resp column(List<T> rows, Function<T, Resp> cell) {
      return new Resp.Array(rows.stream().map(cell).toList());
    }

    @Override
    public List<Versioned> values() {
      return values;
    }

    @Override
    public Board.@Nullable Sublease sublet(Sublessor sublessor, Key name, int uses) {
      return withValues || pages.size() > 1
          ? null
          : sublessor.ofListing(new Prefix(name), pages.getFirst(), uses);
    }
  }
}
