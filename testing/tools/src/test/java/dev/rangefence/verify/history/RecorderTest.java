package dev.rangefence.verify.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Condition;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.verify.history.Operation.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecorderTest {
  private static final Key KEY = Key.of("a");

  private final Recorder recorder = new Recorder(SystemClock.INSTANCE, 7);

  @Test
  void aWriteIsInDoubtUntilItReturns() {
    CompletableFuture<WriteOutcome> write = new CompletableFuture<>();
    recorder.put("c", KEY, 100, Condition.ifPresent(), _ -> write);
    assertThat(recorder.history().operations())
        .extracting(Operation::outcome)
        .containsExactly(Outcome.UNKNOWN);

    write.complete(new WriteOutcome.Committed(new Version(5)));

    assertThat(recorder.history().operations())
        .singleElement()
        .returns(Outcome.OK, Operation::outcome)
        .returns(5L, Operation::version)
        .returns(Operation.IF_PRESENT, Operation::condition);
  }

  @Test
  void damagedBytesAndAnotherKeysAreNotTakenForAValue() {
    byte[] flipped = Values.make(KEY, 3, 100).toByteArray();
    flipped[50] ^= 1;
    for (Bytes value :
        List.of(
            Values.make(KEY, 3, 100),
            Values.make(Key.of("b"), 3, 100),
            Bytes.wrap(flipped),
            Bytes.EMPTY)) {
      recorder.read(
          "c", List.of(KEY), () -> completedFuture(List.of(new Versioned(value, new Version(1)))));
    }
    assertThat(recorder.history().operations())
        .extracting(Operation::value)
        .containsExactly(3L, Values.GARBLED, Values.GARBLED, Values.GARBLED);
  }

  @Test
  void aHistorySurvivesItsFileAndAShortFileIsRefused(@TempDir Path folder) throws IOException {
    recorder.note(Event.Kind.FAULT, "kill cache-1");
    recorder.read("c", List.of(KEY), () -> CompletableFuture.failedFuture(new IOException()));
    recorder.delete("c", KEY, Condition.always(), CompletableFuture::new);
    Path file = folder.resolve("history.gz");

    HistoryFile.write(recorder.history(), file);
    assertThat(HistoryFile.read(file)).isEqualTo(recorder.history());

    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 3));
    assertThatThrownBy(() -> HistoryFile.read(file)).hasMessageContaining("cut short");
  }
}
