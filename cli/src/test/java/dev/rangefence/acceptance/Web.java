package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.net.Login;
import dev.rangefence.net.internal.Pem;
import dev.rangefence.node.security.TlsFolder;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Fetches a node's pages with the JDK's client, which checks host names as Prometheus does. */
final class Web {
  private Web() {}

  static HttpResponse<String> get(URI page) {
    return send(HttpClient.newBuilder(), HttpRequest.newBuilder(page));
  }

  /** Fetches {@code page} over HTTPS, with the login of {@code user}. */
  static HttpResponse<String> getAs(TlsFolder user, URI page)
      throws GeneralSecurityException, IOException {
    Login login = user.login();
    byte[] basic = (login.user() + ":" + login.secret()).getBytes(UTF_8);
    return send(
        HttpClient.newBuilder().sslContext(trusting(user)),
        HttpRequest.newBuilder(URI.create(page.toString().replace("http:", "https:")))
            .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(basic)));
  }

  static SSLContext trusting(TlsFolder user) throws GeneralSecurityException, IOException {
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    trusted.setCertificateEntry("authority", Pem.certificate(user.authority()));
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }

  private static HttpResponse<String> send(HttpClient.Builder client, HttpRequest.Builder request) {
    try (HttpClient http = client.version(HttpClient.Version.HTTP_1_1).build()) {
      return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    }
  }
}
