package dev.rangefence.raft.admission;

import dev.rangefence.core.Address;
import dev.rangefence.raft.admission.Inquiry.Prove;
import dev.rangefence.raft.admission.Inquiry.Purpose;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends a replica's inquiries, and enters what the reports teach into its roster. */
public final class Inquirer {
  private final Roster roster;
  private final Peers peers;

  /** Those whose last inquiry to end had no answer. */
  private final Set<Address> silent = new HashSet<>();

  public Inquirer(Roster roster, Peers peers) {
    this.roster = roster;
    this.peers = peers;
  }

  /**
   * Asks for proof that a majority without this replica is committing entries. Only with that may a
   * replica throw its own files away.
   */
  public CompletableFuture<Boolean> groupGoesOnAlone() {
    Predicate<List<Report>> proven = reports -> reports.stream().anyMatch(it -> it.proof() != null);
    return askAll(roster.addressesToAsk(), new Prove(), proven).thenApply(proven::test);
  }

  /** Completes once the reports are {@code enough}, or each peer has answered or failed to. */
  CompletableFuture<List<Report>> askAll(
      List<Address> addresses, Purpose purpose, Predicate<List<Report>> enough) {
    return askAll(addresses, purpose, enough, new CompletableFuture<>());
  }

  /**
   * The same, but a peer that did not answer last time is waited for only until {@code soon}. If it
   * answers after that, the next call waits for it in full.
   */
  CompletableFuture<List<Report>> askAll(
      List<Address> addresses,
      Purpose purpose,
      Predicate<List<Report>> enough,
      CompletableFuture<Void> soon) {
    CompletableFuture<List<Report>> result = new CompletableFuture<>();
    List<Report> reports = new ArrayList<>();
    Consumer<Report> take =
        report -> {
          reports.add(report);
          if (enough.test(reports)) {
            result.complete(List.copyOf(reports));
          }
        };
    CompletableFuture.allOf(
            addresses.stream()
                .map(address -> {
                  CompletableFuture<Void> taken =
                      ask(address, purpose, false).thenAccept(it -> it.ifPresent(take));
                  return silent.contains(address) ? CompletableFuture.anyOf(taken, soon) : taken;
                })
                .toArray(CompletableFuture[]::new))
        .thenRun(() -> result.complete(List.copyOf(reports)));
    return result;
  }

  CompletableFuture<Optional<Report>> ask(Address address, Purpose purpose, boolean admitted) {
    Inquiry inquiry =
        new Inquiry(roster.self(), roster.lineage(), roster.boots(), admitted, purpose);
    return peers
        .ask(address, inquiry)
        .thenApply(answer -> {
          roster.addresses().doubt(address);
          answer.ifPresentOrElse(_ -> silent.remove(address), () -> silent.add(address));
          answer.filter(report -> !roster.isForeign(report.lineage())).ifPresent(this::learnFrom);
          return answer;
        });
  }

  private void learnFrom(Report report) {
    roster.meet(report.from(), report.lineage(), report.boots(), report.state().admitted());
    roster.addresses().suggestAll(report.contacts(), report.state().voters());
  }
}
