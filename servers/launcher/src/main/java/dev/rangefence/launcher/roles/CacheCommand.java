package dev.rangefence.launcher.roles;

import dev.rangefence.cache.CacheNode;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.Converters;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link CacheNode}. */
@Command(name = "cache", description = "Run a cache server.")
public final class CacheCommand extends MemberCommand {
  @Mixin private StoreOption store;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      description = "The limit on cached keys and values (default: ${DEFAULT-VALUE} bytes).")
  private long memoryBytes =
      Math.min(CacheSettings.defaults().memoryBytes(), MachineMemory.bytes() / 3);

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads that serve clients (default here: ${DEFAULT-VALUE}).")
  private int threads = CacheSettings.defaults().loops();

  @Option(
      names = "--handover",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      description = "The most to copy from a range's last owner (default: what fits in memory).")
  private long handoverBytes = CacheSettings.defaults().handoverBytes();

  @Option(
      names = "--compression",
      arity = "1",
      paramLabel = "BOOLEAN",
      description =
          "Whether to compress the values that it reads from PostgreSQL (default:"
              + " ${DEFAULT-VALUE}).")
  private boolean compression = true;

  public CacheCommand() {
    super(Role.CACHE, 7200);
  }

  @Override
  Starter prepare() {
    store.check();
    CacheSettings settings =
        new CacheSettings(memoryBytes, threads, handoverBytes, Runtime.getRuntime().maxMemory());
    MachineMemory.require(
        "a cache server",
        "--memory",
        memoryBytes,
        bytes -> bytes + new CacheSettings(bytes, 1, handoverBytes).heapBytes(0));
    HeapLimit.aimFor(settings.heapBytes(0));
    return process -> {
      CacheNode node =
          CacheNode.start(process.host(), settings, () -> store.open(process.host(), compression));
      node.watchHeapNeed(HeapLimit::aimFor);
      return node;
    };
  }
}
