import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.ProvisionalReader;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.linked.LinkedCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** The Java client or linked mode. Each read takes one of their ways of reading at random. */
record Library(RangefenceClient client) implements Door {
  @Override
  public List<Seen> read(List<String> names) {
    List<Key> keys = names.stream().map(Key::of).toList();
    try {
      if (client instanceof LinkedCache linked && Load.random(2) == 0) {
        return linked.read(
            keys,
            lent -> IntStream.range(0, lent.size()).mapToObj(i -> seen(lent.copy(i))).toList());
      }
      return Load.random(3) == 0
          ? readInPlace(keys)
          : client.getAll(keys).stream().map(Library::seen).toList();
    } catch (ReadException e) {
      return List.of();
    }
  }

  /** A key that is shown twice without being withdrawn counts as damaged. */
  static class Reader implements ValueReader {
    final Seen[] answers;

    Reader(int keys) {
      answers = new Seen[keys];
    }

    @Override
    public void found(int index, Version version, ByteBuffer value) {
      take(index, new Seen(Door.nameOf(UTF_8.decode(value).toString()), version.toString()));
    }

    @Override
    public void missing(int index) {
      take(index, ABSENT);
    }

    /** A key that was not shown counts as damaged. */
    List<Seen> shown() {
      return Arrays.stream(answers).map(seen -> seen == null ? DAMAGED : seen).toList();
    }

    private void take(int index, Seen seen) {
      answers[index] = answers[index] == null ? seen : DAMAGED;
    }
  }

  private static final class EagerReader extends Reader implements ProvisionalReader {
    EagerReader(int keys) {
      super(keys);
    }

    @Override
    public void withdrawn(int index) {
      Caller.count("values withdrawn from a provisional reader", 1);
      answers[index] = null;
    }

    @Override
    public void coming(int index, int length) {
      Caller.count("large values that were announced", 1);
    }
  }

  private List<Seen> readInPlace(List<Key> keys) {
    Reader reader = Load.random(2) == 0 ? new Reader(keys.size()) : new EagerReader(keys.size());
    try {
      client.readInPlace(keys, reader).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ReadException failed ? failed : e;
    }
    Caller.count("keys read in place", keys.size());
    return reader.shown();
  }

  @Override
  public List<View> look(List<String> keys, String prefix) {
    List<View> runs = new ArrayList<>();
    try {
      if (keys.isEmpty()) {
        return List.of(new View(List.of(), names(client.list(Prefix.of(prefix)))));
      }
      client.snapshot(view -> runInSteps(view, keys, prefix, runs));
    } catch (ReadException e) {
      return List.of();
    }
    Caller.count("functions that were run again", runs.size() - 1);
    return runs;
  }

  /** Takes two keys a step, and then pages of two. A run that is given up is kept too. */
  private static boolean runInSteps(
      Snapshot view, List<String> keys, String prefix, List<View> runs) {
    List<Seen> answers = new ArrayList<>();
    runs.add(new View(answers, null));
    for (int i = 0; i < keys.size(); i += 2) {
      List<Key> step = keys.stream().skip(i).limit(2).map(Key::of).toList();
      view.getAll(step).forEach(answer -> answers.add(seen(answer)));
    }
    List<String> listed = new ArrayList<>();
    Optional<ListCursor> next = Optional.of(ListCursor.of(Prefix.of(prefix)).limit(2));
    while (next.isPresent()) {
      Listing page = view.listPage(next.get());
      listed.addAll(names(page));
      next = page.next();
    }
    runs.set(runs.size() - 1, new View(answers, listed));
    return true;
  }

  private static List<String> names(Listing page) {
    return page.keys().stream().map(Key::toString).toList();
  }

  @Override
  public Outcome commit(Changes changes) {
    Batch batch = new Batch();
    if (changes.guard() != null) {
      batch.check(Key.of(changes.guard()), stillAs(changes.basis()));
    }
    if (changes.emptyPrefix() != null) {
      batch.checkEmpty(Prefix.of(changes.emptyPrefix()));
    }
    for (var write : changes.writes().entrySet()) {
      if (write.getValue().equals(NONE)) {
        batch.delete(Key.of(write.getKey()));
      } else {
        batch.put(Key.of(write.getKey()), Bytes.utf8(Door.valueOf(write.getValue())));
      }
    }
    return switch (client.write(batch).join()) {
      case BatchOutcome.Committed done -> new Outcome("ok", done.version().toString());
      case BatchOutcome.Conflict _ -> new Outcome("conflict", NONE);
      case BatchOutcome.Refused _ -> new Outcome("refused", NONE);
      case BatchOutcome.Unknown _ -> new Outcome("unknown", NONE);
    };
  }

  private static Condition stillAs(Seen basis) {
    return basis.equals(ABSENT)
        ? Condition.ifAbsent()
        : Condition.ifVersion(new Version(Long.parseLong(basis.version())));
  }

  static Seen seen(Versioned answer) {
    return answer.found()
        ? new Seen(Door.nameOf(answer.value().toUtf8()), answer.version().toString())
        : ABSENT;
  }

  @Override
  public Outcome write(Write write) {
    Condition condition =
        switch (write.test()) {
          case "is" -> stillAs(write.basis());
          case "present" -> Condition.ifPresent();
          default -> Condition.always();
        };
    Bytes value = write.name().equals(NONE) ? null : Bytes.utf8(Door.valueOf(write.name()));
    return outcome(client.write(Key.of(write.key()), value, condition).join());
  }

  static Outcome outcome(WriteOutcome outcome) {
    return switch (outcome) {
      case WriteOutcome.Committed(Version version) -> new Outcome("ok", version.toString());
      case WriteOutcome.Conflict _ -> new Outcome("conflict", NONE);
      case WriteOutcome.Refused _ -> new Outcome("refused", NONE);
      case WriteOutcome.Unknown _ -> new Outcome("unknown", NONE);
    };
  }
}
