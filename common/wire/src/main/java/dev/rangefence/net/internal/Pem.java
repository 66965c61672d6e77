package dev.rangefence.net.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/** Opens PEM files for the libraries that parse them. */
public final class Pem {
  private Pem() {}

  /** The file's first certificate. */
  public static X509Certificate certificate(Path file) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509").generateCertificate(open(file));
    } catch (CertificateException e) {
      throw new IllegalArgumentException(file + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  /**
   * The file without a byte order mark or blanks around its lines. OpenSSL reads past those, but
   * the JDK and Netty do not.
   */
  public static InputStream open(Path file) {
    try {
      String text = new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "");
      return new ByteArrayInputStream(
          text.lines().map(line -> line.strip() + "\n").collect(joining()).getBytes(UTF_8));
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
    }
  }
}
