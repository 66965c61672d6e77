package dev.rangefence.storage.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.raft.Entry;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.engine.MemoryEngine;
import dev.rangefence.store.Guard;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Written;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** {@code format-1.txt} holds a log that 3da36f2 encoded, and the rows that it made of that log. */
final class Format1Test {
  private static final HexFormat HEX = HexFormat.of();
  private static final Command NOTHING = new Command.Changes(List.of(), List.of());

  private final Engine engine = new MemoryEngine();

  @Test
  void anOldLogMakesTheSameRowsAsItDid() throws IOException {
    TabletMachine replayed = open(engine);
    for (String[] entry : lines("entry")) {
      apply(replayed, replayed.codec().decode(HEX.parseHex(entry[1])));
    }
    Engine old = withOldRows(new MemoryEngine());

    apply(replayed, NOTHING);
    apply(open(old), NOTHING);

    assertThat(rowsOf(engine)).hasSameSizeAs(lines("row")).isEqualTo(rowsOf(old));
  }

  @Test
  void oldRowsKeepTheirRecordsAndGuardsBeforeAndAfterTheyAreConverted() throws IOException {
    withOldRows(engine);
    for (int opening = 0; opening < 2; opening++) {
      TabletMachine machine = open(engine);
      try (Records records = machine.records()) {
        assertThat(records.read(Key.of("kept"))).isEqualTo(stored(5, 2, "two"));
        assertThat(records.read(Key.of("{moved}"))).isEqualTo(stored(7, 1, "arrived"));
        assertThat(records.read(Key.of("deleted"))).isEqualTo(Stored.ABSENT);
      }
      Interval moved = Interval.at(Key.of("{moved}").position());
      Command late =
          new Command.Changes(
              List.of(Write.of(Key.of("fenced"), Version.of(new Token(5), 9), Bytes.EMPTY)),
              List.of(new Install(moved, new Guard(new Token(7), new HolderId(1)))));

      assertThat(apply(machine, late))
          .containsExactly(
              new Written(new WriteResult.Fenced(new Token(6))),
              new Installed(new InstallResult.Outranked(moved, new Token(7))));
    }
  }

  private static Stored stored(long token, int sequence, String value) {
    return new Stored(Version.of(new Token(token), sequence), Bytes.utf8(value));
  }

  private static TabletMachine open(Engine engine) throws IOException {
    TabletMachine machine = new TabletMachine(1, _ -> engine, Runnable::run, _ -> {});
    machine.open(Path.of("unused"));
    return machine;
  }

  private static List<Reply> apply(TabletMachine machine, Command command) {
    return machine
        .apply(List.of(new Entry<>(machine.appliedIndex() + 1, command)))
        .getFirst()
        .replies();
  }

  private static Engine withOldRows(Engine engine) throws IOException {
    for (String[] row : lines("row")) {
      engine.write(List.of(new Engine.Put(HEX.parseHex(row[1]), HEX.parseHex(row[2]))));
    }
    return engine;
  }

  private static Map<String, String> rowsOf(Engine engine) {
    Map<String, String> rows = new TreeMap<>();
    try (Engine.View view = engine.view()) {
      view.scan(
          new byte[0],
          new byte[] {'z'},
          (key, value) -> rows.put(HEX.formatHex(key), HEX.formatHex(value)) == null);
    }
    // No old row says when its tablet arrived, though the old log does.
    rows.keySet().removeIf(key -> key.startsWith(HEX.toHexDigits(Rows.ARRIVAL)));
    return rows;
  }

  private static List<String[]> lines(String kind) throws IOException {
    try (InputStream in = Format1Test.class.getResourceAsStream("format-1.txt")) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(kind))
          .map(line -> line.split(" ", -1))
          .toList();
    }
  }
}
