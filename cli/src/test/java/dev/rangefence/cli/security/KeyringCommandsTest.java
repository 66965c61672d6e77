package dev.rangefence.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cluster.Keyring;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Pem;
import dev.rangefence.net.internal.Tls;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.node.security.TlsReloader;
import dev.rangefence.node.security.UsersFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class KeyringCommandsTest {
  private Keyring keyring;

  @BeforeEach
  void make(@TempDir Path folder) throws IOException {
    keyring = new Keyring(folder);
    keyring.issueCertificates(List.of("cache.example.com", "10.0.0.7"), Duration.ofDays(1));
    keyring.setUser("leaver", Set.of(Right.READ), List.of("sales/"));
  }

  private void renew() throws IOException {
    keyring.issueCertificates(List.of(), Duration.ofDays(1));
  }

  @Test
  void aChangeWaitsForTheOneThatIsUnderWay() throws Exception {
    FutureTask<Boolean> removal = new FutureTask<>(() -> keyring.removeUser("leaver"));
    keyring.alone(() -> {
      Thread other = Thread.ofPlatform().start(removal);
      while (other.isAlive() && other.getState() != Thread.State.BLOCKED) {
        Thread.onSpinWait();
      }
      assertThat(keyring.users()).containsKey("leaver");
      return keyring.setUser("joiner", Set.of(Right.READ), List.of());
    });

    assertThat(removal.get()).isTrue();
    assertThat(keyring.users()).containsOnlyKeys("admin", "joiner");
  }

  @Test
  void aRemovalThatFailsHalfwayCanBeRepeated() throws IOException {
    Path copy = keyring.of(Role.GATEWAY).users();
    Files.delete(copy);
    Files.createDirectory(copy);
    assertThatThrownBy(() -> keyring.removeUser("leaver")).isInstanceOf(IOException.class);
    Files.delete(copy);

    assertThat(keyring.removeUser("leaver")).isTrue();
    assertThat(UsersFile.read(copy).users()).containsOnlyKeys("admin");
  }

  @Test
  void aNewSecretKeepsTheUsersPrefixes() throws IOException {
    String folder = keyring.path().toString();
    int exit =
        new CommandLine(new UserCommand.Add())
            .execute("leaver", "--replace", "--rights", "READ", "--keyring", folder);

    assertThat(exit).as("no node is known to enforce it").isNotZero();
    assertThat(keyring.users().get("leaver").prefixes()).containsExactly("sales/");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.pem", "users"})
  void aLostFileIsNotMadeAnew(String name) throws IOException {
    String key = Files.readString(keyring.path().resolve("ca.key"));
    Files.delete(keyring.path().resolve(name));

    assertThatThrownBy(this::renew).hasMessageContaining(name + " is missing");
    assertThat(keyring.path().resolve("ca.key")).hasContent(key);
  }

  @Test
  void onlyTheTakingOfAClusterRequiresTheListsLatestWithdrawal(@TempDir Path data)
      throws IOException {
    assertThat(keyring.list().withdrawnAt()).isZero();
    keyring.removeUser("leaver");
    long removal = keyring.list().serial();
    keyring.setUser("joiner", Set.of(Right.READ), List.of());
    renew();

    TlsFolder folder = keyring.of(Role.CONTROLLER);
    Security security = folder.forNode(Role.CONTROLLER);
    try (TlsReloader reloader = new TlsReloader(folder, Role.CONTROLLER, security)) {
      reloader.keepFloorIn(data);
    }
    assertThat(Tls.of(security).fence().floor()).as("it may only replace another").isZero();
    Tls.of(security).fence().requireLatestWithdrawal();

    assertThat(Tls.of(security).fence().floor()).isEqualTo(removal);
    assertThat(keyring.list().serial()).isGreaterThan(removal);
  }

  @Test
  void aNewUserHidesNoWithdrawalThatWasMadeByHand() throws IOException {
    Path file = keyring.path().resolve("users");
    long before = keyring.list().serial();
    Files.writeString(file, Files.readString(file).replaceAll("leaver .*\n", ""));

    keyring.setUser("joiner", Set.of(Right.READ), List.of());

    assertThat(keyring.list().withdrawnAt()).isGreaterThan(before);
  }

  @Test
  void aRenewalOutdatesNoListOfAnEarlierRelease() throws IOException {
    UsersFile.write(keyring.path().resolve("users"), new UsersFile.Listed(0, 0, keyring.users()));

    renew();

    assertThat(UsersFile.read(keyring.of(Role.CONTROLLER).users()).serial()).isZero();
  }

  @Test
  void aListThatWasEditedByHandGetsANewSerialOnce() throws IOException {
    Path file = keyring.path().resolve("users");
    long before = keyring.list().serial();
    Files.writeString(file, Files.readString(file).replaceAll("leaver .*\n", ""));

    renew();
    keyring.stamp();
    long after = keyring.list().serial();
    keyring.stamp();
    renew();

    assertThat(after).isGreaterThan(before);
    assertThat(UsersFile.read(keyring.of(Role.GATEWAY).users()).serial()).isEqualTo(after);
  }

  @Test
  void aRenewalKeepsTheHosts() throws IOException, CertificateException {
    renew();

    assertThat(Pem.certificate(keyring.of(Role.GATEWAY).certificate()).getSubjectAlternativeNames())
        .<Object>map(List::getLast)
        .contains("cache.example.com", "10.0.0.7", "localhost")
        .doesNotHaveDuplicates();
  }

  @Test
  void aCertificateThatHasRunOutIsAProblem() {
    TlsFolder folder = keyring.of(Role.CACHE);
    try (TlsReloader reloader = new TlsReloader(folder, Role.CACHE, folder.forNode(Role.CACHE))) {
      assertThat(reloader.expired(Instant.now())).isEmpty();
      assertThat(reloader.expired(Instant.now().plus(Duration.ofDays(2)))).isPresent();
    }
  }
}
