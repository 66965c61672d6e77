package dev.rangefence.control.admin;

import dev.rangefence.control.ControllerFinder;
import dev.rangefence.control.admin.AdminException.Kind;
import dev.rangefence.control.admin.AdminMessage.Done;
import dev.rangefence.control.admin.AdminMessage.Drain;
import dev.rangefence.control.admin.AdminMessage.Floor;
import dev.rangefence.control.admin.AdminMessage.GetStatus;
import dev.rangefence.control.admin.AdminMessage.ListRanges;
import dev.rangefence.control.admin.AdminMessage.Locate;
import dev.rangefence.control.admin.AdminMessage.Merge;
import dev.rangefence.control.admin.AdminMessage.Move;
import dev.rangefence.control.admin.AdminMessage.NotLeader;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.admin.AdminMessage.Ranges;
import dev.rangefence.control.admin.AdminMessage.Refused;
import dev.rangefence.control.admin.AdminMessage.SetController;
import dev.rangefence.control.admin.AdminMessage.SetSharder;
import dev.rangefence.control.admin.AdminMessage.Split;
import dev.rangefence.control.admin.AdminMessage.Status;
import dev.rangefence.control.admin.AdminMessage.TakeFloor;
import dev.rangefence.core.Address;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Backoff;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Inspects, moves, splits and merges ranges. It finds the leading controller and repeats each
 * request until it is answered or its time is up. Any thread may call it. Futures complete on the
 * loop, and fail only with an {@link AdminException}.
 */
