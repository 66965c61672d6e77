package dev.rangefence.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.link.Role;
import dev.rangefence.net.internal.Pem;
import dev.rangefence.node.PrivateFiles;
import dev.rangefence.node.security.TlsFolder;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Signs the certificates of one cluster's nodes, with P-256 keys. */
final class CertificateAuthority {
  private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);

  /** A certificate must be valid at once on a machine whose clock is behind. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(X509Certificate certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  /** Loads the authority from its two files, which it first makes if there are none. */
  static CertificateAuthority at(Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    if (!Files.exists(certificateFile)) {
      create(certificateFile, keyFile);
    }
    return new CertificateAuthority(Pem.certificate(certificateFile), readKey(keyFile));
  }

  /** OpenSSL may write a curve's parameters before the key. */
  private static PrivateKey readKey(Path file) throws IOException {
    try (PEMParser pem = new PEMParser(new InputStreamReader(Pem.open(file), UTF_8))) {
      for (Object block = pem.readObject(); block != null; block = pem.readObject()) {
        Object key = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
        if (key instanceof PrivateKeyInfo info) {
          return new JcaPEMKeyConverter().getPrivateKey(info);
        }
      }
      throw new IOException(file + " is not a PEM key with no passphrase");
    }
  }

  private static void create(Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    X500Principal name = new X500Principal("CN=Rangefence authority " + UUID.randomUUID());
    X509v3CertificateBuilder draft =
        draft(name, name, keys.getPublic(), OWN_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null));
    writePem(certificateFile, sign(draft, keys.getPrivate()));
  }

  /** Writes a new key and certificate for {@code role}, good for {@code hosts} in other clients. */
  void issue(TlsFolder to, Role role, List<String> hosts, Duration life)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    X500Principal name = new X500Principal("CN=Rangefence " + role.label() + ",OU=" + role.label());
    GeneralName[] names =
        hosts.stream().map(CertificateAuthority::host).distinct().toArray(GeneralName[]::new);
    KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder draft =
        draft(certificate.getSubjectX500Principal(), name, keys.getPublic(), life)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()));
    writePem(to.key(), new JcaPKCS8Generator(keys.getPrivate(), null));
    writePem(to.certificate(), sign(draft, key));
    writePem(to.authority(), certificate);
  }

  /** The names and addresses in a folder's certificate, if it has one. */
  static List<String> hostsIn(TlsFolder folder) throws GeneralSecurityException {
    Collection<List<?>> names =
        Files.exists(folder.certificate())
            ? Pem.certificate(folder.certificate()).getSubjectAlternativeNames()
            : null;
    return names == null
        ? List.of()
        : names.stream()
            .filter(name ->
                Set.of(GeneralName.dNSName, GeneralName.iPAddress).contains((Integer) name.get(0)))
            .map(name -> String.valueOf(name.get(1)))
            .toList();
  }

  private static GeneralName host(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    BigInteger serial = new BigInteger(128, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
            issuer,
            serial,
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static Object sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    String algorithm =
        switch (key) {
          case EdECKey edwards -> edwards.getParams().getName();
          case RSAKey _ -> "SHA256withRSA";
          default -> "SHA256withECDSA";
        };
    try {
      return draft.build(new JcaContentSignerBuilder(algorithm).build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static void writePem(Path file, Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter pem = new JcaPEMWriter(text)) {
      pem.writeObject(content);
    }
    PrivateFiles.replace(file, text.toString());
  }
}
