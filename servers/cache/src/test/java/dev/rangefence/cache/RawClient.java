package dev.rangefence.cache;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.KeyScope;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.CrowdVerdict;
import dev.rangefence.protocol.LentBytes;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.PageValue;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One link to one server, with no routing, retries or copies to hide what the server does. */
final class RawClient implements Receiver<CacheMessage> {
  record Ask(Key key, Version held, boolean wantsLease) {}

  /**
   * @param text the value, "unchanged", "absent", or the name of the refusal
   */
  record Answer(String text, boolean leased, Duration age, boolean simultaneous) {}

  /**
   * @param refusal null if the page came
   */
  record Listed(
      Refusal refusal, long mapEpoch, long ageNanos, List<Reply.ListedKey> keys, boolean more) {}

  static final long PAGE_SECRET = 7;

  final SimProcess process;
  final List<Reply.Recall> recalls = new ArrayList<>();
  long mapEpoch = 1;
  long lastLeaseNanos;
  private boolean retrying;
  int sharedValues;
  boolean takesLeases;
  boolean smallOnly;
  boolean inCrowd;
  final List<CrowdVerdict> verdicts = new ArrayList<>();
  int warrantyNanos;
  Duration lastWarranty = Duration.ZERO;
  int timeoutMillis = Request.Read.NO_TIMEOUT;
  boolean acknowledges = true;
  private final Clock serverClock;
  private final Link<CacheMessage> link;
  private final Map<Long, Consumer<CacheMessage>> calls = new HashMap<>();

  RawClient(SimProcess process, String server, Clock serverClock) {
    this.serverClock = serverClock;
    this.process = process;
    this.link =
        process.call(() ->
            process.connect(
                SimWorld.addressOf(server), CacheMessage.PROTOCOL, process.loop(), this));
  }

  CompletableFuture<CacheMessage> call(Request request) {
    CompletableFuture<CacheMessage> reply = new CompletableFuture<>();
    send(request, reply::complete);
    return reply;
  }

  CompletableFuture<CacheMessage> put(String key, String value) {
    return write(Transaction.of(Key.of(key), value == null ? null : Bytes.utf8(value)));
  }

  CompletableFuture<CacheMessage> put(String key, String value, Condition condition) {
    return write(new Draft().check(key, condition).put(key, value).done());
  }

  CompletableFuture<CacheMessage> write(Transaction transaction) {
    ServerTime distant = ServerTime.now(serverClock).plusNanos(Duration.ofHours(1).toNanos());
    return call(new Request.Write(mapEpoch, transaction, distant, false));
  }

  /** The value, "absent", or the name of the refusal. */
  CompletableFuture<String> get(String key) {
    return getAll(key).getFirst();
  }

  List<CompletableFuture<String>> getAll(String... keys) {
    List<Ask> asks =
        Arrays.stream(keys).map(key -> new Ask(Key.of(key), Version.ABSENT, false)).toList();
    return read(false, asks).stream().map(answer -> answer.thenApply(Answer::text)).toList();
  }

  CompletableFuture<Answer> answer(String key) {
    return read(false, List.of(new Ask(Key.of(key), Version.ABSENT, false))).getFirst();
  }

  /** Asks for a lease, and says whether it got one. */
  CompletableFuture<Boolean> lease(String key) {
    return read(false, List.of(new Ask(Key.of(key), Version.ABSENT, true)))
        .getFirst()
        .thenApply(Answer::leased);
  }

  /** From now on the last key of each read says that it has been turned away before. */
  void retry() {
    retrying = true;
  }

  CompletableFuture<Answer> list(PageRequest page, Version held, boolean wantsLease) {
    List<Request.PageAsk> pages = List.of(new Request.PageAsk(0, page.after(), page.limit()));
    Ask ask = new Ask(page.prefix().asKey(), held, wantsLease);
    return read(
            false, List.of(ask), read -> new Request.ReadWithPages(PAGE_SECRET, true, pages, read))
        .getFirst();
  }

  Request askFor(PageRequest page, boolean deputy, boolean wantsAge) {
    return new Request.ReadWithPages(
        PAGE_SECRET,
        wantsAge,
        List.of(new Request.PageAsk(0, page.after(), page.limit())),
        new Request.Read(mapEpoch, deputy, new AskBatch(1).add(page.prefix().asKey(), 0, false)));
  }

