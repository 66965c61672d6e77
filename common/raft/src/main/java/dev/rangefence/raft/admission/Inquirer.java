package dev.rangefence.raft.admission;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.admission.Inquiry.Bid;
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
   * Asks for proof that a leader has {@code entry}, and is committing further ones. Only with that
   * may a replica throw its own files away (G17). Every peer is reminded of the entry meanwhile.
   *
   * @param counts whether that leader's majority can be one without this replica
   */
  public CompletableFuture<Boolean> groupGoesOnWith(LogPoint entry, Predicate<Report> counts) {
    Predicate<Report> keeper =
        it ->
            it.name().equals(it.state().leader()) && roster.isKin(it.lineage()) && counts.test(it);
    return askAll(
            roster.addressesToAsk(), Bid.reminderOf(entry), all -> all.stream().anyMatch(keeper))
        .thenCompose(confirming ->
            confirming.stream()
                .filter(keeper)
                .findFirst()
                .map(this::commits)
                .orElseGet(() -> completedFuture(false)));
  }

  private CompletableFuture<Boolean> commits(Report leader) {
    return ask(leader.from().address(), new Prove(), false)
        .thenApply(answer ->
            answer.map(Report::proof).filter(it -> it.term() == leader.state().term()).isPresent());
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
