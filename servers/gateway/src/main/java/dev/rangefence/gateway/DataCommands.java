package dev.rangefence.gateway;

import dev.rangefence.client.Condition;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.client.WriteOutcome.Committed;
import dev.rangefence.client.WriteOutcome.Conflict;
import dev.rangefence.client.WriteOutcome.Refused;
import dev.rangefence.client.WriteOutcome.Unknown;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The commands that read and write keys, each as calls of the Java client. */
final class DataCommands {
  static final String NO_EXPIRY = "values never expire";

  private DataCommands() {}

  static CompletableFuture<Resp> get(Conversation from, Command command, Duration timeout) {
    return read(from, command, timeout, answers -> valueOf(answers.getFirst()));
  }

  static CompletableFuture<Resp> getAll(Conversation from, Command command, Duration timeout) {
    return read(
        from,
        command,
        timeout,
        answers -> new Resp.Array(answers.stream().map(DataCommands::valueOf).toList()));
  }

  static CompletableFuture<Resp> exists(Conversation from, Command command, Duration timeout) {
    return read(
        from,
        command,
        timeout,
        answers -> new Resp.Count(answers.stream().filter(Versioned::found).count()));
  }

  static CompletableFuture<Resp> getWithVersion(
      Conversation from, Command command, Duration timeout) {
    return read(
        from,
        command,
        timeout,
        answers ->
            new Resp.Array(
                List.of(valueOf(answers.getFirst()), versionOf(answers.getFirst().version()))));
  }

  private static CompletableFuture<Resp> read(
      Conversation from, Command command, Duration timeout, Function<List<Versioned>, Resp> reply) {
    return from.shard()
        .client()
        .getAllAsync(command.keys(), timeout)
        .handle((answers, failure) ->
            failure == null ? reply.apply(answers) : Failures.ofRead(failure));
  }

  private static Resp valueOf(Versioned answer) {
    return answer.found() ? new Resp.Bulk(answer.value()) : new Resp.Null();
  }

  /** As text, because JavaScript's numbers would round it. */
  private static Resp versionOf(Version version) {
    return Resp.text(version.toString());
  }

  static CompletableFuture<Resp> set(Conversation from, Command command, Duration timeout) {
    return write(from, command.key(1), command.bytes(2), conditionOf(command), timeout)
        .thenApply(outcome -> replyTo(outcome, _ -> Resp.Status.OK, _ -> new Resp.Null()));
  }

  private static Condition conditionOf(Command set) {
    boolean ifAbsent = false;
    boolean ifPresent = false;
    for (int i = 3; i < set.size(); i++) {
      switch (set.keyword(i)) {
        case "NX" -> ifAbsent = true;
        case "XX" -> ifPresent = true;
        case "KEEPTTL" -> {} // There is none to keep.
        case "EX", "PX", "EXAT", "PXAT" ->
            throw new BadCommand("ERR SET with an expiry is not supported: " + NO_EXPIRY);
        case "GET", "IFEQ" ->
            throw new BadCommand(
                "ERR SET with " + set.keyword(i) + " is not supported: use RF.GET and RF.CAS");
        default -> throw new BadCommand("ERR syntax error");
      }
    }
    if (ifAbsent && ifPresent) {
      throw new BadCommand("ERR syntax error");
    }
    return ifAbsent ? Condition.ifAbsent() : ifPresent ? Condition.ifPresent() : Condition.always();
  }

  static CompletableFuture<Resp> setIfAbsent(Conversation from, Command command, Duration timeout) {
    return write(from, command.key(1), command.bytes(2), Condition.ifAbsent(), timeout)
        .thenApply(outcome -> replyTo(outcome, _ -> new Resp.Count(1), _ -> new Resp.Count(0)));
  }

  static CompletableFuture<Resp> compareAndSet(
      Conversation from, Command command, Duration timeout) {
    Condition condition = Condition.ifVersion(command.version(2));
    return write(from, command.key(1), command.bytes(3), condition, timeout)
        .thenApply(outcome -> replyTo(outcome, DataCommands::versionOf, DataCommands::conflict));
  }

  static CompletableFuture<Resp> compareAndDelete(
      Conversation from, Command command, Duration timeout) {
    return write(from, command.key(1), null, Condition.ifVersion(command.version(2)), timeout)
        .thenApply(outcome -> replyTo(outcome, _ -> Resp.Status.OK, DataCommands::conflict));
  }

  /** An error rather than a null, so that a caller who checks nothing still finds out. */
  private static Resp conflict(Version current) {
    return new Resp.Problem("CONFLICT " + current + " is the key's version");
  }

  /** Deletes each key only if it is there, which is how the owner tells us whether it was. */
  static CompletableFuture<Resp> delete(Conversation from, Command command, Duration timeout) {
    List<CompletableFuture<WriteOutcome>> deletes =
        command.keys().stream()
            .distinct()
            .map(key -> write(from, key, null, Condition.ifPresent(), timeout))
            .toList();
    return CompletableFuture.allOf(deletes.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> replyToDeletes(deletes.stream().map(CompletableFuture::join).toList()));
  }

  /** {@code REFUSED} promises that nothing changed, so a command done in part is unknown. */
  private static Resp replyToDeletes(List<WriteOutcome> outcomes) {
    long deleted = outcomes.stream().filter(Committed.class::isInstance).count();
    Resp reply = new Resp.Count(deleted);
    for (WriteOutcome outcome : outcomes) {
      if (outcome instanceof Unknown unknown) {
        return Failures.unknown(unknown.detail());
      } else if (outcome instanceof Refused refused) {
        reply =
            deleted == 0
                ? Failures.refused(refused.detail())
                : Failures.unknown("only some keys were deleted: " + refused.detail());
      }
    }
    return reply;
  }

  private static CompletableFuture<WriteOutcome> write(
      Conversation from, Key key, @Nullable Bytes value, Condition condition, Duration timeout) {
    return from.shard().client().write(key, value, condition, timeout);
  }

  private static Resp replyTo(
      WriteOutcome outcome, Function<Version, Resp> onCommit, Function<Version, Resp> onConflict) {
    return switch (outcome) {
      case Committed(Version version) -> onCommit.apply(version);
      case Conflict(Version current) -> onConflict.apply(current);
      case Refused refused -> Failures.refused(refused.detail());
      case Unknown unknown -> Failures.unknown(unknown.detail());
    };
  }
}
