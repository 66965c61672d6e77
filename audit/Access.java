import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.net.Login;
import dev.rangefence.net.Security;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Properties;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** What one user needs to get in. Without the property {@code keyring} there is no TLS or login. */
record Access(Security security, SocketFactory sockets, Login login) {
  static final Path KEYRING = Path.of(System.getProperty("keyring", ""));
  static final boolean TLS = !KEYRING.toString().isEmpty();

  /** The user of the ordinary load. */
  static final Access SHOP =
      TLS ? of("shop") : new Access(Security.none(), SocketFactory.getDefault(), null);

  static Access of(String user) {
    Path folder = KEYRING.resolve("clients").resolve(user);
    try {
      Properties file = new Properties();
      file.load(new StringReader(Files.readString(folder.resolve("login")).replace("\"", "")));
      Login login = new Login(user, file.getProperty("secret"));
      Path authority = KEYRING.resolve("ca.pem");
      return new Access(Security.client(authority, login), trusting(authority), login);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  ClientBuilder builder(String seeds) {
    return RangefenceClient.builder(seeds)
        .security(security)
        .warmUp(Duration.ZERO)
        .compression(true);
  }

  private static SocketFactory trusting(Path authority)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream in = Files.newInputStream(authority)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }
}
