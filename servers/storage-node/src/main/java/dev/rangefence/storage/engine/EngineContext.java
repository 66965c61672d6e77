package dev.rangefence.storage.engine;

import dev.rangefence.raft.disk.DiskSpace;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import org.rocksdb.Options;
import org.rocksdb.WriteOptions;

/**
 * What the databases of one node have in common.
 *
 * @param janitor runs their {@link Reclaimer}s, one at a time
 * @param open each is in here until it is closed
 */
record EngineContext(
    Options options,
    WriteOptions writes,
    ScheduledExecutorService janitor,
    DiskSpace disk,
    BackgroundPace pace,
    ReadWatch reads,
    Set<RocksEngine> open) {}
