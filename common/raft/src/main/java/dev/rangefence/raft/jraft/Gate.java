package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import dev.rangefence.raft.LeaderLease;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Admission;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.raft.admission.Roster;
import dev.rangefence.raft.jraft.RaftMessage.Call;
import dev.rangefence.raft.jraft.RaftMessage.Declined;
import dev.rangefence.raft.jraft.RaftMessage.Reply;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * All that passes between one JRaft node and its peers, and the rules for what may. This is where
 * {@link Admission} takes effect (G9), and where a replica with a stalled disk falls silent so that
 * another takes over. It lives on the peer loop, which keeps appends in order.
 */
final class Gate {
  /** Enough for the entries that open a term, which a full disk must not keep out. */
  private static final int SMALL_APPEND_BYTES = 1024;

  private final String group;
  private final NodeImpl node;
  private final Roster roster;
  private final Admission admission;
  private final Vitals vitals;
  private final ElectionPacer pacer;
  private final ForkCheck forks;
  private final VoterProgress progress;
  private final ReadAhead readAhead;
  private final CopySource source;
  private final Changes changes;
  private final FullDisks fullDisks;
  private final NodeContext context;
  private final Set<Response> open = new HashSet<>();
  private boolean closed;

  Gate(
      String group,
      NodeImpl node,
      Roster roster,
      Admission admission,
      Vitals vitals,
      ElectionPacer pacer,
      ForkCheck forks,
      VoterProgress progress,
      ReadAhead readAhead,
      CopySource source,
      Changes changes,
      FullDisks fullDisks,
      NodeContext context) {
    this.group = group;
    this.node = node;
    this.roster = roster;
    this.admission = admission;
    this.vitals = vitals;
    this.pacer = pacer;
    this.forks = forks;
    this.progress = progress;
    this.readAhead = readAhead;
    this.source = source;
    this.changes = changes;
    this.fullDisks = fullDisks;
    this.context = context;
  }

  /** Takes no more requests, and leaves none unanswered. What the node says in parting passes. */
  void close() {
    closed = true;
    List.copyOf(open).forEach(response -> response.finish(new Declined("the replica has stopped")));
  }

  /** JRaft calls this on any thread, often with a lock held. Requests leave in order. */
  void send(String to, Message request, Duration timeout, InvokeCallback callback) {
    // Even from the loop itself it queues, so as not to pass what another thread has queued.
    context
        .loop()
        .execute(() -> {
          Optional<Member> peer = roster.addresses().find(to);
          Packet packet = new Packet(request);
          admission.noteTerm(packet.term());
          if (peer.isEmpty() || changes.isDismissed(to) || !maySend(request)) {
            callback.complete(null, new RemotingException("it was held back"));
            return;
          }
          Duration patience = timeout;
          if (request instanceof RequestVoteRequest vote) {
            patience = NodeContext.DISK_PATIENCE;
            if (!vote.getPreVote()) {
              pacer.tookPartInVote(vote.getTerm());
            }
          }
          context
              .peers()
              .call(
                  peer.get().address(),
                  new Call(
                      group, roster.self().name(), to, roster.lineage(), roster.boots(), packet),
                  patience)
              .whenComplete((reply, failure) -> deliverWhenDue(to, request, reply, callback));
        });
  }

