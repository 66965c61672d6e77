package dev.rangefence.raft.jraft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.link.Service;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.jraft.RaftMessage.Call;
import dev.rangefence.raft.jraft.RaftMessage.Declined;
import dev.rangefence.raft.jraft.RaftMessage.Inquire;
import dev.rangefence.raft.jraft.RaftMessage.Reported;
import dev.rangefence.raft.snapshot.SnapshotMessage;
import dev.rangefence.raft.snapshot.Upload;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Takes a node's requests from its peers, and hands each to the replica that it is for. */
final class Switchboard {
  private static final Declined NOBODY = new Declined("no such replica is running here");
  private static final SnapshotMessage NO_SNAPSHOT =
      new SnapshotMessage.Unavailable(NOBODY.reason());

  private final Map<String, Supervisor<?, ?>> groups;
  private final List<NodeContext> lanes;

  Switchboard(Map<String, Supervisor<?, ?>> groups, List<NodeContext> lanes) {
    this.groups = groups;
    this.lanes = lanes;
  }

  void serveOn(Server server) {
    List<Loop> loops = lanes.stream().map(NodeContext::loop).toList();
    for (int lane = 0; lane < loops.size(); lane++) {
      server.serve(Lanes.protocol(lane), List.of(loops.get(lane)), this::accept);
    }
    server.serve(RaftMessage.PROTOCOL, loops, this::accept);
    Service<SnapshotMessage> uploads = (_, message) -> upload(message);
    server.serve(SnapshotMessage.PROTOCOL, loops, uploads::receiver);
    server.answer(SuccessionMessage.PROTOCOL, loops.getFirst(), this::answerSlowLeader);
  }

  private CompletableFuture<SuccessionMessage> answerSlowLeader(
      Peer leader, SuccessionMessage message) {
    SuccessionMessage no = new SuccessionMessage.Answer(false);
    return message instanceof SuccessionMessage.CouldYouLead(String group)
        ? ask(
            group,
            no,
            run ->
                completedFuture(
                    new SuccessionMessage.Answer(run.slowLinks.couldSucceed(leader.name()))))
        : completedFuture(no);
  }

  private Receiver<RaftMessage> accept(Link<RaftMessage> link) {
    Service<RaftMessage> service = this::answer;
    Receiver<RaftMessage> requests = service.receiver(link);
    Set<String> carried = new HashSet<>();
    return new Receiver<>() {
      @Override
      public void onMessage(long call, RaftMessage message) {
        if (message instanceof RaftMessage.Request request && groups.containsKey(request.group())) {
          carried.add(request.group());
        }
        requests.onMessage(call, message);
      }

      @Override
      public void onClosed(Closure why) {
        String peer = link.peer().name();
        for (String group : carried) {
          laneOf(group).loop().run(() -> runOf(group).ifPresent(it -> it.lostConnectionFrom(peer)));
        }
      }
    };
  }

  private CompletableFuture<RaftMessage> answer(Peer peer, RaftMessage message) {
    if (!(message instanceof RaftMessage.Request request)) {
      return completedFuture(NOBODY);
    }
    return ask(
        request.group(),
        NOBODY,
        run ->
            switch (request) {
              case Call call -> run.gate.receive(peer.name(), call);
              case Inquire inquire ->
                  run.answer(inquire.inquiry())
                      .thenApply(answer -> answer.<RaftMessage>map(Reported::new).orElse(NOBODY));
            });
  }

  private CompletableFuture<SnapshotMessage> upload(SnapshotMessage message) {
    return switch (message) {
      case SnapshotMessage.Borrow(String group, long term) ->
          ask(
              group,
              NO_SNAPSHOT,
              run ->
                  completedFuture(
                      run.lendIfLevelIn(term)
                          .<SnapshotMessage>map(SnapshotMessage.Listing::new)
                          .orElse(NO_SNAPSHOT)));
      case SnapshotMessage.Request request -> {
        NodeContext lane = laneOf(request.group());
        yield runOf(request.group())
            .map(run ->
                CompletableFuture.supplyAsync(
                    () -> Upload.answer(run.shelf, lane.copies(), request, run.vitals::fail),
                    lane.workers()))
            .orElseGet(() -> completedFuture(NO_SNAPSHOT));
      }
      default -> completedFuture(NO_SNAPSHOT);
    };
  }

  /** Puts {@code question} on the group's peer loop. Those from one link keep their order. */
  private <T> CompletableFuture<T> ask(
      String group, T ifAbsent, Function<Run<?, ?>, CompletableFuture<T>> question) {
    Loop loop = laneOf(group).loop();
    if (loop.inLoop()) {
      return runOf(group).map(question).orElseGet(() -> completedFuture(ifAbsent));
    }
    return CompletableFuture.supplyAsync(() -> ask(group, ifAbsent, question), loop)
        .thenCompose(Function.identity());
  }

  private NodeContext laneOf(String group) {
    return lanes.get(Lanes.numberOf(group));
  }

  private Optional<Run<?, ?>> runOf(String group) {
    Supervisor<?, ?> supervisor = groups.get(group);
    return Optional.ofNullable(supervisor == null ? null : supervisor.run());
  }
}
