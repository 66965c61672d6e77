import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.linked.LinkedCache;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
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

  /** A key that is shown twice, or not at all, counts as damaged. */
  private List<Seen> readInPlace(List<Key> keys) {
    Seen[] answers = new Seen[keys.size()];
    ValueReader reader =
        new ValueReader() {
          @Override
          public void found(int index, Version version, ByteBuffer value) {
            take(index, new Seen(Door.nameOf(UTF_8.decode(value).toString()), version.toString()));
          }

          @Override
          public void missing(int index) {
            take(index, ABSENT);
          }

          private void take(int index, Seen seen) {
            answers[index] = answers[index] == null ? seen : DAMAGED;
          }
        };
    try {
      client.readInPlace(keys, reader).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ReadException failed ? failed : e;
    }
    Caller.count("keys read in place", keys.size());
    return Arrays.stream(answers).map(seen -> seen == null ? DAMAGED : seen).toList();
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
          case "is" -> Condition.ifVersion(new Version(Long.parseLong(write.basis().version())));
          case "present" -> Condition.ifPresent();
          default -> Condition.always();
        };
    Bytes value = write.name().equals(NONE) ? null : Bytes.utf8(Door.valueOf(write.name()));
    return switch (client.write(Key.of(write.key()), value, condition).join()) {
      case WriteOutcome.Committed(Version version) -> new Outcome("ok", version.toString());
      case WriteOutcome.Conflict _ -> new Outcome("conflict", NONE);
      case WriteOutcome.Refused _ -> new Outcome("refused", NONE);
      case WriteOutcome.Unknown _ -> new Outcome("unknown", NONE);
    };
  }
}
