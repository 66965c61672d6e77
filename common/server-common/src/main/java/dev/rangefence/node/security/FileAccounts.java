package dev.rangefence.node.security;

import dev.rangefence.core.link.Right;
import dev.rangefence.net.Accounts;
import dev.rangefence.net.Login;
import dev.rangefence.node.security.UsersFile.User;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;

/**
 * The users of a {@link UsersFile}. The rights that it hands out are live: a user who is removed,
 * or given a new secret, loses them on the connections that are already open too.
 */
public final class FileAccounts implements Accounts {
  private static final Logger LOG = System.getLogger(FileAccounts.class.getName());

  private record Account(User user, Set<Right> liveRights) {}

  private final Path file;
  private final Map<String, Account> accounts = new ConcurrentHashMap<>();
  private boolean unreadable;

  FileAccounts(Path file) throws IOException {
    this.file = file;
    adopt(UsersFile.read(file));
  }

  @Override
  public Set<Right> rightsOf(Login login) {
    Account account = accounts.get(login.user());
    return account != null && account.user().hasSecret(login.secret())
        ? account.liveRights()
        : Set.of();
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
    accounts.forEach((name, account) -> {
      User now = users.get(name);
      if (now == null || !now.secretHash().equals(account.user().secretHash())) {
        accounts.remove(name);
        account.liveRights().clear();
      }
    });
    users.forEach((name, user) -> {
      Set<Right> rights =
          accounts
              .computeIfAbsent(name, _ -> new Account(user, new CopyOnWriteArraySet<>()))
              .liveRights();
      rights.retainAll(user.rights());
      rights.addAll(user.rights());
    });
  }
}
