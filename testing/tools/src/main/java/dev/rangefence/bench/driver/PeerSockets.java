package dev.rangefence.bench.driver;

import dev.rangefence.core.Address;
import dev.rangefence.node.security.TlsFolder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Opens links to a peer's servers, with the JDK's TLS if the peer has a certificate authority. */
final class PeerSockets {
  /** The quickest, and the one that Rangefence's links use. */
  static final String CIPHER = "TLS_AES_128_GCM_SHA256";

  private final @Nullable SSLSocketFactory tls;

  PeerSockets(Endpoint endpoint) {
    Path credentials = endpoint.credentials();
    tls = credentials == null ? null : trusting(new TlsFolder(credentials).authority());
  }

  private static SSLSocketFactory trusting(Path authority) {
    try (InputStream pem = Files.newInputStream(authority)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot trust " + authority + ": " + e.getMessage(), e);
    }
  }

  /** It has no timeout, so that the JDK reads by one system call, rather than by three. */
  Socket open(Address server) {
    try {
      Socket plain = new Socket(server.host(), server.port());
      plain.setTcpNoDelay(true);
      if (tls == null) {
        return plain;
      }
      SSLSocket sealed = (SSLSocket) tls.createSocket(plain, server.host(), server.port(), true);
      sealed.setEnabledCipherSuites(new String[] {CIPHER});
      sealed.startHandshake();
      return sealed;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
