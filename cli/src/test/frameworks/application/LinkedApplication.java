import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.linked.Owner;
import dev.rangefence.net.Accounts;
import dev.rangefence.net.Security;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;

/// Takes a controller's address, the cluster's name, a cache's TLS folder and an address to use.
void main(String[] args) throws Exception {
  Path tls = Path.of(args[2]);
  Security security =
      Security.node(
          tls.resolve("ca.pem"), tls.resolve("node.pem"), tls.resolve("node.key"), Accounts.NONE);
  try (LinkedCache cache =
      LinkedCache.builder("app-" + ProcessHandle.current().pid(), args[3])
          .memoryBytes(64 << 20)
          .meters(new SimpleMeterRegistry())
          .security(security)
          .cluster(args[1])
          .join(args[0])) {
    Key key = Key.of("0");
    for (int i = 1; !cache.ownerOf(key).map(Owner::isSelf).orElse(false); i++) {
      Thread.sleep(10);
      key = Key.of(Integer.toString(i));
    }
    cache.put(key, Bytes.wrap(new byte[3_000_000]));
    long length = cache.read(key, values -> values.value(0).byteSize());
    IO.println(length);
  }
}
