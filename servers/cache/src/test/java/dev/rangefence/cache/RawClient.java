package dev.rangefence.cache;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.protocol.Answer;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.LentBytes;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One link to one server, with no routing, retries or copies to hide what the server does. */
final class RawClient implements Receiver<CacheMessage> {
  final SimProcess process;
  final List<Reply.Recall> recalls = new ArrayList<>();
  long mapEpoch = 1;
  long lastLeaseNanos;
  int sharedValues;
  boolean acknowledges = true;
  private final Link<CacheMessage> link;
  private final Map<Long, Consumer<CacheMessage>> calls = new HashMap<>();

  RawClient(SimProcess process, String server) {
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
    return call(new Request.Write(mapEpoch, transaction));
  }

  /** The value, "absent", or the name of the refusal. */
  CompletableFuture<String> get(String key) {
    return getAll(key).getFirst();
  }

  List<CompletableFuture<String>> getAll(String... keys) {
    List<Request.Ask> asks =
        Arrays.stream(keys)
            .map(key -> new Request.Ask(Key.of(key), Version.ABSENT, false))
            .toList();
    return read(false, asks).stream().map(answer -> answer.thenApply(RawClient::describe)).toList();
  }

  /** Asks for a lease, and says whether it got one. */
  CompletableFuture<Boolean> lease(String key) {
    return read(false, List.of(new Request.Ask(Key.of(key), Version.ABSENT, true)))
        .getFirst()
        .thenApply(answer ->
            (answer instanceof Answer.Found found && found.leased())
                || (answer instanceof Answer.Absent absent && absent.leased()));
  }

  List<CompletableFuture<Answer>> read(boolean backup, List<Request.Ask> asks) {
    List<CompletableFuture<Answer>> answers =
        asks.stream().map(_ -> new CompletableFuture<Answer>()).toList();
    send(
        new Request.Read(mapEpoch, backup, asks),
        reply -> {
          Reply.Answers frame = (Reply.Answers) reply;
          lastLeaseNanos = frame.leaseNanos();
          for (Answer answer : frame.answers()) {
            if (!answers.get(answer.index()).complete(answer)) {
              throw new AssertionError("a key was answered twice");
            }
          }
        });
    return answers;
  }

  void close() {
    process.run(link::close);
  }

  static String describe(Answer answer) {
    return switch (answer) {
      case Answer.Found found ->
          (found.value() instanceof LentBytes lent ? lent.copy() : (Bytes) found.value()).toUtf8();
      case Answer.Unchanged _ -> "unchanged";
      case Answer.Absent _ -> "absent";
      case Answer.Declined declined -> declined.why().name();
    };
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
      if (acknowledges) {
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