  CompletableFuture<RaftMessage> receive(String from, Call call) {
    Message request = call.request().message();
    if (closed
        || !call.to().equals(roster.self().name())
        || !counts(call.from(), call.lineage(), call.boots(), call.request())
        || !mayReceive(request)
        || (changesTheLog(request) && !admission.mayTakeFrom(call.from(), call.request().term()))) {
      return CompletableFuture.completedFuture(new Declined("the replica cannot take that now"));
    }
    Response response = new Response();
    open.add(response);
    if (request instanceof AppendEntriesRequest append) {
      if (append.getTerm() >= vitals.term()) {
        if (forks.contradicts(append)) {
          response.finish(new Declined("the replica must undo entries first"));
          return response.reply;
        }
        pacer.heardFrom(from);
        vitals.catchUp.onLeaderCommitted(append.getCommittedIndex());
      }
      if (append.getData().size() > 0 && vitals.logLimit.isReached()) {
        response.finish(new Declined("the replica must cut its log first"));
        return response.reply;
      }
      vitals.logLimit.take(append.getData().size());
      AppendEntriesRequest news = Appends.beyond(forks.snapshotEnd().index(), append);
      response.handle(done -> node.handleAppendEntriesRequest(news, done));
    } else {
      // These wait for the disk, or for a whole snapshot.
      context.workers().execute(() -> response.handle(done -> handleSlowly(from, request, done)));
    }
    return request instanceof InstallSnapshotRequest offer
        ? response.reply.thenApply(answer -> source.correct(offer, answer))
        : response.reply;
  }

  /**
   * Whether a message is from the latest holder of its sender's name, and this replica may heed it.
   */
  private boolean counts(String sender, long lineage, List<Boot> boots, Packet packet) {
    if (!roster.accept(sender, lineage, boots)) {
      return false;
    }
    admission.noteTerm(packet.term());
    return admission.mayFollow();
  }

  /** A follower forwards a barrier to its leader unless that is held back here. */
  private boolean maySend(Message request) {
    return admission.mayFollow()
        && switch (request) {
          case AppendEntriesRequest _, InstallSnapshotRequest _ ->
              admission.mayStand() && vitals.responsive() && !vitals.makingWay;
          case RequestVoteRequest vote ->
              admission.mayStand()
                  && !vitals.makingWay
                  && maySupport(vote)
                  && (!vote.getPreVote() || pacer.precedence.mayAskForPreVotes());
          case TimeoutNowRequest _ -> true;
          default -> false;
        };
  }

  private boolean mayReceive(Message request) {
    return switch (request) {
      case AppendEntriesRequest append ->
          !context.disk().exhausted()
              || append.getData().size() <= SMALL_APPEND_BYTES
              || !Commands.needRoom(append)
              || fullDisks.isNeededFor(append.getPrevLogIndex() + 1, append.getCommittedIndex());
      case InstallSnapshotRequest _ -> true;
      case RequestVoteRequest vote -> maySupport(vote);
      case TimeoutNowRequest _ -> admission.mayStand() && vitals.responsive();
      default -> false;
    };
  }

  private static boolean changesTheLog(Message request) {
    return request instanceof AppendEntriesRequest || request instanceof InstallSnapshotRequest;
  }

  private boolean maySupport(RequestVoteRequest vote) {
    return admission.mayVoteFor(new LogPoint(vote.getLastLogTerm(), vote.getLastLogIndex()))
        && vitals.responsive();
  }

  private @Nullable Message handleSlowly(String from, Message request, RpcRequestClosure done) {
    return switch (request) {
      case RequestVoteRequest vote when vote.getPreVote() -> {
        Message answer = preVote(vote);
        if (isGrant(answer)) {
          context.loop().execute(() -> pacer.precedence.grantedPreVote(from, vote.getTerm()));
        }
        yield answer;
      }
      case RequestVoteRequest vote -> {
        Message answer = node.handleRequestVoteRequest(vote);
        if (isGrant(answer)) {
          context.loop().execute(() -> pacer.tookPartInVote(vote.getTerm()));
        }
        yield answer;
      }
      case InstallSnapshotRequest install ->
          node.handleInstallSnapshot(source.choose(from, install), done);
      default -> node.handleTimeoutNowRequest((TimeoutNowRequest) request, done);
    };
  }

  private static boolean isGrant(Message answer) {
    return answer instanceof RequestVoteResponse response && response.getGranted();
  }

