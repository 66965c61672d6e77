package dev.rangefence.cli.data;

import static java.lang.Integer.parseInt;

import dev.rangefence.core.internal.Causes;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The pieces of a bulk job that one of several processes takes: every so many, from its number. */
public record Share(int number, int of) {
  public static final Share ALL = new Share(1, 1);

  /** The work on one piece. */
  @FunctionalInterface
  public interface Job {
    void run(int piece) throws IOException;
  }

  /** Reads K/N. */
  public static final class Converter implements ITypeConverter<Share> {
    @Override
    public Share convert(String text) {
      Matcher parts = Pattern.compile("([1-9][0-9]{0,2})/([1-9][0-9]{0,2})").matcher(text);
      if (!parts.matches() || parseInt(parts.group(1)) > parseInt(parts.group(2))) {
        throw new TypeConversionException("a share is K/N, with K from 1 to N, such as 2/8");
      }
      return new Share(parseInt(parts.group(1)), parseInt(parts.group(2)));
    }
  }

  boolean has(int piece) {
    return piece % of == number - 1;
  }

  /** Its own among so many. Neighbours share a storage group, so they lie far apart in the list. */
  public List<Integer> pieces(int count) {
    return IntStream.range(0, count)
        .filter(this::has)
        .boxed()
        .sorted(Comparator.comparing(Integer::reverse, Integer::compareUnsigned))
        .toList();
  }

  /** After a failure no further piece is begun. It is thrown once those under way have ended. */
  public void forEach(int count, int threads, Job job) throws IOException {
    inOrder(pieces(count), threads, job::run);
  }

  /** Like {@link #forEach}, for any items. */
  static <T> void inOrder(List<T> items, int threads, IOConsumer<T> job) throws IOException {
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (T item : items) {
        pool.execute(() -> {
          try {
            if (failure.get() == null) {
              job.accept(item);
            }
          } catch (IOException | RuntimeException | Error e) {
            failure.compareAndSet(null, Causes.unwrap(e));
          }
        });
      }
    }
    switch (failure.get()) {
      case null -> {}
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case Throwable e -> throw Causes.unchecked(e);
    }
  }

  @Override
  public String toString() {
    return number + "/" + of;
  }
}
