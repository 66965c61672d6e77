package dev.rangefence.cli.security;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.net.internal.Certified;
import dev.rangefence.net.internal.Pem;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;

/** Fetches the page on which a node shows the fingerprint of the users that it admits. */
final class UsersPage {
  private static final int ANSWER_MILLIS = 2000;
  private static final int MAX_ANSWER_BYTES = 128;

  private UsersPage() {}

  /** Over HTTPS, a node's certificate need not name its host: a pod's address changes. */
  static String fetch(URI page, Path authority) throws IOException, GeneralSecurityException {
    URLConnection request = page.toURL().openConnection(Proxy.NO_PROXY);
    if (request instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(trusting(authority).getSocketFactory());
      secure.setHostnameVerifier((_, session) -> isWithANode(session));
    }
    request.setConnectTimeout(ANSWER_MILLIS);
    request.setReadTimeout(ANSWER_MILLIS);
    try (InputStream body = request.getInputStream()) {
      return new String(body.readNBytes(MAX_ANSWER_BYTES), StandardCharsets.UTF_8).strip();
    }
  }

  private static SSLContext trusting(Path authority) throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    for (Certificate one :
        CertificateFactory.getInstance("X.509").generateCertificates(Pem.open(authority))) {
      trusted.setCertificateEntry("authority-" + trusted.size(), one);
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }

  private static boolean isWithANode(SSLSession session) {
    try {
      var own = (X509Certificate) session.getPeerCertificates()[0];
      return ClusterSpec.ROLES.stream().anyMatch(role -> Certified.as(role, own));
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }
}