  /**
   * JRaft ignores a candidate that its own log does not name, which an empty or old log may never
   * do unless that candidate wins. Such a log is below the floor, or has missed the candidate's
   * addition. The vote itself still compares the logs.
   */
  private Message preVote(RequestVoteRequest vote) {
    boolean newcomer =
        !node.getCurrentConf().contains(PeerId.parsePeer(vote.getServerId()))
            && vote.getLastLogIndex() > node.getLastCommittedIndex();
    return (admission.mayStand() && !newcomer)
            || node.getLeaderId() != null
            || vote.getTerm() < vitals.term()
        ? node.handlePreVoteRequest(vote)
        : RequestVoteResponse.newBuilder().setTerm(vitals.term()).setGranted(true).build();
  }

  /**
   * A vote waits until any earlier leader's lease is over (G14), and an append's answer until the
   * entries after it have been read. Heartbeats, which have no data field, are never held.
   */
  private void deliverWhenDue(
      String sender, Message request, @Nullable RaftMessage answer, InvokeCallback callback) {
    if (answer instanceof Reply reply
        && reply.response().message() instanceof AppendEntriesResponse response
        && response.getSuccess()
        && request instanceof AppendEntriesRequest append
        && append.hasData()) {
      readAhead.whenWarm(
          sender,
          append.getPrevLogIndex() + append.getEntriesCount() + 1,
          () -> deliver(sender, request, answer, callback));
    } else if (request instanceof RequestVoteRequest vote && !vote.getPreVote()) {
      context
          .loop()
          .schedule(LeaderLease.SUCCESSION, () -> deliver(sender, request, answer, callback));
    } else {
      deliver(sender, request, answer, callback);
    }
  }

  /**
   * Answers to appends are handled here, one at a time, which JRaft's count of ReadIndex answers
   * relies on. A vote's answer may start an election, which waits for the disk.
   */
  private void deliver(
      String sender, Message request, @Nullable RaftMessage answer, InvokeCallback callback) {
    if (!(answer instanceof Reply reply)) {
      if (CopySource.STILL_BEHIND.equals(answer)) {
        changes.startOver(sender);
      }
      callback.complete(
          null, new RemotingException(answer == null ? "no answer" : answer.toString()));
    } else if (!counts(sender, roster.lineage(), reply.boots(), reply.response())) {
      callback.complete(null, new RemotingException("the answer no longer counts"));
    } else if (request instanceof RequestVoteRequest vote
        && vote.getPreVote()
        && !pacer.precedence.mayCountPreVotes()) {
      callback.complete(null, new RemotingException("a rival goes first"));
    } else if (request instanceof RequestVoteRequest) {
      context.workers().execute(() -> callback.complete(reply.response().message(), null));
    } else {
      progress.answered(sender, request, reply.response().message());
      callback.complete(reply.response().message(), null);
    }
  }

  /** The way back to the sender of one request. */
  private final class Response implements RpcContext {
    final CompletableFuture<RaftMessage> reply = new CompletableFuture<>();

    /** {@code handler} either returns the answer, or gives it to its closure later. */
    void handle(Function<RpcRequestClosure, @Nullable Message> handler) {
      try {
        Message answer = handler.apply(new RpcRequestClosure(this));
        if (answer != null) {
          sendResponse(answer);
        }
      } catch (RuntimeException e) {
        context.loop().run(() -> finish(new Declined(e.toString())));
        vitals.fail(e);
      }
    }

    @Override
    public void sendResponse(Object answer) {
      context
          .loop()
          .run(() -> roster.stored().thenAccept(stored -> send((Message) answer, stored)));
    }

    private void send(Message answer, boolean rosterStored) {
      finish(
          rosterStored && vitals.voteIsDurable() && admission.mayFollow()
              ? new Reply(roster.boots(), new Packet(answer))
              : new Declined("the replica cannot stand by its answer"));
    }

    void finish(RaftMessage answer) {
      open.remove(this);
      reply.complete(answer);
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException();
    }

    @Override
    public String getRemoteAddress() {
      throw new UnsupportedOperationException();
    }
  }
}
