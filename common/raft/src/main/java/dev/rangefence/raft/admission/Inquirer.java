package dev.rangefence.raft.admission;

import dev.rangefence.core.Address;
import dev.rangefence.raft.admission.Inquiry.Prove;
import dev.rangefence.raft.admission.Inquiry.Purpose;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends a replica's inquiries, and enters what the reports teach into its roster. */
public final class Inquirer {
  private final Roster roster;
  private final Peers peers;

  public Inquirer(Roster roster, Peers peers) {
    this.roster = roster;
    this.peers = peers;
  }

  /**
   * Asks for proof that a majority without this replica is committing entries. Only with that may a
   * replica throw its own files away.
   */
  public CompletableFuture<Boolean> groupGoesOnAlone() {
    Predicate<List<Report>> proven =
        reports ->
            reports.stream().anyMatch(it -> it.proof() != null && !roster.isForeign(it.lineage()));
    return askAll(roster.addressesToAsk(), new Prove(), proven).thenApply(proven::test);
  }

  /** Completes once the reports are {@code enough}, or each peer has answered or failed to. */
  CompletableFuture<List<Report>> askAll(
      List<Address> addresses, Purpose purpose, Predicate<List<Report>> enough) {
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
                .map(address -> ask(address, purpose, false).thenAccept(it -> it.ifPresent(take)))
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
          answer.filter(report -> !roster.isForeign(report.lineage())).ifPresent(this::learnFrom);
          return answer;
        });
  }

  private void learnFrom(Report report) {
    roster.meet(report.from(), report.lineage(), report.boots(), report.state().admitted());
    roster.addresses().suggestAll(report.contacts(), report.state().voters());
  }
}
