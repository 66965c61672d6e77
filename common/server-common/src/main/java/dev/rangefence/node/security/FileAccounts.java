package dev.rangefence.node.security;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.link.KeyScope;
import dev.rangefence.core.link.Right;
import dev.rangefence.net.Accounts;
import dev.rangefence.net.Login;
import dev.rangefence.node.security.UsersFile.User;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/**
 * The users of a {@link UsersFile}. The rights that it hands out are live: a user who is removed,
 * or given a new secret, loses them on the connections that are already open too.
 */
public final class FileAccounts implements Accounts {
  private static final Logger LOG = Log.named(FileAccounts.class.getName());

  /** Only the hash is looked up, so the time that it takes tells nothing of a secret. */
  private record Credentials(String user, String secretHash) {}

  private static final class Account implements KeyScope {
    final Set<Right> liveRights = new CopyOnWriteArraySet<>();
    private volatile List<Bytes> prefixes = List.of();

    void follow(User user) {
      liveRights.retainAll(user.rights());
      prefixes = user.reach().stream().map(Bytes::utf8).toList();
      liveRights.addAll(user.rights());
    }

    @Override
    public List<Bytes> prefixes() {
      return prefixes;
    }
  }

  private final Path file;

  /** An account outlives its line, so that open connections work again if that comes back. */
  private final Map<Credentials, Account> accounts = new ConcurrentHashMap<>();

  private final Set<String> names = ConcurrentHashMap.newKeySet();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Map<String, User> present = Map.of();
  private @Nullable String textInForce;
  private volatile Optional<String> problem = Optional.empty();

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
  public KeyScope keysOf(Login login) {
    Account account = accountOf(login);
    return account == null ? List::of : account;
  }

  @Override
  public String describe(Login login) {
    return names.contains(login.user()) ? "user " + login.user() : Accounts.super.describe(login);
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  private @Nullable Account accountOf(Login login) {
    return accounts.get(new Credentials(login.user(), UsersFile.hash(login.secret())));
  }

  /** Of the users in force. Any thread may ask. */
  String fingerprint() {
    return UsersFile.fingerprint(present);
  }

  /** Why the file is not in force as it stands. Any thread may ask. */
  public Optional<String> problem() {
    return problem;
  }

  /** Reads the file again. If it is not whole, as in the middle of a copy, nothing changes. */
  public synchronized void reload() {
    try {
      String text = UsersFile.textOf(file);
      if (!text.equals(textInForce)) {
        follow(UsersFile.parse(file, text));
        textInForce = text;
      }
    } catch (IOException e) {
      textInForce = null;
      report("keeping the present users, since the new list is unreadable: " + e);
    }
  }

  /** To ignore a file for one mistake would be to ignore its revocations too. */
  private void follow(UsersFile.Contents contents) {
    Map<String, User> users = contents.users();
    if (contents.mistakes().isEmpty()) {
      problem = Optional.empty();
    } else {
      users.replaceAll((name, user) -> user.narrowedBy(present.getOrDefault(name, User.NOBODY)));
      report(
          "the list withdraws rights, but grants none, until this is mended: "
              + contents.mistakes().getFirst());
    }
    adopt(users);
  }

  private void report(String text) {
    if (!problem.equals(Optional.of(text))) {
      LOG.log(Level.WARNING, text);
    }
    problem = Optional.of(text);
  }

  private void adopt(Map<String, User> users) {
    names.addAll(users.keySet());
    accounts.forEach((credentials, account) -> {
      User now = users.get(credentials.user());
      if (now == null || !now.secretHashes().contains(credentials.secretHash())) {
        account.liveRights.clear();
      }
    });
    users.forEach((name, user) -> {
      for (String hash : user.secretHashes()) {
        accounts.computeIfAbsent(new Credentials(name, hash), _ -> new Account()).follow(user);
      }
    });
    listeners.forEach(Runnable::run);
    present = users; // Last, since its fingerprint tells operators that these users are in force.
  }
}
