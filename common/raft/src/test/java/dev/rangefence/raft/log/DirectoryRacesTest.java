package dev.rangefence.raft.log;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.testkit.Races;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** The log's thread rewrites a tail while others look entries up. */
final class DirectoryRacesTest {
  @Test
  void anEntryIsTheOldOneOrTheNewOneButNeverMissing() {
    Races.explore(() -> {
      Directory directory = Races.shared(new Directory());
      directory.put(record(1, 1), null, 0);
      directory.put(record(2, 1), null, 1);
      Races.run(
          () -> directory.put(record(2, 2), null, 2),
          () -> {
            Directory.Place place = directory.find(2);
            require(place != null && place.offset() == place.term(), "the place is whole");
          });
    });
  }

  private static LogRecord record(long index, long term) {
    return new LogRecord(index, term, false, ByteBuffer.allocate(0));
  }
}
