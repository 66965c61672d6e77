package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One round of inquiries to every known peer, and what it shows.
 *
 * @param answers by name, from replicas of the same lineage
 * @param foreign whether a replica of another lineage answered too
 */
public record Hearing(String self, Map<String, Testimony> answers, boolean foreign) {
  /** Completes once each peer has answered or failed to, so that a slow one is heard too. */
  static CompletableFuture<Hearing> hold(
      Records records, Peers peers, Function<String, Inquiry> inquiryFor) {
    Map<String, Testimony> answers = new TreeMap<>();
    Function<Member, CompletableFuture<?>> ask =
        peer ->
            peers
                .ask(peer, inquiryFor.apply(peer.name()))
                .thenAccept(answer -> answer.ifPresent(it -> answers.put(peer.name(), it)));
    return CompletableFuture.allOf(
            records.known().stream().map(ask).toArray(CompletableFuture[]::new))
        .thenApply(all -> {
          boolean foreign = answers.values().removeIf(it -> records.isForeign(it.lineage()));
          answers.values().forEach(it -> records.hearOf(it.known()));
          return new Hearing(records.self().name(), answers, foreign);
        });
  }

  /**
   * Asks for proof that a majority without this replica is committing entries. Only with that may a
   * replica throw its own files away.
   */
  public static CompletableFuture<Boolean> groupGoesOnAlone(Records records, Peers peers) {
    Inquiry inquiry = new Inquiry(records.self(), records.lineage, Mark.BLANK, true);
    return hold(records, peers, peer -> inquiry).thenApply(heard -> heard.proof().isPresent());
  }

  Hearing only(Predicate<String> peers) {
    Map<String, Testimony> kept = new TreeMap<>(answers);
    kept.keySet().removeIf(peers.negate());
    return new Hearing(self, kept, foreign);
  }

  Optional<LogPosition> proof() {
    return testimonies().map(Testimony::proof).filter(Objects::nonNull).max(LogPosition::compareTo);
  }

  /** The voters according to the longest log, be it a peer's or {@code own}. */
  List<String> voters(View own) {
    return Stream.concat(Stream.of(own), views())
        .filter(view -> !view.voters().isEmpty())
        .max(Comparator.comparing(View::last))
        .map(View::voters)
        .orElse(List.of());
  }

  /** Whether this replica and those whose answers {@code count} are most of the voters. */
  boolean majority(List<String> voters, Predicate<Testimony> count) {
    return 2 * votersWho(voters, count) > voters.size();
  }

  /** Whether every other voter answered, and none of them leads or has lost its own past. */
  boolean unanimous(List<String> voters) {
    return !voters.isEmpty()
        && votersWho(voters, it -> it.standing() != Standing.BEHIND && !it.view().leads())
            == voters.size();
  }

  Stream<Testimony> testimonies() {
    return answers.values().stream();
  }

  Stream<View> views() {
    return testimonies().map(Testimony::view);
  }

  private long votersWho(List<String> voters, Predicate<Testimony> count) {
    return voters.stream()
        .filter(name -> name.equals(self) || Stream.ofNullable(answers.get(name)).anyMatch(count))
        .count();
  }
}