public final class AdminClient implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(100);

  /** The controller says "not yet" after a second, so a longer silence means that it is stuck. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

  private final Caller<AdminMessage> caller;
  private final Loop loop;
  private final ControllerFinder finder;
  private final Duration timeout;

  /** At least one of {@code nodes} must be a controller. */
  public AdminClient(Network network, Loop loop, List<Address> nodes) {
    this(
        new Caller<>(network, AdminMessage.PROTOCOL, loop),
        loop,
        new ControllerFinder(network.controllers(), nodes),
        DEFAULT_TIMEOUT);
  }

  private AdminClient(
      Caller<AdminMessage> caller, Loop loop, ControllerFinder finder, Duration timeout) {
    this.caller = caller;
    this.loop = loop;
    this.finder = finder;
    this.timeout = timeout;
  }

  /** Returns a view, over the same connections, whose requests give up after {@code limit}. */
  public AdminClient withTimeout(Duration limit) {
    return new AdminClient(caller, loop, finder, limit);
  }

  public CompletableFuture<ClusterStatus> status() {
    return ask(new GetStatus(), Status.class).thenApply(Status::status);
  }

  /** Whether there is a cluster. It waits while storage has yet to show that there is none. */
  public CompletableFuture<Boolean> isCreated() {
    return ask(new GetStatus(), AdminMessage.class).thenApply(Status.class::isInstance);
  }

  /**
   * Founds a cluster on empty nodes (I8), unless there is one that is as open as was asked for.
   *
   * @param closed whether the cluster is to be loaded before it answers applications
   */
  public CompletableFuture<Void> create(boolean closed) {
    return order(new AdminMessage.Create(closed));
  }

  /** The cache servers that {@link #status} no longer lists, because their leases ran out. */
  public CompletableFuture<List<ExpiredServer>> expiredServers() {
    return ask(new AdminMessage.ListExpired(), AdminMessage.Expired.class)
        .thenApply(AdminMessage.Expired::servers);
  }

  /** The range that holds {@code position}. */
  public CompletableFuture<RangeInfo> locate(long position) {
    return ask(new Locate(position), Ranges.class).thenApply(reply -> reply.ranges().getFirst());
  }

  /** All ranges with their load, in order. They are read in pages, so this is not a snapshot. */
  public CompletableFuture<List<RangeInfo>> ranges() {
    return rangesFrom(Long.MIN_VALUE, new ArrayList<>());
  }

  private CompletableFuture<List<RangeInfo>> rangesFrom(long from, List<RangeInfo> before) {
    return ask(new ListRanges(from), Ranges.class)
        .thenCompose(page -> {
          if (page.ranges().getFirst().interval().first() != from) {
            return ranges(); // The two pages were merged at their border.
          }
          before.addAll(page.ranges());
          long last = before.getLast().interval().last();
          return last == Long.MAX_VALUE
              ? CompletableFuture.completedFuture(before)
              : rangesFrom(last + 1, before);
        });
  }

  /**
   * Gives the range that holds {@code position} to the server named {@code to}, unless that has it
   * already. Completes once the former owner is fenced (L7).
   */
  public CompletableFuture<RangeInfo> move(long position, String to) {
    return ask(new Move(position, to), Ranges.class).thenApply(reply -> reply.ranges().getFirst());
  }

  /** Makes a range start at {@code position}. Both halves keep their owner and entries. */
  public CompletableFuture<Void> split(long position) {
    return order(new Split(position));
  }

  /**
   * Joins the range that starts at {@code position}, if one does, to the range before it. The two
   * must have the same owner, which keeps their entries.
   */
  public CompletableFuture<Void> merge(long position) {
    return order(new Merge(position));
  }

  /** Moves every range off {@code server}, and gives it none until it restarts or is undrained. */
  public CompletableFuture<Void> drain(String server) {
    return order(new Drain(server, true));
  }

  /** Lets a drained or unfit server take ranges again. */
  public CompletableFuture<Void> undrain(String server) {
    return order(new Drain(server, false));
  }

  /**
   * Turns the built-in sharder on or off. When it is off, the controller moves only the ranges of
   * servers that have failed or are being drained.
   */
  public CompletableFuture<Void> setSharder(boolean on) {
    return order(new SetSharder(on));
  }

  /** Whether the cluster has yet to open to applications (I9). */
  public CompletableFuture<Boolean> isClosed() {
    return ask(new AdminMessage.AskClosed(), AdminMessage.Closed.class)
        .thenApply(AdminMessage.Closed::on);
  }

  /** The name under which a loader may write until the next recovery (I9). */
  public CompletableFuture<String> loaderName() {
    return clusterVersion()
        .thenCompose(version ->
            version.isAtLeast(ClusterVersion.V0_6)
                ? ask(new AdminMessage.AskBirth(), Floor.class)
                    .thenApply(birth -> Loading.clientName(birth.token()))
                : CompletableFuture.completedFuture(Loading.CLIENT_NAME));
  }

  /** Which formats the cluster uses (I10). */
  public CompletableFuture<ClusterVersion> clusterVersion() {
    return askForVersion(new AdminMessage.AskVersion());
  }

  /** Lets the cluster use this release's formats. It is refused while a node runs an older one. */
  public CompletableFuture<ClusterVersion> finishUpgrade() {
    return askForVersion(new AdminMessage.FinishUpgrade());
  }

  private CompletableFuture<ClusterVersion> askForVersion(AdminMessage request) {
    return ask(request, AdminMessage.AtVersion.class).thenApply(AdminMessage.AtVersion::version);
  }

  /** Completes once the cache servers answer applications. A loader's banner must allow it. */
  public CompletableFuture<Void> open() {
    return order(new AdminMessage.Open());
  }

  /** Whether the keys under {@code sql/} are reserved for fronted tables (F10). */
  public CompletableFuture<Boolean> fronts() {
    return ask(new AdminMessage.AskFronts(), AdminMessage.Fronts.class)
        .thenApply(AdminMessage.Fronts::on);
  }

  /** Completes once no server that has a lease answers such a key from storage. */
  public CompletableFuture<Void> reserveFronted() {
    return order(new AdminMessage.ReserveFronted());
  }

  /** Returns a token that nobody holds: above all issued so far, and below all later ones (G6). */
  public CompletableFuture<Token> takeFloor() {
    return ask(new TakeFloor(), Floor.class).thenApply(Floor::token);
  }

  /** For a storage node to say that one of its groups has stopped between two histories (G9). */
  public CompletableFuture<Void> dispute() {
    return order(new AdminMessage.Dispute());
  }

  /** Finds out whether the database lacks acknowledged commits (H3), and changes nothing. */
  public CompletableFuture<Optional<AdminMessage.Loss>> loss() {
    return ask(AdminMessage.AcceptLoss.QUESTION, AdminMessage.class)
        .thenApply(reply -> {
          if (reply instanceof AdminMessage.NotCreated) {
            throw new AdminException(Kind.REFUSED, AdminMessage.NotCreated.ADVICE);
          }
          return reply instanceof AdminMessage.Loss loss ? Optional.of(loss) : Optional.empty();
        });
  }

  /** Completes once the cluster uses the PostgreSQL primary at {@code host}. Safe to repeat. */
  public CompletableFuture<Void> adopt(String host) {
    return order(new AdminMessage.Adopt(host));
  }

  /** Gives up what {@link #loss} found. It is refused if the database or its loss has changed. */
  public CompletableFuture<Void> acceptLoss(AdminMessage.Loss loss) {
    return order(new AdminMessage.AcceptLoss(loss.instance()));
  }

  /** Makes the running controller at {@code address} a voter, once it has caught up. */
  public CompletableFuture<Void> addController(Address address) {
    return order(new SetController(address, true));
  }

  /** Takes the controller at {@code address} out of the group. It need not be running. */
  public CompletableFuture<Void> removeController(Address address) {
    return order(new SetController(address, false));
  }

  /** Says how the controllers differ from storage. It is refused if they need no recovery. */
  public CompletableFuture<AdminMessage.Unsound> diagnose() {
    return ask(new AdminMessage.Recover(false), AdminMessage.Unsound.class);
  }

  /** Rebuilds the controllers from storage if they need it, which takes about 15 s (I6). */
  public CompletableFuture<Void> recover() {
    return order(new AdminMessage.Recover(true));
  }

  /** Like {@link #recover}, but gives up what only silent servers of the database have (H9). */
  public CompletableFuture<Void> recoverWithoutMissing() {
    return order(new AdminMessage.RecoverWithoutMissing());
  }

  @Override
  public void close() {
    caller.close();
  }

  private CompletableFuture<Void> order(AdminMessage request) {
    return ask(request, Done.class).thenAccept(done -> {});
  }

  private <R extends AdminMessage> CompletableFuture<R> ask(AdminMessage request, Class<R> reply) {
    Request<R> attempts = new Request<>(request, reply);
    loop.run(attempts::send);
    return attempts.result;
  }

  /** One request and its attempts. */
  private final class Request<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final AdminMessage message;
    private final Class<R> replyType;
    private final long deadlineNanos = loop.clock().nanos() + timeout.toNanos();
    private final Set<Address> rejecting = new HashSet<>();
    private boolean mayHaveEffect;
    private final Backoff backoff = new Backoff(Duration.ofMillis(1), LONGEST_PAUSE);

    Request(AdminMessage message, Class<R> replyType) {
      this.message = message;
      this.replyType = replyType;
    }

    void send() {
      Address to = finder.current();
      long sentNanos = loop.clock().nanos();
      Duration limit = Duration.ofNanos(Math.clamp(nanosLeft(), 1, ATTEMPT_TIMEOUT.toNanos()));
      caller
          .call(to, message, limit)
          .whenComplete((reply, failure) -> {
            if (failure == null) {
              onReply(to, reply);
            } else {
              onFailure(to, failure, loop.clock().nanos() - sentNanos);
            }
          });
    }

    private void onReply(Address from, AdminMessage reply) {
      if (reply instanceof Status(ClusterStatus status)) {
        finder.known().replace(status.controllers());
      }
      switch (reply) {
        case NotLeader(@Nullable Address leader, List<Address> controllers) -> {
          finder.known().add(controllers);
          finder.missed(from, leader);
          retry(
              "no controller leads; most of %s must be up, with their data. If that is lost, run 'rangefence recover'"
                  .formatted(controllers));
        }
        case NotYet(String reason, boolean underWay) -> {
          mayHaveEffect |= underWay;
          retry(reason);
        }
        case Refused(String reason) -> fail(Kind.REFUSED, reason);
        case AdminMessage.NotCreated _ when !replyType.isInstance(reply) ->
            fail(Kind.REFUSED, AdminMessage.NotCreated.ADVICE);
        case AdminMessage.Loss _ when !replyType.isInstance(reply) ->
            fail(Kind.REFUSED, "the database has changed since its loss was shown; look again");
        default -> {
          if (replyType.isInstance(reply)) {
            result.complete(replyType.cast(reply));
          } else {
            fail(Kind.UNKNOWN, from + " sent the wrong kind of reply");
          }
        }
      }
    }

    private void onFailure(Address to, Throwable failure, long waitedNanos) {
      mayHaveEffect |= CallFailure.mayHaveArrived(failure);
      CallFailure call = CallFailure.in(failure);
      String reason = String.valueOf(failure.getMessage());
      if (waitedNanos >= ATTEMPT_TIMEOUT.toNanos()) {
        finder.silent(to);
      } else {
        finder.missed(to, null);
      }
      // One address may have gone to another cluster, or to a node of another role.
      if (call != null
          && call.kind() == CallFailure.Kind.REJECTED
          && rejecting.add(to)
          && rejecting.size() >= finder.count()) {
        fail(Kind.REFUSED, reason);
      } else {
        retry(reason);
      }
    }

    private void retry(String reason) {
      long pauseNanos = backoff.nextNanos();
      if (nanosLeft() > 2 * pauseNanos) {
        // Requests that wait out an outage try again together, and so share one connection.
        boolean longest = pauseNanos == LONGEST_PAUSE.toNanos();
        long pastNanos = longest ? Math.floorMod(loop.clock().nanos(), pauseNanos) : 0;
        loop.schedule(pauseNanos - pastNanos, this::send);
      } else {
        fail(Kind.UNREACHABLE, "gave up after " + timeout.toMillis() + " ms: " + reason);
      }
    }

    private void fail(Kind kind, String reason) {
      result.completeExceptionally(new AdminException(mayHaveEffect ? Kind.UNKNOWN : kind, reason));
    }

    private long nanosLeft() {
      return deadlineNanos - loop.clock().nanos();
    }
  }
}
