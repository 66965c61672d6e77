package dev.rangefence.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.raft.Folders;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.raft.disk.Throttle;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What storage assumes of RocksDB. */
final class RocksEngineTest {
  private static final int VALUE_BYTES = 20_000;
  private static final int KEYS = 200;
  private static final byte[] COUNT = {(byte) 0xff};

  private static final long RESERVE_BYTES = 512 << 20;

  private volatile long freeBytes = Long.MAX_VALUE;
  private final DiskSpace disk = new DiskSpace(() -> freeBytes, RESERVE_BYTES);
  private final RocksEngines engines = new RocksEngines(8 << 20, disk);
  private Engine engine;
  @TempDir Path folder;

  @BeforeEach
  void open() throws IOException {
    engine = engines.open(Files.createDirectory(folder.resolve("live")));
  }

  @AfterEach
  void close() {
    engine.close();
    engines.close();
  }

  @Test
  void aCheckpointTakenDuringWritesHoldsAWholeNumberOfThemAndAllEarlierOnes() throws IOException {
    AtomicInteger written = new AtomicInteger();
    AtomicBoolean stop = new AtomicBoolean();
    write(written.incrementAndGet());
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          while (!stop.get() && written.get() < 10_000) {
            write(written.get() + 1);
            written.incrementAndGet();
          }
        });
    try (Engine copy = engines.open(Files.createDirectory(folder.resolve("copy")))) {
      for (int round = 0; round < 3; round++) {
        int before = written.get();
        copy.restore(checkpoint());
        int count = ByteBuffer.wrap(copy.get(COUNT)).getInt();
        assertThat(count).isGreaterThanOrEqualTo(before);
        for (int i = Math.max(1, count - KEYS + 1); i <= count; i++) {
          assertThat(copy.get(key(i))).isEqualTo(value(i));
        }
      }
    } finally {
      stop.set(true);
      writer.join();
    }
  }

  @Test
  void aViewOfMemoryGivesNoOlderRowAndNoAbsenceForOneThatIsOnlyOnDisk() throws IOException {
    write(1);
    checkpoint();
    assertThat(engine.get(COUNT)).endsWith(1); // This brings the older row into the cache.
    write(2);
    checkpoint();

    try (Engine.View view = engine.memoryView()) {
      assertThatThrownBy(() -> view.get(COUNT)).isInstanceOf(NotInMemoryException.class);
      assertThatThrownBy(() -> view.get(key(2))).isInstanceOf(NotInMemoryException.class);
      assertThat(engine.get(COUNT)).endsWith(2);
      assertThat(view.get(COUNT)).endsWith(2);
    }
  }

  @Test
  void aDamagedValueIsAnErrorAndNeverAnAnswer() throws IOException {
    write(1);
    engine.close();
    try (RandomAccessFile blob = new RandomAccessFile(blobs().getFirst(), "rw")) {
      blob.seek(VALUE_BYTES / 2);
      blob.writeLong(-1);
    }
    engine = engines.open(folder.resolve("live"));

    try (Engine.View view = engine.view()) {
      assertThatThrownBy(() -> view.get(key(1))).hasMessageContaining("CRC");
      assertThatThrownBy(() -> view.scan(new byte[0], COUNT, (_, _) -> true))
          .hasMessageContaining("CRC");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".blob", ".sst", "MANIFEST"})
  void aFlippedBitInACheckpointIsFound(String kind) throws IOException {
    for (int i = 0; i < 3; i++) {
      engine.write(List.of(new Engine.Put(key(i), Arrays.copyOf(value(i), 2048))));
    }
    Path file =
        Folders.list(checkpoint()).stream()
            .filter(it -> it.getFileName().toString().contains(kind))
            .findFirst()
            .orElseThrow();
    String name = file.getFileName().toString();
    engines.fileCheck().verify(name, file);
    byte[] whole = Files.readAllBytes(file);
    Path copy = folder.resolve("partial");
    // The end of a table's footer has padding that nothing reads.
    for (int at = 0; at < whole.length - (kind.equals(".sst") ? 53 : 0); at += 3) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << (at % 8));
      Files.write(copy, flipped);
      assertThatThrownBy(() -> engines.fileCheck().verify(name, copy), "byte %d", at)
          .isInstanceOf(DamagedException.class);
    }
  }

  @Test
  void aManifestOfManyBlocksPassesTheCheck() throws IOException {
    for (int i = 0; i < 12; i++) {
      engine.write(List.of(new Engine.Put(Arrays.copyOf(value(i), 3001), value(i))));
      for (Path file : Folders.list(checkpoint())) {
        engines.fileCheck().verify(file.getFileName().toString(), file);
      }
    }
    assertThat(Folders.list(checkpoint()))
        .anyMatch(it -> it.toString().contains("MANIFEST") && it.toFile().length() > 65_536);
  }

  @Test
  void aMissingValueFileIsDamageAtTheNextCheckpointAndTheNextStart() throws IOException {
    write(1);
    checkpoint();
    Files.delete(blobs().getFirst().toPath());

    assertThatThrownBy(this::checkpoint).isInstanceOf(DamagedException.class);
    engine.close();
    assertThatThrownBy(() -> engines.open(folder.resolve("live")))
        .isInstanceOf(DamagedException.class);
  }

  @Test
  @Timeout(60)
  void theSpaceOfADeletedRangeComesBackWithNoFurtherWrites() throws Exception {
    for (int i = 0; i < KEYS; i++) {
      write(i);
      if (i % 20 == 19) {
        checkpoint(); // Each makes a blob file.
      }
    }
    assertThat(blobBytes()).isGreaterThan((long) KEYS * VALUE_BYTES);

    // Every file keeps some live values, so none can simply be deleted.
    engine.write(List.of(new Engine.DeleteRange(new byte[] {1}, COUNT)));

    while (blobBytes() > KEYS * VALUE_BYTES / 2) {
      Thread.sleep(50);
    }
    assertThat(engine.get(key(5))).isEqualTo(value(5));
    assertThat(engine.get(key(6))).isNull();
  }

  @Test
  @Timeout(60)
  void theSpaceBehindOldFilesWithNoGarbageComesBackToo() throws Exception {
    for (int first = 0; first < KEYS; first += 20) {
      IntStream.range(first, first + 20).forEach(this::write);
      checkpoint();
    }
    engine.noteLiveBytes((long) KEYS * VALUE_BYTES);

    IntStream.range(60, KEYS)
        .filter(i -> i % 5 != 0)
        .forEach(i -> engine.write(List.of(new Engine.Delete(key(i)))));
    engine.noteLiveBytes(88L * VALUE_BYTES);

    while (blobBytes() > 0.8 * KEYS * VALUE_BYTES) {
      Thread.sleep(50);
    }
    assertThat(engine.get(key(6))).isEqualTo(value(6));
    assertThat(engine.get(key(66))).isNull();
  }

  @Test
  @Timeout(60)
  void onAFullDiskTheSpaceOfAFewDeletesComesBackWithNoFurtherWrites() throws Exception {
    for (int i = 0; i < KEYS; i++) {
      write(i);
      if (i % 20 == 19) {
        checkpoint();
      }
    }
    freeBytes = RESERVE_BYTES - 1;
    disk.measure();
    for (int i = 0; i < KEYS; i += 5) {
      engine.write(List.of(new Engine.Delete(key(i))));
    }
    while (blobBytes() > 0.9 * KEYS * VALUE_BYTES) {
      Thread.sleep(50);
    }
    assertThat(engine.get(key(5))).isNull();
    assertThat(engine.get(key(6))).isEqualTo(value(6));
  }

  @Test
  @Timeout(60)
  void theSpaceOfDeletedRowsComesBackWithNoFurtherWrites() throws Exception {
    for (int i = 0; i < KEYS; i++) {
      write(i);
    }
    checkpoint();
    engine.noteLiveBytes((long) KEYS * VALUE_BYTES);
    for (int i = 0; i < KEYS; i++) {
      engine.write(List.of(new Engine.Delete(key(i))));
    }
    engine.noteLiveBytes(0);

    while (blobBytes() > 0) {
      Thread.sleep(50);
    }
    assertThat(engine.get(COUNT)).isNotNull();
  }

  @Test
  @Timeout(60)
  void onAFullDiskTheSpaceOfSmallValuesComesBackThoughTheirTablesWouldNotFitTwice()
      throws Exception {
    List<byte[]> keys =
        IntStream.range(0, 4000).mapToObj(i -> ByteBuffer.allocate(4).putInt(i).array()).toList();
    keys.forEach(key -> engine.write(List.of(new Engine.Put(key, new byte[1500]))));
    checkpoint();
    freeBytes = 5 << 20;
    disk.measure();
    keys.subList(1, keys.size()).forEach(key -> engine.write(List.of(new Engine.Delete(key))));
    engine.noteLiveBytes(1504);

    while (files(".sst").stream().mapToLong(File::length).sum() > 1 << 20) {
      Thread.sleep(50);
    }
    assertThat(engine.get(keys.getFirst())).hasSize(1500);
  }

  /** With a cache that is too small for one table's filter, as it is for those of a large node. */
  @Test
  void aReadLoadsOnlyAPartOfATablesFilterAndIndex() throws IOException {
    try (RocksEngines tight = new RocksEngines(64 << 10, disk);
        Engine small = tight.open(Files.createDirectory(folder.resolve("small")))) {
      small.write(
          IntStream.range(0, 300_000)
              .<Engine.Edit>mapToObj(
                  i -> new Engine.Put(ByteBuffer.allocate(4).putInt(i).array(), COUNT))
              .toList());
      small.checkpoint(Files.createDirectory(folder.resolve("flushed")));
      long before = bytesReadByThisThread();

      for (int i = 0; i < 100; i++) {
        assertThat(small.get(ByteBuffer.allocate(4).putInt(i * 3000).array())).isEqualTo(COUNT);
      }

      assertThat((bytesReadByThisThread() - before) / 100).isLessThan(100_000);
    }
  }

  private static long bytesReadByThisThread() throws IOException {
    String first = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
    return Long.parseLong(first.substring("rchar: ".length()));
  }

  @Test
  void backgroundWorkIsHurriedOnceItFallsBehind() {
    RocksEngine rocks = (RocksEngine) engine;
    write(1);
    assertThat(rocks.unflushedBytes()).isGreaterThan(VALUE_BYTES);
    assertThat(rocks.isBehind()).isFalse();
    try (BackgroundPace pace = new BackgroundPace()) {
      long idle = pace.throttle.bytesPerSecond();
      pace.noteArrived(idle);
      pace.adjust(Duration.ofMillis(100), false);
      long busy = pace.throttle.bytesPerSecond();
      pace.adjust(Duration.ofMillis(100), true);
      assertThat(busy).isGreaterThan(idle).isLessThan(pace.throttle.bytesPerSecond());
    }
  }

  /** A thread that waits in RocksDB's own rate limiter is not one that Java knows. */
  @Test
  @Timeout(60)
  void aFlushWaitsForItsTurnOnTheMonotonicClock() throws IOException {
    AtomicBoolean waited = new AtomicBoolean();
    CompletableFuture<Void> watcher =
        CompletableFuture.runAsync(() -> {
          while (Thread.getAllStackTraces().values().stream()
              .flatMap(Stream::of)
              .noneMatch(frame -> frame.getClassName().equals(Throttle.class.getName()))) {
            LockSupport.parkNanos(1_000_000);
          }
          waited.set(true);
        });
    while (!waited.get()) {
      IntStream.range(0, KEYS).forEach(this::write);
      Folders.delete(checkpoint());
      assertThat(Thread.interrupted()).as("the test's time is up").isFalse();
    }
    assertThat(watcher).succeedsWithin(Duration.ofSeconds(10));
  }

  @Test
  void spareRoomIsGivenBackWhenAnotherProgramFillsTheDisk() {
    SpareRoom spare = new SpareRoom(folder, disk);
    spare.tend(0);
    assertThat(folder.resolve("spare-room")).isNotEmptyFile();
    freeBytes = 0;
    disk.measure();
    for (int i = 0; i < SpareRoom.PATIENT_STEPS; i++) {
      spare.tend(0);
    }
    assertThat(folder.resolve("spare-room")).exists();
    spare.tend(0);
    assertThat(folder.resolve("spare-room")).doesNotExist();
  }

  private void write(int i) {
    engine.write(
        List.of(
            new Engine.Put(key(i), value(i)),
            new Engine.Put(COUNT, ByteBuffer.allocate(4).putInt(i).array())));
  }

  private Path checkpoint() throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    engine.checkpoint(checkpoint);
    return checkpoint;
  }

  private List<File> blobs() {
    return files(".blob");
  }

  private List<File> files(String ending) {
    return List.of(
        folder
            .resolve("live")
            .resolve(RocksEngine.FOLDER)
            .toFile()
            .listFiles((_, name) -> name.endsWith(ending)));
  }

  private long blobBytes() {
    return blobs().stream().mapToLong(File::length).sum();
  }

  private static byte[] key(int i) {
    return new byte[] {(byte) (i % 5), (byte) (i % KEYS)};
  }

  private static byte[] value(int i) {
    byte[] value = new byte[VALUE_BYTES];
    new SplittableRandom(i).nextBytes(value);
    return value;
  }
}
