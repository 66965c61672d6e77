package dev.rangefence.storage.engine;

import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.raft.disk.FileCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

/** Opens RocksDB databases that share one node's memory and background threads. */
public final class RocksEngines implements Engine.Opener, AutoCloseable {
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int SMALLEST_BLOB_BYTES = 2048;
  private static final int LEAST_MEMTABLE_BYTES = 2 << 20;
  private static final int MOST_MEMTABLE_BYTES = 32 << 20;

  /** A full disk's reserve must hold every replica's last flush, and then a few files more. */
  private static final int MEMTABLES_IN_RESERVE = 16;

  /** For each database. By default every file that was ever read stays open. */
  private static final int MAX_OPEN_FILES = 1024;

  private static final Duration WATCH_PAUSE = Duration.ofMillis(100);

  static {
    RocksDB.loadLibrary();
  }

  private final Cache blocks;
  private final Filter bloom = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final Options options;

  /** The Raft log is the write-ahead log. */
  private final WriteOptions writes = new WriteOptions().setDisableWAL(true);

  private final ScheduledExecutorService janitor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("reclaimer").daemon().factory());

  private final ScheduledExecutorService watcher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("engine-watcher").daemon().factory());
  private final BackgroundPace pace = new BackgroundPace();
  private final Set<RocksEngine> open = ConcurrentHashMap.newKeySet();
  private final ReadWatch reads = new ReadWatch();
  private final DiskSpace disk;

  /** The engines' folders must be on {@code disk}. */
  public RocksEngines(long cacheBytes, DiskSpace disk) {
    this.disk = disk;
    int memtableBytes =
        Math.clamp(
            disk.reserveBytes() / MEMTABLES_IN_RESERVE, LEAST_MEMTABLE_BYTES, MOST_MEMTABLE_BYTES);
    blocks = new LRUCache(cacheBytes);
    options =
        new Options()
            .setCreateIfMissing(true)
            // A large value is written once, to a blob file, and compactions move only its key.
            .setEnableBlobFiles(true)
            .setMinBlobSize(SMALLEST_BLOB_BYTES)
            .setBlobFileSize(memtableBytes)
            .setTargetFileSizeBase(2L * memtableBytes)
            .setMaxOpenFiles(MAX_OPEN_FILES)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setWriteBufferSize(memtableBytes)
            .setMaxWriteBufferNumber(4)
            .setMaxBackgroundJobs(4)
            // Every write looks for its key's head first, and seldom finds it in a memtable.
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.02)
            // The log shares the disk, and its syncs must not queue behind a whole file.
            .setListeners(List.of(pace))
            .setBytesPerSync(256 << 10)
            .setStrictBytesPerSync(true)
            // Every snapshot copies the manifest, which by default grows to 1 GiB. With this it is
            // rewritten at six times its least size.
            .setMaxManifestFileSize(1 << 20)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(2 << 20)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(blocks)
                    .setCacheIndexAndFilterBlocks(true)
                    // A whole filter or index takes megabytes, and is soon evicted by another.
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true)
                    .setFilterPolicy(bloom));
    watch(() -> reads.look(WATCH_PAUSE));
    watch(() -> pace.adjust(WATCH_PAUSE, open.stream().anyMatch(RocksEngine::isBehind)));
  }

  /** The folders below {@code root} that hold an engine. */
  public static List<Path> findBelow(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(path -> Files.isDirectory(path.resolve(RocksEngine.FOLDER))).toList();
    }
  }

  @Override
  public Engine open(Path folder) throws IOException {
    RocksEngine engine =
        new RocksEngine(
            folder, new EngineContext(options, writes, janitor, disk, pace, reads, open));
    open.add(engine);
    addBackgroundThreads();
    return engine;
  }

  /**
   * RocksDB's pools belong to the process, and it sizes them for one database. A flush waits for
   * the disk all the way, so one thread cannot keep up with several.
   */
  private void addBackgroundThreads() {
    Env.getDefault()
        .incBackgroundThreadsIfNeeded(open.size(), Priority.HIGH)
        .incBackgroundThreadsIfNeeded(open.size(), Priority.LOW);
  }

  @Override
  public boolean readsHang() {
    return reads.isHanging();
  }

  @Override
  public FileCheck fileCheck() {
    return RocksFiles::verify;
  }

  /** Keeps {@link SpareRoom} in {@code folder} from now on. */
  public void keepSpareRoomIn(Path folder) {
    SpareRoom spare = new SpareRoom(folder, disk);
    watch(() -> spare.tend(open.stream().mapToLong(RocksEngine::unflushedBytes).sum()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It runs until the executor is closed.
  private void watch(Runnable step) {
    watcher.scheduleWithFixedDelay(step, 0, WATCH_PAUSE.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Every engine must be closed first. */
  @Override
  public void close() {
    watcher.close();
    janitor.close();
    writes.close();
    options.close();
    pace.close();
    bloom.close();
    blocks.close();
  }
}
