package dev.rangefence.launcher.roles;

import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.Converters;
import dev.rangefence.storage.StorageNode;
import dev.rangefence.storage.StorageSettings;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link StorageNode}. */
@Command(name = "storage", description = "Run a storage node.")
public final class StorageCommand extends MemberCommand {
  private static final StorageSettings DEFAULTS = StorageSettings.defaults(Path.of(""));

  /** RocksDB's write buffers for four replicas, and a heap for the bounded queues. */
  private static final long LEAST_BYTES = 768 << 20;

  private static final long HEAP_BYTES = 768 << 20;

  @Mixin private DataOption data;

  @Option(
      names = "--split-size",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      description = "The size above which a tablet splits (default: ${DEFAULT-VALUE} bytes).")
  private long splitBytes = DEFAULTS.splitBytes();

  @Option(
      names = "--block-cache",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      description = "Memory for recently read records (default: ${DEFAULT-VALUE} bytes).")
  private long cacheBytes = Math.min(DEFAULTS.cacheBytes(), MachineMemory.bytes() / 16);

  /** Set by a local cluster that has faults. Dropped guards refuse writes, so it risks no data. */
  @Option(names = "--fault-testing", hidden = true)
  private boolean faultTesting;

  public StorageCommand() {
    super(Role.STORAGE, 7100);
  }

  @Override
  Starter prepare() {
    Path folder = data.folder();
    settings(folder);
    MachineMemory.require(
        "a storage node", "--block-cache", cacheBytes, bytes -> bytes + LEAST_BYTES);
    HeapLimit.aimFor(HEAP_BYTES);
    return process -> StorageNode.start(process.host(), settings(process.occupy(folder)));
  }

  private StorageSettings settings(Path folder) {
    return StorageSettings.defaults(folder)
        .withSplitBytes(splitBytes)
        .withCacheBytes(cacheBytes)
        .withFaultTesting(faultTesting);
  }
}
