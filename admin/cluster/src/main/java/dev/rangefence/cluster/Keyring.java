package dev.rangefence.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.node.ConfigFile;
import dev.rangefence.node.PrivateFiles;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.node.security.UsersFile;
import dev.rangefence.node.security.UsersFile.Listed;
import dev.rangefence.node.security.UsersFile.User;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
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
  private static final ScopedValue<Boolean> LOCKED = ScopedValue.newInstance();

  public TlsFolder of(Role role) {
    return new TlsFolder(path.resolve(role.label()));
  }

  public TlsFolder ofUser(String name) {
    return new TlsFolder(path.resolve("clients").resolve(Identity.client(name).name()));
  }

  /** A change of a keyring, with the checks that it rests on. */
  @FunctionalInterface
  public interface Change<T> {
    T make() throws IOException;
  }

  /** Makes a change while no other process or thread makes one. Changes may be nested. */
  public <T> T alone(Change<T> change) throws IOException {
    requireKeyring();
    return locked(change);
  }

  private <T> T locked(Change<T> change) throws IOException {
    if (LOCKED.isBound()) {
      return change.make();
    }
    synchronized (LOCKED) { // A file's lock is the whole process's.
      try (FileChannel file = FileChannel.open(path.resolve(".lock"), CREATE, WRITE);
          FileLock _ = file.lock()) {
        return ScopedValue.where(LOCKED, true).call(change::make);
      }
    }
  }

  /**
   * Gives every role a new certificate. An authority and users that exist are kept, and so is each
   * certificate's list of hosts if {@code hosts} is empty.
   */
  public void issueCertificates(List<String> hosts, Duration life) throws IOException {
    Files.createDirectories(path);
    locked(() -> issue(hosts, life));
  }

  private Keyring issue(List<String> hosts, Duration life) throws IOException {
    Path key = path.resolve("ca.key");
    TlsFolder cache = of(Role.CACHE);
    requireKept(own().authority(), key, cache.authority());
    requireKept(own().users(), cache.users());
    try {
      var authority = CertificateAuthority.at(own().authority(), key);
      for (Role role : ClusterSpec.ROLES) {
        List<String> named = hosts.isEmpty() ? CertificateAuthority.hostsIn(of(role)) : hosts;
        authority.issue(
            of(role), role, Stream.concat(named.stream(), LOOPBACK.stream()).toList(), life);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make certificates: " + e.getMessage(), e);
    }
    if (!Files.exists(own().users())) {
      User admin = User.of(EnumSet.allOf(Right.class), newSecret(ADMIN));
      UsersFile.write(
          own().users(), new Listed(serialAfter(0), 0, new TreeMap<>(Map.of(ADMIN, admin))));
    }
    copyToRoles(list());
    return this;
  }

  /** To make a lost file anew would lock out whoever relies on the old one. */
  private static void requireKept(Path file, Path... signsOfIt) {
    for (Path sign : signsOfIt) {
      if (!Files.exists(file) && Files.exists(sign)) {
        throw new IllegalArgumentException(
            "%s is missing, though %s is there: copy it back from a role's folder, or name a new keyring"
                .formatted(file, sign));
      }
    }
  }

  private void requireKeyring() {
    if (!Files.exists(own().users()) || !Files.isDirectory(of(Role.CACHE).path())) {
      throw new IllegalArgumentException(path + " is not a folder that 'rangefence certs' made");
    }
  }

  public Listed list() throws IOException {
    requireKeyring();
    return UsersFile.read(own().users());
  }

  public SortedMap<String, User> users() throws IOException {
    return list().users();
  }

  /** Gives the list a new serial if it was edited by hand, or by a release that knew of none. */
  public void stamp() throws IOException {
    alone(() -> {
      if (!UsersFile.isStamped(own().users())) {
        save(users(), true);
      }
      return this;
    });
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
    alone(() -> {
      SortedMap<String, User> users = users();
      users.computeIfPresent(name, (_, user) -> user.withNewestSecretOnly());
      save(users, true);
      return users;
    });
  }

  private TlsFolder giveSecret(String name, Function<String, User> withSecret) throws IOException {
    return alone(() -> {
      SortedMap<String, User> users = users();
      User now = withSecret.apply(newSecret(name));
      User before = users.put(name, now);
      save(users, before != null && !now.secretHashes().containsAll(before.secretHashes()));
      return ofUser(name);
    });
  }

  /** Puts it into the user's folder too. */
  private String newSecret(String name) throws IOException {
    byte[] random = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(random);
    String secret = HexFormat.of().formatHex(random);
    TlsFolder client = ofUser(name);
    PrivateFiles.replace(client.authority(), Files.readString(own().authority()));
    ConfigFile.write(client.loginFile(), new TreeMap<>(Map.of("user", name, "secret", secret)));
    return secret;
  }

  /** Returns whether there was such a user. */
  public boolean removeUser(String name) throws IOException {
    return alone(() -> {
      SortedMap<String, User> users = users();
      if (users.remove(name) == null) {
        return false;
      }
      Files.deleteIfExists(ofUser(name).loginFile());
      save(users, true);
      return true;
    });
  }

  /** The keyring's own list goes last, so that a change that fails halfway can be repeated. */
  private void save(SortedMap<String, User> users, boolean withdraws) throws IOException {
    Listed before = list();
    long serial = serialAfter(before.serial());
    // An edit by hand, or by release 0.5, may have withdrawn something too.
    boolean mayWithdraw = withdraws || !UsersFile.isStamped(own().users());
    Listed after = new Listed(serial, mayWithdraw ? serial : before.withdrawnAt(), users);
    copyToRoles(after);
    UsersFile.write(own().users(), after);
  }

  /** It follows the clock, so that a keyring which replaces a leaked one is not outdated. */
  private static long serialAfter(long serial) {
    return Math.max(serial + 1, System.currentTimeMillis());
  }

  private void copyToRoles(Listed list) throws IOException {
    for (Role role : ClusterSpec.ROLES) {
      UsersFile.write(of(role).users(), list);
    }
  }

  private TlsFolder own() {
    return new TlsFolder(path);
  }
}
