package dev.rangefence.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.core.link.Right;
import dev.rangefence.net.Accounts;
import dev.rangefence.net.Login;
import dev.rangefence.node.security.UsersFile.User;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The users of a {@link UsersFile}. The rights that it hands out are live: a user who is removed,
 * or given a new secret, loses them on the connections that are already open too.
 */
public final class FileAccounts implements Accounts {
  private static final Logger LOG = System.getLogger(FileAccounts.class.getName());

  /** Only the hash is looked up, so the time that it takes tells nothing of a secret. */
  private record Credentials(String user, String secretHash) {}

  private static final class Account {
    final Set<Right> liveRights = new CopyOnWriteArraySet<>();
    private volatile List<byte[]> prefixes = List.of();

    void follow(User user) {
      liveRights.retainAll(user.rights());
      List<String> texts = user.prefixes().isEmpty() ? List.of("") : user.prefixes();
      prefixes = texts.stream().map(text -> text.getBytes(UTF_8)).toList();
      liveRights.addAll(user.rights());
    }

    boolean covers(Key key) {
      for (byte[] prefix : prefixes) {
        int length = prefix.length;
        if (length <= key.length() && Arrays.equals(Raw.array(key), 0, length, prefix, 0, length)) {
          return true;
        }
      }
      return false;
    }
  }

  private final Path file;
  private final Map<Credentials, Account> accounts = new ConcurrentHashMap<>();
  private boolean unreadable;

  FileAccounts(Path file) throws IOException {
    this.file = file;
    adopt(UsersFile.read(file));
  }

  @Override
  public Set<Right> rightsOf(Login login) {
    Account account = accountOf(login);
    return account == null ? Set.of() : account.liveRights;
  }

  @Override
  public Predicate<Key> keysOf(Login login) {
    Account account = accountOf(login);
    return account == null ? _ -> false : account::covers;
  }

  private @Nullable Account accountOf(Login login) {
    return accounts.get(new Credentials(login.user(), UsersFile.hash(login.secret())));
  }

  /** Reads the file again. If that fails, as it may in the middle of a copy, nothing changes. */
  public synchronized void reload() {
    try {
      adopt(UsersFile.read(file));
      unreadable = false;
    } catch (IOException e) {
      if (!unreadable) {
        LOG.log(Level.WARNING, "keeping the present users, since the new list is unreadable: " + e);
      }
      unreadable = true;
    }
  }

  private void adopt(Map<String, User> users) {
    accounts.forEach((credentials, account) -> {
      User now = users.get(credentials.user());
      if (now == null || !now.secretHashes().contains(credentials.secretHash())) {
        accounts.remove(credentials);
        account.liveRights.clear();
      }
    });
    users.forEach((name, user) -> {
      for (String hash : user.secretHashes()) {
        accounts.computeIfAbsent(new Credentials(name, hash), _ -> new Account()).follow(user);
      }
    });
  }
}
