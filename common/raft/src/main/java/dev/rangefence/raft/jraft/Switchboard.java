package dev.rangefence.raft.jraft;

import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.link.Service;
import dev.rangefence.raft.jraft.RaftMessage.Call;
import dev.rangefence.raft.jraft.RaftMessage.Declined;
import dev.rangefence.raft.jraft.RaftMessage.Inquire;
import dev.rangefence.raft.jraft.RaftMessage.Reported;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.SnapshotMessage;
import dev.rangefence.raft.snapshot.Upload;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Takes a node's requests from its peers, and hands each to the replica that it is for. */
final class Switchboard {
  private static final Declined NOBODY = new Declined("no such replica is running here");

  private final Map<String, Supervisor<?, ?>> groups;
  private final NodeContext context;

  Switchboard(Map<String, Supervisor<?, ?>> groups, NodeContext context) {
    this.groups = groups;
    this.context = context;
  }

  void serveOn(Server server) {
    server.serve(RaftMessage.PROTOCOL, List.of(context.loop()), this::accept);
    server.answer(SnapshotMessage.PROTOCOL, context.loop(), (peer, message) -> upload(message));
    server.answer(SuccessionMessage.PROTOCOL, context.loop(), this::answerSlowLeader);
  }

  private CompletableFuture<SuccessionMessage> answerSlowLeader(
      Peer leader, SuccessionMessage message) {
    return CompletableFuture.completedFuture(
        new SuccessionMessage.Answer(
            message instanceof SuccessionMessage.CouldYouLead(String group)
                && runOf(group)
                    .filter(run -> run.slowLinks.couldSucceed(leader.name()))
                    .isPresent()));
  }

  private Receiver<RaftMessage> accept(Link<RaftMessage> link) {
    Service<RaftMessage> service = this::answer;
    Receiver<RaftMessage> requests = service.receiver(link);
    return new Receiver<>() {
      @Override
      public void onMessage(long call, RaftMessage message) {
        requests.onMessage(call, message);
      }

      @Override
      public void onClosed(Closure why) {
        for (String group : groups.keySet()) {
          runOf(group).ifPresent(run -> run.lostConnectionFrom(link.peer().name()));
        }
      }
    };
  }

  private CompletableFuture<RaftMessage> answer(Peer peer, RaftMessage message) {
    if (!(message instanceof RaftMessage.Request request)) {
      return CompletableFuture.completedFuture(NOBODY);
    }
    return runOf(request.group())
        .map(run ->
            switch (request) {
              case Call call -> run.gate.receive(peer.name(), call);
              case Inquire inquire ->
                  run.answer(inquire.inquiry())
                      .thenApply(answer -> answer.<RaftMessage>map(Reported::new).orElse(NOBODY));
            })
        .orElseGet(() -> CompletableFuture.completedFuture(NOBODY));
  }

  private CompletableFuture<SnapshotMessage> upload(SnapshotMessage message) {
    if (message instanceof SnapshotMessage.Borrow(String group, long term)) {
      Optional<Manifest> loan = runOf(group).flatMap(run -> run.lendIfLevelIn(term));
      if (loan.isPresent()) {
        return CompletableFuture.completedFuture(new SnapshotMessage.Listing(loan.get()));
      }
    } else if (message instanceof SnapshotMessage.Request request) {
      Optional<Run<?, ?>> run = runOf(request.group());
      if (run.isPresent()) {
        return CompletableFuture.supplyAsync(
            () -> Upload.answer(run.get().shelf, context.copies(), request, run.get().vitals::fail),
            context.workers());
      }
    }
    return CompletableFuture.completedFuture(new SnapshotMessage.Unavailable(NOBODY.reason()));
  }

  private Optional<Run<?, ?>> runOf(String group) {
    Supervisor<?, ?> supervisor = groups.get(group);
    return Optional.ofNullable(supervisor == null ? null : supervisor.run());
  }
}