  CompletableFuture<Listed> page(PageRequest page, boolean deputy, boolean wantsAge) {
    CompletableFuture<Listed> listed = new CompletableFuture<>();
    send(
        askFor(page, deputy, wantsAge),
        reply -> {
          AnswerBatch one = ((Reply.Answers) reply).answers();
          if (one.size() > 0) {
            listed.complete(listedOf(page, one, ((Reply.Answers) reply).mapEpoch()));
          }
        });
    return listed;
  }

  private static Listed listedOf(PageRequest page, AnswerBatch one, long epoch) {
    if (one.kind(0) == AnswerBatch.Kind.DECLINED) {
      return new Listed(one.refusal(0), epoch, 0, List.of(), false);
    }
    Bytes value = valueOf(one, 0);
    return new Listed(
        null,
        epoch,
        one.ageNanos(0),
        PageValue.rows(page.prefix(), value),
        PageValue.hasMore(value));
  }

  private static Bytes valueOf(AnswerBatch answers, int row) {
    return answers.value(row) instanceof LentBytes lent ? lent.copy() : (Bytes) answers.value(row);
  }

  /** Asks for one page many times in one request. */
  List<CompletableFuture<Answer>> list(PageRequest page, int times) {
    List<Request.PageAsk> pages =
        IntStream.range(0, times)
            .mapToObj(i -> new Request.PageAsk(i, page.after(), page.limit()))
            .toList();
    List<Ask> asks =
        Collections.nCopies(times, new Ask(page.prefix().asKey(), Version.ABSENT, false));
    return read(false, asks, read -> new Request.ReadWithPages(PAGE_SECRET, true, pages, read));
  }

  List<CompletableFuture<Answer>> read(boolean deputy, List<Ask> asks) {
    return read(deputy, asks, read -> read);
  }

  private List<CompletableFuture<Answer>> read(
      boolean deputy, List<Ask> asks, Function<Request.Read, Request> wrap) {
    List<CompletableFuture<Answer>> answers =
        asks.stream().map(_ -> new CompletableFuture<Answer>()).toList();
    AskBatch batch = new AskBatch(asks.size());
    for (Ask ask : asks) {
      batch.add(ask.key(), ask.held().value(), ask.wantsLease());
      if (inCrowd) {
        batch.markCrowded();
      }
    }
    if (retrying) {
      batch.markRetried();
    }
    send(
        wrap.apply(
            new Request.Read(
                mapEpoch, deputy, smallOnly, takesLeases, batch, timeoutMillis, warrantyNanos)),
        reply -> {
          Reply.Answers frame = (Reply.Answers) reply;
          lastLeaseNanos = frame.leaseNanos();
          verdicts.addAll(frame.crowds());
          lastWarranty = Duration.ofNanos(frame.warrantyNanos());
          for (int row = 0; row < frame.answers().size(); row++) {
            if (!answers.get(frame.answers().index(row)).complete(answerOf(frame, row))) {
              throw new AssertionError("a key was answered twice");
            }
          }
        });
    return answers;
  }

  /** Makes it a user who may read and write the keys with these prefixes, as of now. */
  void restrictTo(String... prefixes) {
    restrictTo(new KeyScope.Fixed(Arrays.stream(prefixes).map(Bytes::utf8).toList()));
  }

  void restrictTo(Predicate<Key> keys) {
    Set<Right> rights = Set.of(Right.READ, Right.WRITE);
    process.appearAs(
        new Peer("simulated", null, process.name(), Role.CLIENT, rights, "user", "", keys));
  }

  void close() {
    process.run(link::close);
  }

  private static Answer answerOf(Reply.Answers frame, int row) {
    AnswerBatch answers = frame.answers();
    String text =
        switch (answers.kind(row)) {
          case FOUND -> valueOf(answers, row).toUtf8();
          case UNCHANGED -> "unchanged";
          case ABSENT -> "absent";
          case DECLINED -> answers.refusal(row).name();
        };
    return new Answer(
        text, answers.leased(row), Duration.ofNanos(answers.ageNanos(row)), frame.simultaneous());
  }

  private void send(Request request, Consumer<CacheMessage> onReply) {
    long call = calls.size() + 1L;
    calls.put(call, onReply);
    process.run(() -> link.send(call, request));
  }

  @Override
  public void onMessage(long call, CacheMessage message) {
    if (message instanceof Reply.Recall recall) {
      recalls.add(recall);
      if (acknowledges && recall.isAwaited()) {
        link.send(new Request.Recalled(recall.number()));
      }
    } else if (message instanceof Reply.SharedValue shared) {
      sharedValues++;
      shared.askers().forEach(asker -> calls.get(asker.call()).accept(shared.to(asker)));
    } else {
      calls.get(call).accept(message);
    }
  }
}
