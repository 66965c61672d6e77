package dev.rangefence.net.internal;

import static dev.rangefence.net.internal.Echoes.CLIENT;
import static dev.rangefence.net.internal.Echoes.NODE;
import static dev.rangefence.net.internal.Echoes.ping;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Accounts;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Login;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Echoes.Echo;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
  private static final Login READER = new Login("reader", "s3cret");
  private static final Identity CACHE = new Identity("alpha", "cache-1", Role.CACHE);

  @AutoClose private final Echoes echoes = new Echoes();
  @TempDir Path folder;

  private X509Bundle authority;
  private Path trusted;
  private Address server;

  @BeforeEach
  void startServer() throws Exception {
    authority = newAuthority();
    trusted = save(authority.getCertificatePEM());
    server = echoes.start(NODE, node(authority, Role.STORAGE));
  }

  @Test
  void aNodeGetsInByItsCertificate() throws Exception {
    Bytes body = Bytes.wrap(new byte[3 << 20]);
    Echo reply =
        echoes
            .caller(CACHE, node(authority, Role.CACHE))
            .call(server, new Echo("", body), Echoes.PATIENCE)
            .join();
    assertThat(reply).isEqualTo(new Echo("[READ, WRITE, ADMIN, MONITOR]", body));
  }

  @Test
  void anEd25519KeyServesBesideOthersInBothDirections() throws Exception {
    assertThat(call(CACHE, node(authority, Role.CACHE, Algorithm.ed25519)).text())
        .contains("ADMIN");

    server = echoes.start(NODE, node(authority, Role.STORAGE, Algorithm.ed25519));
    assertThat(call(CACHE, node(authority, Role.CACHE)).text()).contains("ADMIN");
    assertThat(call(CLIENT, Security.client(trusted, READER)).text()).isEqualTo("[READ]");
  }

  @Test
  void aClientGetsTheRightsOfItsAccount() {
    assertThat(call(CLIENT, Security.client(trusted, READER)).text()).isEqualTo("[READ]");
  }

  @Test
  void aLargeReplyWithNothingBehindItWakesItsReader() throws InterruptedException {
    echoes.assertLargeRepliesArrive(server, CLIENT, Security.client(trusted, READER));
  }

  @Test
  void aWrongSecretIsRejected() {
    assertThatThrownBy(() -> call(CLIENT, Security.client(trusted, new Login("reader", "guess"))))
        .hasMessageContaining("wrong user or secret");
  }

  @Test
  void claimingARoleTakesItsCertificate() {
    assertThatThrownBy(() -> call(CACHE, Security.client(trusted, READER)))
        .hasMessageContaining("no certificate for role cache");
    assertThatThrownBy(() -> call(CACHE, node(authority, Role.GATEWAY)))
        .hasMessageContaining("no certificate for role cache");
  }

  @Test
  void anotherAuthoritysCertificateCountsForNothing() throws Exception {
    Security stranger = node(newAuthority(), Role.CACHE);
    assertThatThrownBy(() -> call(CACHE, stranger)).hasMessageContaining(server.toString());
    server = echoes.start(NODE, node(newAuthority(), Role.STORAGE));
    assertThatThrownBy(() -> call(CLIENT, Security.client(trusted, READER)))
        .hasMessageContaining("TLS failed: the other end's certificate is not signed");
  }

  @Test
  void anExpiredCertificateIsBlamedOnItsHolder() throws Exception {
    X509Bundle old =
        new CertificateBuilder()
            .subject("CN=node,OU=cache")
            .notBefore(Instant.now().minusSeconds(7200))
            .notAfter(Instant.now().minusSeconds(3600))
            .buildIssuedBy(authority);
    Security expired =
        Tls.forNode(
            trusted, save(old.getCertificatePEM()), save(old.getPrivateKeyPEM()), Accounts.NONE);

    assertThatThrownBy(() -> call(CACHE, expired))
        .hasMessageContaining("the other end refused this process's certificate");
    server = echoes.start(CACHE, expired);
    assertThatThrownBy(() -> call(CLIENT, Security.client(trusted, READER)))
        .hasMessageContaining("the other end's certificate has expired");
  }

  @Test
  void aServerOfTheWrongRoleIsNeitherBelievedNorSentTheSecret() throws Exception {
    X509Bundle own =
        new CertificateBuilder().subject("CN=node,OU=gateway").buildIssuedBy(authority);
    List<Login> overheard = new CopyOnWriteArrayList<>();
    Security gateway =
        Tls.forNode(
            trusted,
            save(own.getCertificatePEM()),
            save(own.getPrivateKeyPEM()),
            login -> {
              overheard.add(login);
              return Set.of(Right.READ);
            });

    for (Role claimed : List.of(Role.GATEWAY, Role.STORAGE)) {
      server = echoes.start(new Identity("alpha", "impostor", claimed), gateway);
      assertThatThrownBy(() -> call(CLIENT, Security.client(trusted, READER)))
          .hasMessageContaining("certificate is for another role");
      assertThatThrownBy(() -> call(CACHE, node(authority, Role.CACHE)))
          .hasMessageContaining("certificate is for another role");
    }
    assertThat(overheard).isEmpty();
  }

  @Test
  void aMismatchOverTlsIsExplainedBothWays() {
    assertThatThrownBy(() -> call(CLIENT, Security.none())).hasMessageContaining("requires TLS");
    server = echoes.start(NODE, Security.none());
    assertThatThrownBy(() -> call(CLIENT, Security.client(trusted, READER)))
        .hasMessageContaining("does not use TLS");
  }

  private Echo call(Identity identity, Security security) {
    return ping(echoes.caller(identity, security), server).join();
  }

  private static X509Bundle newAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private Security node(X509Bundle issuer, Role role) throws Exception {
    return node(issuer, role, Algorithm.ecp256);
  }

  private Security node(X509Bundle issuer, Role role, Algorithm key) throws Exception {
    X509Bundle own =
        new CertificateBuilder()
            .subject("CN=node,OU=" + role.label())
            .algorithm(key)
            .buildIssuedBy(issuer);
    return Tls.forNode(
        trusted,
        save(own.getCertificatePEM()),
        save(own.getPrivateKeyPEM()),
        login -> login.equals(READER) ? Set.of(Right.READ) : Set.of());
  }

  private Path save(String pem) throws Exception {
    return Files.writeString(Files.createTempFile(folder, "", ".pem"), pem);
  }
}
