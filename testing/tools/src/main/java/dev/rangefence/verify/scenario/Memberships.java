package dev.rangefence.verify.scenario;

import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.verify.history.RecordedSnapshot;
import dev.rangefence.verify.load.Load;
import dev.rangefence.verify.load.RecordedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Users leave a team and join it again, while every client checks their way to a department so
 * often that it leases those listings. After each leave, every client checks once more, and must
 * deny. All checks also go into the history.
 */
final class Memberships {
  private static final int USERS = 4;
  private static final int CHECKS_PER_SECOND = 400;
  private static final int CHANGES_PER_SECOND = 4;
  private static final int VALUE_BYTES = 60;

  private final Run run;
  private final Load load;
  private final Member team;
  private final List<Member> users;
  private final AtomicInteger nextChecks = new AtomicInteger();
  private final AtomicInteger admitted = new AtomicInteger();
  private final AtomicInteger leasedBeforeALeave = new AtomicInteger();

  /** The groups that it is in are listed under its prefix. It can be in only one. */
  private record Member(Prefix prefix, Key membership, AtomicBoolean changing) {}

  Memberships(Run run) {
    this.run = run;
    this.load = run.load();
    this.team = newMember();
    this.users = IntStream.range(0, USERS).mapToObj(_ -> newMember()).toList();
  }

  private Member newMember() {
    String prefix = "{" + run.newKeys("member").findFirst().orElseThrow().toUtf8() + "}/in/";
    return new Member(Prefix.of(prefix), Key.of(prefix + "group"), new AtomicBoolean());
  }

  /** One for each tag of the users, for faults to aim at. */
  List<Key> keys() {
    return users.stream().map(Member::membership).toList();
  }

  void start() {
    QuietKeys.write(run, team.membership);
    AtomicInteger checks = new AtomicInteger();
    AtomicInteger changes = new AtomicInteger();
    load.stream(
        CHECKS_PER_SECOND, sender -> check(sender, users.get(checks.getAndIncrement() % USERS)));
    load.stream(
        CHANGES_PER_SECOND, sender -> change(sender, users.get(changes.getAndIncrement() % USERS)));
  }

  void judge() {
    run.expect(
        "the next check denies a member who has left",
        admitted.get() == 0 && nextChecks.get() > 0 && leasedBeforeALeave.get() > 0,
        "%,d of %,d checks let one in; %,d times a client had leased the listings"
            .formatted(admitted.get(), nextChecks.get(), leasedBeforeALeave.get()));
  }

  private CompletableFuture<Boolean> check(RecordedClient sender, Member user) {
    return load.readInSteps(
        sender,
        List.of(user.membership),
        view ->
            isIn(view, user)
                .thenCompose(
                    in -> in ? isIn(view, team) : CompletableFuture.completedFuture(false)));
  }

  private static CompletableFuture<Boolean> isIn(RecordedSnapshot view, Member member) {
    return view.list(ListCursor.of(member.prefix), List.of(member.membership))
        .thenApply(page -> !page.keys().isEmpty());
  }

  private void change(RecordedClient sender, Member user) {
    if (user.changing.compareAndSet(false, true)) {
      load.read(sender, List.of(user.membership))
          .thenCompose(found -> change(sender, user, found.getFirst()))
          .whenComplete((_, _) -> user.changing.set(false));
    }
  }

  /** A join names the absence that it ends, so none of unknown outcome can undo a later leave. */
  private CompletableFuture<?> change(RecordedClient sender, Member user, Versioned now) {
    Condition unchanged = Condition.ifVersion(now.version());
    if (!now.found()) {
      return sender.put(user.membership, VALUE_BYTES, unchanged);
    }
    load.clients()
        .forEach(each -> leasedBeforeALeave.addAndGet(check(each, user).isDone() ? 1 : 0));
    return sender
        .delete(user.membership, unchanged)
        .thenCompose(outcome -> {
          List<CompletableFuture<?>> checks = new ArrayList<>();
          if (outcome instanceof WriteOutcome.Committed) {
            load.clients().forEach(each -> checks.add(check(each, user).thenAccept(this::count)));
          }
          return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new));
        });
  }

  private void count(boolean allowed) {
    nextChecks.incrementAndGet();
    admitted.addAndGet(allowed ? 1 : 0);
  }
}
