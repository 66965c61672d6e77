package dev.rangefence.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import dev.rangefence.front.Candidate.Answer;
import dev.rangefence.postgres.Primary;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.postgresql.util.PSQLState;

/**
 * Logs in afresh at each host of the address, to learn which server is the primary (F14). An open
 * session cannot tell: it stays with a former primary for as long as that runs. One thread at a
 * time.
 */
final class Canvass {
  /** How long a round waits for further hosts once a primary has answered. */
  private static final long PATIENCE_MILLIS = 250;

  private final List<Candidate> hosts = new ArrayList<>();

  Canvass(Map<String, Primary.Login> logins) {
    logins.forEach((name, login) -> hosts.add(new Candidate(name, login)));
  }

  /** The only primary, which has said so since this call began. */
  PrimaryRun solePrimary() throws SQLException {
    List<Candidate> answered = askAll();
    // A late answer counts against another primary, but proves nothing for its own.
    Map<PrimaryRun, Candidate> primaries = new LinkedHashMap<>();
    for (Candidate host : Stream.concat(answered.stream(), hosts.stream()).toList()) {
      Answer answer = host.answer();
      if (answer.failure() == null && answer.primary() != null) {
        primaries.putIfAbsent(answer.primary(), host);
      }
    }
    if (primaries.size() > 1) {
      throw unavailable(
          primaries.values().stream().map(host -> host.name()).collect(joining(" and "))
              + " each answer as the primary, so stop the former one");
    }
    Map.Entry<PrimaryRun, Candidate> sole =
        primaries.entrySet().stream()
            .filter(found -> answered.contains(found.getValue()))
            .findFirst()
            .orElseThrow(this::noPrimary);
    // A successor that is slow, cut off or restarting still has commits that this one lacks.
    for (Candidate other : hosts) {
      Answer answer = other.answer();
      if (answer.isRefusal() && answer.failure() != null) {
        throw unavailable(
            "%s may be a primary too, and refuses a login: %s"
                .formatted(other.name(), Session.describe(answer.failure())));
      }
      PrimaryRun last = answer.primary();
      if (last != null && last.timeline() > sole.getKey().timeline()) {
        throw unavailable(
            """
            %s answers as the primary, but %s was promoted after it and does not answer: \
            make that a standby again, or take it out of the address\
            """
                .formatted(sole.getValue().name(), other.name()));
      }
    }
    return sole.getKey();
  }

  /**
   * Returns the hosts that have answered. One that still owes an answer is not asked, so a silent
   * standby delays one round in each timeout of its login.
   */
  private List<Candidate> askAll() {
    List<Candidate> asked = hosts.stream().filter(host -> !host.owesAnAnswer()).toList();
    CompletableFuture<Void> enough = new CompletableFuture<>();
    CompletableFuture<?>[] answers =
        asked.stream()
            .map(host ->
                host.ask()
                    .thenRun(() -> {
                      if (host.answer().isPrimaryNow()) {
                        var _ = enough.completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS);
                      }
                    }))
            .toArray(CompletableFuture[]::new);
    CompletableFuture.anyOf(enough, CompletableFuture.allOf(answers)).join();
    return asked.stream().filter(host -> !host.owesAnAnswer()).toList();
  }

  /** Has the standbys asked whether they still are, and does not wait. Any thread may call it. */
  void glance() {
    hosts.forEach(Candidate::glance);
  }

  /** Whether some host's latest word is that it is another primary. Any thread may call it. */
  boolean knowsARivalOf(PrimaryRun primary) {
    return hosts.stream()
        .map(Candidate::answer)
        .anyMatch(answer -> answer.isPrimaryNow() && !primary.equals(answer.primary()));
  }

  void close() {
    hosts.forEach(Candidate::close);
  }

  private SQLException noPrimary() {
    return hosts.stream()
        .map(host -> host.answer().failure())
        .filter(Objects::nonNull)
        .findFirst()
        .map(failure -> unavailable(Session.describe(failure)))
        .orElseGet(() -> unavailable("each host is a standby, or is slow to answer"));
  }

  /** With this state, a server fails misses too. */
  static SQLException unavailable(String why) {
    return new SQLException(why, PSQLState.CONNECTION_FAILURE.getState());
  }
}
