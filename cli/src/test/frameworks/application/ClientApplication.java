import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.net.Login;
import dev.rangefence.net.Security;
import io.netty.handler.ssl.OpenSsl;
import java.nio.file.Path;
import java.util.List;

/** Takes a cache server's address, the authority's file, a user and a secret. */
public final class ClientApplication {
  private ClientApplication() {}

  public static void main(String[] args) throws Exception {
    Security tls = Security.client(Path.of(args[1]), new Login(args[2], args[3]));
    if (!Key.class.getModule().isNamed()) {
      OpenSsl.ensureAvailability();
    }
    try (RangefenceClient client = RangefenceClient.builder(args[0]).security(tls).build()) {
      Key key = Key.of("large-" + ProcessHandle.current().pid());
      client.put(key, Bytes.wrap(new byte[3_000_000]));
      System.out.println(client.getAll(List.of(key, Key.of("absent"))).get(0).value().length());
    }
  }
}
