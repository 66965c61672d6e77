package dev.rangefence.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.link.Role;
import dev.rangefence.net.Accounts;
import dev.rangefence.net.internal.Pem;
import dev.rangefence.net.internal.Tls;
import dev.rangefence.node.security.TlsFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys and certificates that the {@code openssl} command has written. */
class OwnCertificatesTest {
  private static final String P256 = "ecparam -genkey -name prime256v1";
  private static final String ED25519 = "genpkey -algorithm ed25519";

  private TlsFolder folder;

  @BeforeEach
  void useFolder(@TempDir Path path) {
    folder = new TlsFolder(path);
  }

  private String openssl(String arguments) throws Exception {
    Process process =
        new ProcessBuilder(("openssl " + arguments).split(" ", -1))
            .directory(folder.path().toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(arguments).isZero();
    return output;
  }

  private void make(String authorityKey, String nodeKey) throws Exception {
    Files.writeString(folder.path().resolve("ca.key"), openssl(authorityKey));
    Files.writeString(folder.key(), openssl(nodeKey));
    openssl("req -x509 -key ca.key -subj /CN=authority -out ca.pem");
    openssl("req -new -key node.key -subj /CN=node/OU=cache -out node.csr");
    openssl("x509 -req -in node.csr -CA ca.pem -CAkey ca.key -out node.pem");
  }

  /** A renewal has the node shake hands with itself. */
  private void shakeHands() {
    Tls.forNode(folder.authority(), folder.certificate(), folder.key(), Accounts.NONE)
        .renew(folder.authority(), folder.certificate(), folder.key());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "genrsa 2048",
        "genrsa -traditional 2048",
        P256,
        "ecparam -genkey -name secp384r1 -noout",
        "ecparam -genkey -name secp521r1",
        "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -text",
        ED25519
      })
  void eachKindOfKeyServesANodeAndAnAuthority(String key) throws Exception {
    make(key, key);
    shakeHands();

    CertificateAuthority.at(folder.authority(), folder.path().resolve("ca.key"))
        .issue(folder, Role.GATEWAY, List.of("localhost"), Duration.ofDays(1));
    assertThat(Pem.certificate(folder.certificate()).getSubjectX500Principal().getName())
        .contains("OU=gateway");
    shakeHands();
  }

  @Test
  void blanksAroundLinesAndWindowsFilesDoNoHarm() throws Exception {
    make(P256, P256);
    for (Path file : List.of(folder.authority(), folder.certificate(), folder.key())) {
      Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \t\r\n  "));
    }

    assertThatCode(this::shakeHands).doesNotThrowAnyException();
  }

  @Test
  void anEd25519KeyServesUnderAnyAuthority() throws Exception {
    make(P256, ED25519);

    assertThatCode(this::shakeHands).doesNotThrowAnyException();
  }

  @Test
  void whatCannotWorkIsNamed() throws Exception {
    make(P256, P256);
    Files.writeString(folder.key(), openssl("pkey -in node.key -aes256 -passout pass:secret"));
    assertThatThrownBy(this::shakeHands).hasMessageContainingAll("node.key", "passphrase");

    Files.writeString(folder.authority(), "nothing");
    assertThatThrownBy(this::shakeHands).hasMessageContaining("ca.pem is not a PEM certificate");
  }
}
