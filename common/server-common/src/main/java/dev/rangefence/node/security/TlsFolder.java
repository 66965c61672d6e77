package dev.rangefence.node.security;

import dev.rangefence.core.link.Role;
import dev.rangefence.net.Login;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Certified;
import dev.rangefence.net.internal.Pem;
import dev.rangefence.net.internal.Tls;
import dev.rangefence.net.internal.UsersFence;
import dev.rangefence.node.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;

/**
 * All that one process needs for TLS, as {@code rangefence certs} and {@code rangefence user add}
 * lay it out. A node's folder has a certificate, its key and the users; a client's has a login.
 */
public record TlsFolder(Path path) {
  public Path authority() {
    return path.resolve("ca.pem");
  }

  public Path certificate() {
    return path.resolve("node.pem");
  }

  public Path key() {
    return path.resolve("node.key");
  }

  public Path users() {
    return path.resolve("users");
  }

  public Path loginFile() {
    return path.resolve("login");
  }

  /** Loads a node's files. A {@link TlsReloader} keeps them current. */
  public Security forNode(Role role) {
    require("a " + role.label() + " node", authority(), certificate(), key(), users());
    checkCertificate(role);
    try {
      UsersFence fence = new UsersFence();
      return Tls.forNode(
          authority(), certificate(), key(), new FileAccounts(users(), fence), fence);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  void checkCertificate(Role role) {
    if (!Certified.as(role, Pem.certificate(certificate()))) {
      throw new IllegalArgumentException(certificate() + " is not for the role " + role.label());
    }
    if (expiry().isBefore(Instant.now())) {
      throw new IllegalArgumentException(
          certificate() + " expired at " + expiry() + ": run 'rangefence certs' again");
    }
  }

  public Security forClient() {
    require("a client", authority(), loginFile());
    return Security.client(authority(), login());
  }

  public Login login() {
    Map<String, ConfigFile.Setting> login = ConfigFile.read(loginFile());
    ConfigFile.Setting user = login.get("user");
    ConfigFile.Setting secret = login.get("secret");
    if (user == null || secret == null) {
      throw new IllegalArgumentException(loginFile() + " must set 'user' and 'secret'");
    }
    return new Login(user.value(), secret.value());
  }

  /** When the node's certificate runs out. */
  public Instant expiry() {
    return Pem.certificate(certificate()).getNotAfter().toInstant();
  }

  private void require(String whose, Path... files) {
    for (Path file : files) {
      if (!Files.isReadable(file)) {
        throw new IllegalArgumentException(whyUnreadable(file, whose));
      }
    }
  }

  /** Inside a folder that is closed to this user, {@code notExists} is false too. */
  String whyUnreadable(Path file, String whose) {
    return Files.notExists(file) || Files.isRegularFile(path)
        ? "cannot read " + file + ": name the folder that was made for " + whose
        : "this user may not read " + file + ": check the owner and mode of it and of its folder";
  }
}
