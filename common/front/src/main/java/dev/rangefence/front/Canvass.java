package dev.rangefence.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import dev.rangefence.postgres.Primary;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/**
 * Logs in afresh at each host of the address, to learn which server is the primary (F14). An open
 * session cannot tell: it stays with a former primary for as long as that runs. One thread at a
 * time.
 */
final class Canvass {
  /** How long a round waits for further hosts once a primary has answered. */
  private static final long PATIENCE_MILLIS = 250;

  /**
   * @param primary what the host has last said that it is, or null for a standby or nothing yet
   * @param failure why the latest login gave no answer
   */
  private record Answer(@Nullable Identity primary, @Nullable SQLException failure) {
    boolean isPrimaryNow() {
      return primary != null && failure == null;
    }
  }

  private static final class Host {
    private final String name;
    private final Primary.Login login;
    private volatile Answer answer = new Answer(null, null);
    private CompletableFuture<Void> asking = CompletableFuture.completedFuture(null);

    Host(String name, Primary.Login login) {
      this.name = name;
      this.login = login;
    }

    void ask() {
      asking =
          CompletableFuture.runAsync(
              this::logIn, task -> Thread.ofVirtual().name("front-login").start(task));
    }

    private void logIn() {
      try (Connection connection = login.open()) {
        answer = new Answer(Identity.ofPrimary(connection).orElse(null), null);
      } catch (SQLException e) {
        answer = new Answer(answer.primary(), e);
      }
    }
  }

  private final List<Host> hosts = new ArrayList<>();

  Canvass(Map<String, Primary.Login> logins) {
    logins.forEach((name, login) -> hosts.add(new Host(name, login)));
  }

  /** The only primary, which has said so since this call began. */
  Identity solePrimary() throws SQLException {
    List<Host> answered = askAll();
    // A late answer counts against another primary, but proves nothing for its own.
    Map<Identity, Host> primaries = new LinkedHashMap<>();
    for (Host host : Stream.concat(answered.stream(), hosts.stream()).toList()) {
      Answer answer = host.answer;
      if (answer.failure() == null && answer.primary() != null) {
        primaries.putIfAbsent(answer.primary(), host);
      }
    }
    if (primaries.size() > 1) {
      throw unavailable(
          primaries.values().stream().map(host -> host.name).collect(joining(" and "))
              + " each answer as the primary, so stop the former one");
    }
    Map.Entry<Identity, Host> sole =
        primaries.entrySet().stream()
            .filter(found -> answered.contains(found.getValue()))
            .findFirst()
            .orElseThrow(this::noPrimary);
    // A successor that is slow, cut off or restarting still has commits that this one lacks.
    for (Host other : hosts) {
      Identity last = other.answer.primary();
      if (last != null && last.timeline() > sole.getKey().timeline()) {
        throw unavailable(
            "%s answers as the primary, but %s was promoted after it and does not answer"
                .formatted(sole.getValue().name, other.name));
      }
    }
    return sole.getKey();
  }

  /**
   * Returns the hosts that have answered. One that still owes an answer is not asked, so a silent
   * standby delays one round in each timeout of its login.
   */
  private List<Host> askAll() {
    List<Host> asked = hosts.stream().filter(host -> host.asking.isDone()).toList();
    asked.forEach(Host::ask);
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            asked.stream().map(host -> host.asking).toArray(CompletableFuture[]::new));
    for (Host host : asked) {
      var _ =
          host.asking.thenRun(() -> {
            if (host.answer.isPrimaryNow()) {
              var _ = all.completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS);
            }
          });
    }
    all.join();
    return asked.stream().filter(host -> host.asking.isDone()).toList();
  }

  private SQLException noPrimary() {
    return hosts.stream()
        .map(host -> host.answer.failure())
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> unavailable("each host is a standby, or is slow to answer"));
  }

  /** With this state, a server fails misses too. */
  static SQLException unavailable(String why) {
    return new SQLException(why, PSQLState.CONNECTION_FAILURE.getState());
  }
}
