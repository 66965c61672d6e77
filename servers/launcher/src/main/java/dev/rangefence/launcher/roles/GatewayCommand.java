package dev.rangefence.launcher.roles;

import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.Copies;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.gateway.GatewayNode;
import dev.rangefence.gateway.GatewaySettings;
import dev.rangefence.launcher.Converters;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link GatewayNode}. */
@Command(name = "gateway", description = "Run a gateway for Redis clients.")
public final class GatewayCommand extends NodeCommand {
  @Option(
      names = "--cache-servers",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "127.0.0.1:7200",
      description = "A few cache servers, which name the rest (default: ${DEFAULT-VALUE}).")
  private String cacheServers;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Threads that serve Redis clients (default: one a core, up to 4, and one for each 512MiB"
              + " of heap at most).")
  private int threads = GatewaySettings.defaultThreads();

  @Option(
      names = "--copies",
      paramLabel = "KIND",
      description = "How to keep hot keys: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  private Copies copies = ClientBuilder.DEFAULT_COPIES;

  @Option(
      names = "--copy-memory",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      description =
          "The limit on those copies (default: 256MiB, or an eighth of the heap if less).")
  private long copyBytes =
      Math.min(GatewaySettings.DEFAULT_COPY_MEMORY_BYTES, Runtime.getRuntime().maxMemory() / 8);

  public GatewayCommand() {
    super(Role.GATEWAY, 6379);
  }

  @Override
  Starter prepare() {
    var settings = new GatewaySettings(Address.parseList(cacheServers), threads, copies, copyBytes);
    MachineMemory.require("a gateway", "--copy-memory", copyBytes, bytes -> bytes + (128 << 20));
    HeapLimit.aimFor(settings.heapBytes());
    return process -> {
      HandshakeCheck.check(process.host(), settings.cacheServers());
      return GatewayNode.start(process.host(), settings);
    };
  }
}
