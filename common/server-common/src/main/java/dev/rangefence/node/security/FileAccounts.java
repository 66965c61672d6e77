package dev.rangefence.node.security;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.link.KeyScope;
import dev.rangefence.core.link.Right;
import dev.rangefence.net.Accounts;
import dev.rangefence.net.Login;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Tls;
import dev.rangefence.net.internal.UsersFence;
import dev.rangefence.node.security.UsersFile.User;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/**
 * The users of a {@link UsersFile}. The rights that it hands out are live: a user who is removed,
 * or given a new secret, loses them on the connections that are already open too. Everybody loses
 * them while the {@link UsersFence} finds the list outdated.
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
  private final UsersFence fence;
  private volatile UsersFile.Listed present = new UsersFile.Listed(0, 0, new TreeMap<>());
  private volatile @Nullable KeptFloor keptFloor;
  private @Nullable String textInForce;
  private volatile Optional<String> problem = Optional.empty();

  FileAccounts(Path file, UsersFence fence) throws IOException {
    this.file = file;
    this.fence = fence;
    adopt(UsersFile.read(file));
  }

  /** Takes the floor from a node's data folder, and has {@link #keepFloor} write it there. */
  void keepFloorIn(Path dataFolder) throws IOException {
    keptFloor = new KeptFloor(dataFolder, fence);
  }

  /** See {@link UsersFence#requireLatestWithdrawal}. */
  public static void requireLatestWithdrawal(Security security) {
    Tls.of(security).fence().requireLatestWithdrawal();
  }

  void keepFloor() throws IOException {
    KeptFloor kept = keptFloor;
    if (kept != null) {
      kept.catchUp();
    }
  }

  long keptFloor() {
    KeptFloor kept = keptFloor;
    return kept == null ? 0 : kept.value();
  }

  @Override
  public Set<Right> rightsOf(Login login) {
    Account account = accountOf(login);
    return account == null ? Set.of() : fence.guard(account.liveRights);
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
    fence.whenOutdated(listener);
  }

  private @Nullable Account accountOf(Login login) {
    return accounts.get(new Credentials(login.user(), UsersFile.hash(login.secret())));
  }

  /** Of the users in force. Any thread may ask. */
  String fingerprint() {
    return present.fingerprint();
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
    Map<String, User> users = contents.list().users();
    if (contents.mistakes().isEmpty()) {
      problem = Optional.empty();
    } else {
      users.replaceAll(
          (name, user) -> user.narrowedBy(present.users().getOrDefault(name, User.NOBODY)));
      report(
          "the list withdraws rights, but grants none, until this is mended: "
              + contents.mistakes().getFirst());
    }
    adopt(contents.list());
  }

  private void report(String text) {
    if (!problem.equals(Optional.of(text))) {
      LOG.log(Level.WARNING, text);
    }
    problem = Optional.of(text);
  }

  private void adopt(UsersFile.Listed list) {
    Map<String, User> users = list.users();
    // An older list must be fenced before it grants, and a newer one let in after it withdraws.
    fence.onList(Math.min(list.serial(), present.serial()), present.withdrawnAt());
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
    fence.onList(list.serial(), list.withdrawnAt());
    present = list; // Last, since its fingerprint tells operators that these users are in force.
  }
}
