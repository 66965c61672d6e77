package dev.rangefence.cli.data;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.cli.common.KeyArgument;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Utf8;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a prefix's keys, some thousands at a time, so that any number of them fits its heap. */
@Command(name = "list", description = "Print the keys under a prefix, in order.")
public final class ListCommand extends TargetedCommand {
  private static final int KEYS_PER_SNAPSHOT = 10_000;

  @Parameters(paramLabel = "PREFIX", description = "The keys' first bytes, with a whole {tag}.")
  private String prefix;

  @Option(names = "--after", paramLabel = "KEY", description = "Begin above this key.")
  private @Nullable String after;

  @Option(names = "--limit", paramLabel = "N", description = "Print at most this many keys.")
  private long limit = Long.MAX_VALUE;

  @Option(names = "--json", description = "Print an array of keys and their versions.")
  private boolean json;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "How long to try each 10,000 keys (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  /** Keys of one instant, and where the listing goes on, if it does. */
  private record Part(List<Listing.Item> items, @Nullable ListCursor next) {}

  /** Where items go. */
  private interface Printer {
    void print(Listing.Item item) throws IOException;
  }

  @Override
  protected void run() throws IOException {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be at least 1");
    }
    ListCursor whole = ListCursor.of(new Prefix(KeyArgument.parse(prefix)));
    ListCursor first = after == null ? whole : whole.after(KeyArgument.parse(after));
    OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
    if (json) {
      // Never closed, which would complete the array of a listing that has failed.
      JsonGenerator array = new ObjectMapper().createGenerator(out);
      array.writeStartArray();
      list(first, item -> array.writeObject(Line.of(item.key(), item.version())));
      array.writeEndArray();
      array.writeRaw('\n');
      array.flush();
    } else {
      list(first, item -> out.write(Utf8.encode(Line.printable(item.key()) + "\n")));
      out.flush();
    }
  }

  private void list(ListCursor first, Printer printer) throws IOException {
    RangefenceClient client = target.client(timeout);
    ListCursor next = first;
    long left = limit;
    while (next != null && left > 0) {
      ListCursor start = next;
      int wanted = (int) Math.min(left, KEYS_PER_SNAPSHOT);
      Part part = client.snapshot(view -> read(view::listPage, start, wanted));
      for (Listing.Item item : part.items()) {
        printer.print(item);
      }
      left -= part.items().size();
      next = part.next();
    }
  }

  private static Part read(Function<ListCursor, Listing> pages, ListCursor start, int wanted) {
    List<Listing.Item> items = new ArrayList<>();
    ListCursor next = start;
    while (next != null && items.size() < wanted) {
      Listing page =
          pages.apply(next.limit(Math.min(wanted - items.size(), Limits.MAX_KEYS_PER_PAGE)));
      items.addAll(page.items());
      next = page.next().orElse(null);
    }
    return new Part(items, next);
  }
}
