package dev.rangefence.cluster;

import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.node.ConfigFile;
import dev.rangefence.node.PrivateFiles;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.node.security.UsersFile;
import dev.rangefence.node.security.UsersFile.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The operator's copy of all of a cluster's secrets: the authority's key, a {@link TlsFolder} for
 * each role, and one for each user under {@code clients}.
 */
public record Keyring(Path path) {
  /** The user that a new keyring has, with every right. */
  public static final String ADMIN = "admin";

  public static final Duration DEFAULT_LIFE = Duration.ofDays(730);

  private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");
  private static final int SECRET_BYTES = 32;

  public TlsFolder of(Role role) {
    return new TlsFolder(path.resolve(role.label()));
  }

  public TlsFolder ofUser(String name) {
    return new TlsFolder(path.resolve("clients").resolve(Identity.client(name).name()));
  }

  /** Gives every role a new certificate. An authority and users that exist are kept. */
  public void issueCertificates(List<String> hosts, Duration life) throws IOException {
    List<String> all = Stream.concat(hosts.stream(), LOOPBACK.stream()).distinct().toList();
    try {
      var authority = CertificateAuthority.at(own().authority(), path.resolve("ca.key"));
      for (Role role : ClusterSpec.ROLES) {
        authority.issue(of(role), role, all, life);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make certificates: " + e.getMessage(), e);
    }
    if (Files.exists(own().users())) {
      save(users());
    } else {
      save(new TreeMap<>());
      setUser(ADMIN, EnumSet.allOf(Right.class), List.of());
    }
  }

  public SortedMap<String, User> users() throws IOException {
    if (!Files.exists(own().users()) || !Files.isDirectory(of(Role.CACHE).path())) {
      throw new IllegalArgumentException(path + " is not a folder that 'rangefence certs' made");
    }
    return UsersFile.read(own().users());
  }

  /** Adds a user, or replaces one, with a new secret. Returns the folder that holds it. */
  public TlsFolder setUser(String name, Set<Right> rights, List<String> prefixes)
      throws IOException {
    return giveSecret(name, secret -> User.of(rights, secret).within(prefixes));
  }

  /** Gives a user a second secret, which its folder then holds. The first stays valid. */
  public TlsFolder beginRotation(String name, User user) throws IOException {
    return giveSecret(name, user::withSecondSecret);
  }

  public void finishRotation(String name) throws IOException {
    SortedMap<String, User> users = users();
    users.computeIfPresent(name, (_, user) -> user.withNewestSecretOnly());
    save(users);
  }

  private TlsFolder giveSecret(String name, Function<String, User> withSecret) throws IOException {
    SortedMap<String, User> users = users();
    byte[] random = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(random);
    String secret = HexFormat.of().formatHex(random);
    TlsFolder client = ofUser(name);
    PrivateFiles.replace(client.authority(), Files.readString(own().authority()));
    ConfigFile.write(client.loginFile(), new TreeMap<>(Map.of("user", name, "secret", secret)));
    users.put(name, withSecret.apply(secret));
    save(users);
    return client;
  }

  /** Returns whether there was such a user. */
  public boolean removeUser(String name) throws IOException {
    SortedMap<String, User> users = users();
    if (users.remove(name) == null) {
      return false;
    }
    save(users);
    Files.deleteIfExists(ofUser(name).loginFile());
    return true;
  }

  private void save(SortedMap<String, User> users) throws IOException {
    UsersFile.write(own().users(), users);
    for (Role role : ClusterSpec.ROLES) {
      UsersFile.write(of(role).users(), users);
    }
  }

  private TlsFolder own() {
    return new TlsFolder(path);
  }
}
