package dev.rangefence.verify.scenario;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.store.directory.RefusedWrite.Why;
import dev.rangefence.verify.load.RecordedClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A write that is stuck while its range changes owner. Nobody else writes its key, so a refusal for
 * that key is a refusal of this very write.
 *
 * <p>One that is bound for storage proves something only if it meets the guard. A write in the
 * network is addressed to one storage node, and if that node no longer leads when it arrives, it is
 * turned away before any guard is looked at. Such a stall is void: it neither passes nor fails.
 */
final class Stall {
  static final int BYTES = 32;
  private static final Duration ARRIVAL = Duration.ofSeconds(15);
  private static final int MAX_REPLACEMENTS = 3;

  /** Who has to refuse the write. */
  enum Receiver {
    CACHE,
    STORAGE
  }

  private final Run run;
  private final String where;
  private final Key key;
  private final Receiver receiver;
  private final Version before;
  private final List<String> owners = new ArrayList<>();
  private int refusedEarlier;

  /** Writes the key once, and gives its range to {@code owner}. */
  Stall(Run run, String where, Key key, String owner, Receiver receiver) {
    this.run = run;
    this.where = where;
    this.key = key;
    this.receiver = receiver;
    before = QuietKeys.write(run, key);
    run.admin().move(key.position(), owner).join();
    owners.add(owner);
  }

  /** Makes cache servers log the writes that they refuse. */
  static ClusterSpec loggingRefusals(ClusterSpec spec) {
    return spec.withSetting(Role.CACHE, "debug-log", "dev.rangefence.refusals");
  }

  /** The write stays in the network until the next heal. Its client has given up and gone. */
  static Stall betweenClientAndCache(Run run, Key key, String owner) {
    Stall stall = new Stall(run, "held before the cache", key, owner, Receiver.CACHE);
    Rule hold = Rule.hold("stalled-client", Role.CACHE.label());
    try (RangefenceClient client = run.cluster().clientBuilder().name(hold.from()).build()) {
      RecordedClient sender = new RecordedClient(hold.from(), client, run.recorder());
      sender.read(List.of(key)).join();
      stall.expectNoSuccess(stall.putAndHold(sender, hold));
      run.faults().strand(hold);
    }
    return stall;
  }

  /** The write stays in the network until the next heal. Its range has moved once. */
  static Stall betweenCacheAndStorage(Run run, Key key, String owner) {
    if (run.hasStorageNodes()) {
      run.await("storage's leaders have settled", () -> run.storage().overview().join().settled());
    }
    Stall stall = new Stall(run, "held before storage", key, owner, Receiver.STORAGE);
    Rule hold = Rule.hold(owner, Role.STORAGE.label());
    CompletableFuture<WriteOutcome> write = stall.putAndHold(run.load().clients().getFirst(), hold);
    // The range must leave before the owner gets storage back, or it would rightly send the write
    // again.
    stall.changeOwner(1);
    run.faults().strand(hold);
    stall.expectNoSuccess(write);
    return stall;
  }

  /** Returns once the write's bytes are in the proxy. */
  private CompletableFuture<WriteOutcome> putAndHold(RecordedClient sender, Rule hold) {
    CompletableFuture<WriteOutcome> write =
        run.recorder()
            .put(
                sender.name(),
                key,
                BYTES,
                Condition.always(),
                value -> {
                  run.fault(hold + ", from a write on", () -> run.faults().addAt(value, hold));
                  return sender.client().write(key, value, Condition.always());
                });
    run.await("the proxy has caught the write", () -> run.faults().rules().contains(hold));
    return write;
  }

  void expectNoSuccess(CompletableFuture<WriteOutcome> write) {
    WriteOutcome outcome = write.join();
    run.expect(
        where + ": the client is told refused or unknown",
        outcome instanceof WriteOutcome.Unknown || outcome instanceof WriteOutcome.Refused,
        outcome.getClass().getSimpleName());
  }

  /** Waits until the controllers have taken the range from its first owner. */
  void awaitTakeover() {
    run.await("the lease of " + owners + " has run out", () -> !owners.contains(owner()));
    owners.add(owner());
  }

  /**
   * Makes sure that the range has changed owner {@code times} times. It goes to a server that has
   * not had it yet, and at last back to the first.
   */
  void changeOwner(int times) {
    if (owners.size() <= times) {
      String next =
          run.cluster().nodes(Role.CACHE).stream()
              .map(LocalNode::name)
              .filter(name -> !owners.contains(name))
              .findFirst()
              .orElse(owners.getFirst());
      run.step(
          "the range of the write " + where + " moves to " + next,
          () -> run.admin().move(key.position(), next).join());
      owners.add(owner());
    }
  }

  private String owner() {
    return String.valueOf(run.admin().locate(key.position()).join().owner());
  }

  /** Call just before the write goes on its way. Only what is refused from now on counts. */
  void beforeRelease() {
    refusedEarlier = 0;
    refusedEarlier = refusals().size();
  }

  /** Waits for the write to be refused as it must be: by a cache server, or by storage's guard. */
  private boolean awaitRefusal() {
    return Waiting.until(
        ARRIVAL,
        () ->
            refusals().stream()
                .anyMatch(line -> receiver == Receiver.CACHE || says(line, Why.FENCED)));
  }

  /**
   * Expects the guard to refuse a write that was held before storage and has been released. While
   * the latest is void, another is held, and given to {@code release}. Returns those others.
   */
  static List<Stall> untilOneMeetsTheGuard(Run run, Stall first, Consumer<Stall> release) {
    List<Stall> others = new ArrayList<>();
    Stall latest = first;
    while (others.size() < MAX_REPLACEMENTS && latest.missedTheGuard()) {
      run.step("storage's lead moved, so the write met no guard: another is held", () -> {});
      Key key = run.newKeys("stalled").findFirst().orElseThrow();
      latest = betweenCacheAndStorage(run, key, first.owners.getFirst());
      others.add(latest);
      release.accept(latest);
    }
    latest.expectRefused();
    return others;
  }

  /** Whether the write did arrive, but only at a storage node that had stopped leading. */
  private boolean missedTheGuard() {
    return !awaitRefusal()
        && !refusals().isEmpty()
        && refusals().stream().allMatch(line -> says(line, Why.MISROUTED));
  }

  private static boolean says(String refusal, Why why) {
    return refusal.startsWith(why.name());
  }

  void expectRefused() {
    boolean refused = awaitRefusal();
    List<String> refusals = refusals().stream().distinct().toList();
    run.expect(
        where + ": the write arrives and is " + (receiver == Receiver.CACHE ? "refused" : "fenced"),
        refused,
        String.join(", ", owners)
            + "; "
            + (refusals.isEmpty() ? "no refusal was seen" : String.join("; ", refusals)));
  }

  void expectUnchanged() {
    QuietKeys.expectUnchanged(run, where + ": the key", key, before);
  }

  private List<String> refusals() {
    Stream<String> all =
        receiver == Receiver.STORAGE
            ? run.backing().refusals(key).stream()
            : refusedBy(owners.getFirst());
    return all.skip(refusedEarlier).toList();
  }

  private Stream<String> refusedBy(String server) {
    String marker = "refused write key=" + key + " reason=";
    try (Stream<String> lines = Files.lines(run.cluster().node(server).log())) {
      return lines
          .filter(line -> line.contains(marker))
          .map(line -> line.substring(line.indexOf(marker) + marker.length()) + " at " + server)
          .toList()
          .stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
