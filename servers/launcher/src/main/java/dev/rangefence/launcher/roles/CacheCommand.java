package dev.rangefence.launcher.roles;

import dev.rangefence.cache.CacheNode;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.core.link.Role;
import dev.rangefence.front.FrontedDatabase;
import dev.rangefence.launcher.Converters;
import dev.rangefence.launcher.StoreAddress;
import dev.rangefence.node.NodeHost;
import dev.rangefence.node.StartupException;
import dev.rangefence.postgres.UnfitDatabaseException;
import dev.rangefence.store.FrontedStore;
import org.jspecify.annotations.Nullable;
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

  /** Why it is off: see journal/compression-as-a-switch.md. */
  @Option(
      names = "--compression",
      arity = "1",
      paramLabel = "on|off",
      description = "Whether to compress the values that it reads from PostgreSQL (default: off).")
  private boolean compression;

  @Option(
      names = "--front",
      paramLabel = "JDBC_URL",
      description =
          "A PostgreSQL database whose tables are read as the keys under sql/. Give every cache"
              + " server the same.")
  private @Nullable String frontUrl;

  public CacheCommand() {
    super(Role.CACHE, 7200);
  }

  @Override
  Starter prepare() {
    store.check();
    StoreAddress.check("front", frontUrl);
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
          CacheNode.start(
              process.host(),
              settings,
              store.open(process.host(), compression),
              front(process.host()));
      node.watchHeapNeed(HeapLimit::aimFor);
      return node;
    };
  }

  private @Nullable FrontedStore front(NodeHost host) {
    try {
      return frontUrl == null
          ? null
          : new FrontedDatabase(frontUrl, host.security().enabled(), host.loop().clock());
    } catch (UnfitDatabaseException e) {
      throw new StartupException("--front: " + e.getMessage(), e);
    }
  }
}
