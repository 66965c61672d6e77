package dev.rangefence.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.raft.Folders;
import dev.rangefence.raft.disk.DamagedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentLogTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final int SECTOR_BYTES = 512;

  @TempDir Path folder;

  /** What the log must hold. It may hold older entries too. */
  private final NavigableMap<Long, LogRecord> expected = new TreeMap<>();

  private Random random = new Random(0);
  private SegmentLog log;
  private long nextIndex = 1;
  private long term = 1;
  private long snapshotIndex;

  @BeforeEach
  void open() throws IOException {
    log = new SegmentLog(folder, SEGMENT_BYTES, snapshotIndex, Runnable::run);
  }

  @AfterEach
  void close() throws IOException {
    log.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void keepsWhatWasAppendedThroughTruncationsRestartsAndTornWrites(long seed) throws IOException {
    random = new Random(seed);
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(20)) {
        case 0, 1 -> replaceTail();
        case 2, 3 -> dropHead();
        case 4 -> reopen();
        case 5, 6 -> losePowerDuringAnAppend();
        case 7 -> skipAhead();
        default -> append(1 + random.nextInt(3));
      }
      assertThat(log.lastIndex()).isEqualTo(nextIndex - 1);
    }
    reopen();
  }

  @Test
  void takesNoMoreRoomOnceItIsBeingTrimmed() throws IOException {
    for (int i = 0; i < 400; i++) {
      append(1);
      log.dropBefore(Math.max(1, nextIndex - 10));
    }
    assertThat(Folders.list(folder)).hasSizeLessThan(8);
  }

  @Test
  void aLongLogIsReadOnlyFromShortlyBeforeItsSnapshot() throws IOException {
    for (int i = 0; i < 600; i++) {
      append(1);
    }
    snapshotIndex = 500;
    replaceTail();
    log.close();
    Path oldest = Folders.list(folder).getFirst();
    Files.write(oldest, new byte[] {1, 2, 3});

    expected.headMap(470L).clear();
    reopen();
    assertThat(log.firstIndex()).isBetween(300L, 470L);

    int files = Folders.list(folder).size();
    for (int i = 0; i < 100; i++) {
      append(1);
    }
    assertThat(oldest).doesNotExist();
    assertThat(Folders.list(folder)).hasSizeLessThanOrEqualTo(files + 1);
    reopen();
  }

  @Test
  void aLogThatWasLongOnceGivesItsRoomBack() throws IOException {
    for (int i = 0; i < 600; i++) {
      append(1);
      log.dropBefore(i < 300 ? 1 : nextIndex - 3);
    }
    assertThat(Folders.list(folder).stream().mapToLong(file -> file.toFile().length()).sum())
        .isLessThan(2 * SEGMENT_BYTES);
  }

  @Test
  void aChangedByteInAnyEntryButTheLastIsDamage() throws IOException {
    for (int i = 0; i < 20; i++) {
      append(1);
    }
    log.close();
    // A log that lacks its first entry looks trimmed. It is caught by not fitting its snapshot.
    for (LogRecord record : expected.subMap(2L, nextIndex - 1).values()) {
      for (Path file : Folders.list(folder)) {
        byte[] good = Files.readAllBytes(file);
        int at = find(record.data(), good);
        if (at >= 0) {
          byte[] bad = good.clone();
          bad[at + random.nextInt(record.data().remaining())] ^= 1;
          Files.write(file, bad);
          assertThatThrownBy(this::open).isInstanceOf(DamagedException.class);
          Files.write(file, good);
        }
      }
    }
    reopen();
  }

  @Test
  void aMissingFileIsDamage() throws IOException {
    for (int i = 0; i < 40; i++) {
      append(1);
    }
    log.close();
    Files.delete(Folders.list(folder).get(1));
    assertThatThrownBy(this::open)
        .isInstanceOf(DamagedException.class)
        .hasMessageContaining("missing");
  }

  @Test
  void rotIsNoticedWhenAnEntryIsRead() throws IOException {
    append(1);
    Path file = Folders.list(folder).getFirst();
    byte[] bytes = Files.readAllBytes(file);
    bytes[Framing.HEADER_BYTES] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> log.read(1)).isInstanceOf(DamagedException.class);
  }

  private void append(int count) throws IOException {
    List<LogRecord> batch = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] data = new byte[16 + random.nextInt(9000)];
      random.nextBytes(data);
      batch.add(new LogRecord(nextIndex++, term, random.nextInt(10) == 0, ByteBuffer.wrap(data)));
    }
    log.append(batch);
    batch.forEach(record -> expected.put(record.index(), record));
  }

  private void replaceTail() throws IOException {
    nextIndex -= random.nextInt(Math.min(expected.size(), 30) + 1);
    expected.tailMap(nextIndex).clear();
    log.dropAfter(nextIndex - 1);
    term++;
    append(1);
  }

  private void dropHead() throws IOException {
    long first = nextIndex - random.nextInt(expected.size() + 1);
    log.dropBefore(first);
    snapshotIndex = first - 1;
    expected.headMap(first).clear();
  }

  private void skipAhead() throws IOException {
    nextIndex += 1 + random.nextInt(100);
    expected.clear();
    log.dropBefore(nextIndex);
    append(1);
  }

  /** Some sectors of the last batch never reach the disk, in any order. */
  private void losePowerDuringAnAppend() throws IOException {
    append(1);
    Map<Path, byte[]> before = new HashMap<>();
    for (Path file : Folders.list(folder)) {
      before.put(file, Files.readAllBytes(file));
    }
    long first = nextIndex;
    append(3);
    log.close();
    for (Path file : Folders.list(folder)) {
      byte[] now = Files.readAllBytes(file);
      int data = find(expected.get(first).data(), now);
      if (data >= 0) {
        int start = data - Framing.HEADER_BYTES;
        int size = expected.tailMap(first).values().stream().mapToInt(Framing::sizeOf).sum();
        int certainlyLost = random.nextInt(size) / SECTOR_BYTES * SECTOR_BYTES;
        byte[] old = Arrays.copyOf(before.getOrDefault(file, new byte[0]), now.length);
        for (int at = 0; at < size; at += SECTOR_BYTES) {
          if (at == certainlyLost || random.nextInt(8) == 0) {
            System.arraycopy(old, start + at, now, start + at, SECTOR_BYTES);
          }
        }
        Files.write(file, now);
      }
    }
    nextIndex = first;
    expected.tailMap(first).clear();
    reopen();
  }

  private void reopen() throws IOException {
    log.close();
    open();
    assertThat(log.lastIndex()).isEqualTo(nextIndex - 1);
    for (LogRecord record : expected.values()) {
      assertThat(log.read(record.index())).contains(record);
    }
    assertThat(log.controlRecords())
        .containsAll(expected.values().stream().filter(LogRecord::control).toList());
  }

  /** Returns where {@code data} is the first record of a batch in {@code file}, or -1. */
  private static int find(ByteBuffer data, byte[] file) {
    for (int at = Framing.HEADER_BYTES; at + 16 <= file.length; at += Framing.BLOCK_BYTES) {
      if (ByteBuffer.wrap(file, at, 16).equals(data.slice(0, 16))) {
        return at;
      }
    }
    return -1;
  }
}
