package dev.rangefence.store.replicated;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.Witness;
import dev.rangefence.store.replicated.StorageMessage.Apply;
import dev.rangefence.store.replicated.StorageMessage.Confirmed;
import dev.rangefence.store.replicated.StorageMessage.Read;
import dev.rangefence.store.replicated.StorageMessage.Remind;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Request;
import dev.rangefence.store.replicated.StorageMessage.Standing;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;
import dev.rangefence.store.replicated.StorageMessage.WhoLeads;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class GroupChannelTest implements GroupChannel.Listener {
  private static final Key KEY = Key.of("door");
  private static final Protocol<StorageMessage> LANE = Lane.protocol(Lane.numberOf(1));

  private final SimWorld world = new SimWorld(1);
  private final SimProcess node = world.process("storage-1", Role.STORAGE);
  private final SimProcess cache = world.process("cache-1", Role.CACHE);
  private final SharedLinks links = new SharedLinks(cache).join(cache.loop());
  private final List<PendingRequest> retried = new ArrayList<>();
  private final LeaderNews news = new LeaderNews(cache.loop().clock().nanos());
  private final Witness witness = new Witness();
  private final GroupChannel channel =
      new GroupChannel(
          1,
          cache.loop(),
          new GroupChannel.Callers(
              new StorageCaller(links, StorageMessage.PROTOCOL, cache.loop()),
              new StorageCaller(links, LANE, cache.loop()),
              new StorageCaller(links, StorageMessage.READS, cache.loop())),
          witness,
          news,
          this);
  private boolean laneIsSilent;
  private Standing standing = new Standing(true, 1, List.of());

  @Test
  void aReadLeftWithAGroupThatEndsIsRoutedAnewButAWriteIsNot() {
    node.answer(StorageMessage.PROTOCOL, node.loop(), (_, message) -> answerOnlyProbes(message));
    PendingRequest read = pending(new Read(KEY, false));
    PendingRequest write = pending(new Apply(Write.of(KEY, Version.of(new Token(1), 1), null)));
    cache.run(() -> {
      channel.suggest(List.of(node.address()));
      channel.submit(read);
      channel.submit(write);
      cache.loop().every(Duration.ofMillis(25), channel::tick);
    });
    world.runFor(Duration.ofMillis(500));
    assertThat(retried).isEmpty();

    standing = new Standing(false, 0, List.of());
    world.runFor(Duration.ofMillis(200));
    assertThat(retried).containsExactly(read);

    world.runFor(Duration.ofSeconds(2));
    assertThat(retried).containsExactly(read);
    assertThat(write.reply).isCompletedWithValue(new StorageMessage.InDoubt());
  }

  @Test
  void writesTakeALaneWhileItAnswersAndGoAroundItWhileItIsSilent() {
    List<String> ways = new ArrayList<>();
    node.answer(StorageMessage.PROTOCOL, node.loop(), (_, message) -> shed(message, "main", ways));
    node.answer(
        LANE,
        node.loop(),
        (_, message) -> laneIsSilent ? new CompletableFuture<>() : shed(message, "lane", ways));
    Request write = new Apply(Write.of(KEY, Version.of(new Token(1), 1), null));
    cache.run(() -> {
      channel.suggest(List.of(node.address()));
      cache.loop().every(Duration.ofMillis(25), channel::tick);
      cache.loop().every(Duration.ofMillis(100), () -> channel.submit(pending(write)));
    });
    world.runFor(Duration.ofSeconds(1));
    assertThat(ways).startsWith("main").endsWith("lane");

    laneIsSilent = true;
    world.runFor(Duration.ofMillis(500));
    assertThat(ways).endsWith("main");
  }

  @Test
  void aMemberThatDoesNotAnswerIsNotAskedToRelay() {
    List<StorageMessage> heard = new ArrayList<>();
    node.answer(
        StorageMessage.PROTOCOL,
        node.loop(),
        (_, message) -> {
          heard.add(message);
          return new CompletableFuture<>();
        });
    cache.run(() -> {
      channel.suggest(List.of(node.address()));
      channel.submit(pending(new Read(KEY, false)));
      cache.loop().every(Duration.ofMillis(25), channel::tick);
    });
    world.runFor(Duration.ofSeconds(2));

    assertThat(heard).hasSizeGreaterThan(2).hasOnlyElementsOfType(ToGroup.class);
  }

  @Test
  void aLeaderBeyondALeapGetsNothingUntilItConfirmsTheLastWrite() {
    AtomicReference<Reply> toReminders = new AtomicReference<>(new Standing(false, 0, List.of()));
    List<Request> asked = readBeyondALeap(toReminders::get);
    assertThat(asked).containsOnly(new Remind(1, 7));

    toReminders.set(new Confirmed(1));
    world.runFor(Duration.ofMillis(500));
    assertThat(asked).as("from a log that ends before the leap").containsOnly(new Remind(1, 7));

    toReminders.set(new Confirmed(standing.term()));
    world.runFor(Duration.ofMillis(500));
    assertThat(asked).endsWith(new Read(KEY, false));
  }

  /** Yields what the leader is asked, but for who leads. */
  private List<Request> readBeyondALeap(Supplier<Reply> toReminders) {
    List<Request> asked = new ArrayList<>();
    witness.noteWritten(GroupPoint.at(1, 1, 7));
    standing = new Standing(true, 1L << 30, List.of());
    node.answer(
        StorageMessage.PROTOCOL,
        node.loop(),
        (_, message) -> {
          if (!(message instanceof ToGroup(_, Request request))) {
            return new CompletableFuture<>();
          }
          if (!(request instanceof WhoLeads)) {
            asked.add(request);
          }
          return request instanceof Remind
              ? completedFuture(toReminders.get())
              : answerOnlyProbes(message);
        });
    cache.run(() -> {
      channel.suggest(List.of(node.address()));
      channel.submit(pending(new Read(KEY, false)));
      cache.loop().every(Duration.ofMillis(25), channel::tick);
    });
    world.runFor(Duration.ofMillis(500));
    return asked;
  }

  private CompletableFuture<StorageMessage> shed(
      StorageMessage message, String way, List<String> ways) {
    if (message instanceof ToGroup(_, WhoLeads _)) {
      return completedFuture(standing);
    }
    ways.add(way);
    return completedFuture(new StorageMessage.Shed(WriteResult.Reason.OVERLOADED));
  }

  private CompletableFuture<StorageMessage> answerOnlyProbes(StorageMessage message) {
    return message instanceof ToGroup(_, WhoLeads _)
        ? completedFuture(standing)
        : new CompletableFuture<>();
  }

  private PendingRequest pending(Request request) {
    return new PendingRequest(KEY.position(), request, cache.loop().clock().nanos());
  }

  @Override
  public void answered(PendingRequest pending, Reply reply) {
    pending.reply.complete(reply);
  }

  @Override
  public void retry(PendingRequest pending) {
    retried.add(pending);
  }
}
