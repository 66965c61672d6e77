package dev.rangefence.gateway;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Right;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One {@code RF.BATCH clause...}.
 *
 * <p>No clause writes a key without naming the version that it replaces, and every write of a key
 * ends that version for good (G5, C12). The whole batch is one command, so no state of a connection
 * takes part. It therefore commits once at most, and never on top of a write that its author had
 * not seen, however late or often it arrives, and at whichever gateway (C13).
 */
final class ExactBatch {
  private enum Clause {
    /** {@code CAS key version value}. */
    CAS(4),
    /** {@code CAD key version}. */
    CAD(3),
    /** {@code IF key version}. */
    IF(3),
    /** {@code IFEMPTY prefix}. */
    IFEMPTY(2),
    /** {@code IFLIST prefix digest}. */
    IFLIST(3);

    final int words;

    Clause(int words) {
      this.words = words;
    }

    static Clause named(String word) {
      try {
        return valueOf(word);
      } catch (IllegalArgumentException unknown) {
        throw new BadCommand(
            "ERR a clause of RF.BATCH begins with CAS, CAD, IF, IFEMPTY or IFLIST, not '%s'"
                .formatted(word));
      }
    }
  }

  private final Batch batch = new Batch();
  private boolean writes;

  /** The number of the clause that names each key, and each prefix, from 1. */
  private final Map<Key, Integer> keys = new HashMap<>();

  private final Map<Key, Integer> prefixes = new HashMap<>();

  /** Throws {@link BadCommand} for any clause that is wrong, or that the user has no right to. */
  private ExactBatch(Conversation from, Command command) {
    int at = 1;
    while (at < command.size()) {
      Clause clause = Clause.named(command.keyword(at));
      if (at + clause.words > command.size()) {
        throw command.wrongNumberOfArguments();
      }
      Key key = command.key(at + 1);
      from.require(Right.WRITE, key);
      DataCommand.requireOneTag(List.of(command.key(2), key));
      Map<Key, Integer> named =
          clause == Clause.IFEMPTY || clause == Clause.IFLIST ? prefixes : keys;
      if (named.putIfAbsent(key, keys.size() + prefixes.size() + 1) != null) {
        throw new BadCommand("ERR RF.BATCH names a key or a prefix twice");
      }
      add(clause, command, at + 1);
      at += clause.words;
    }
  }

  static CompletableFuture<Resp> run(Conversation from, Command command, Duration timeout) {
    ExactBatch parsed = new ExactBatch(from, command);
    return from.shard().client().write(parsed.batch, timeout).thenApply(parsed::reply);
  }

  private void add(Clause clause, Command command, int first) {
    Key key = command.key(first);
    try {
      Batch _ =
          switch (clause) {
            case CAS ->
                batch.check(key, command.ifVersion(first + 1)).put(key, command.bytes(first + 2));
            case CAD -> batch.check(key, command.ifVersion(first + 1)).delete(key);
            case IF -> batch.check(key, command.ifVersion(first + 1));
            case IFEMPTY -> batch.checkEmpty(command.prefix(first));
            case IFLIST ->
                batch.checkUnchanged(command.prefix(first), command.bytes(first + 1).toUtf8());
          };
    } catch (IllegalArgumentException notADigest) {
      throw new BadCommand("ERR a digest is the third part of the reply to RF.LIST prefix EXACT");
    }
    if (clause == Clause.CAS || clause == Clause.CAD) {
      writes = true;
    }
  }

  private Resp reply(BatchOutcome outcome) {
    return switch (outcome) {
      case BatchOutcome.Committed done ->
          writes ? DataCommands.versionOf(done.version()) : Resp.Status.OK;
      case BatchOutcome.Conflict conflict -> conflict(conflict.key(), conflict.current());
      case BatchOutcome.Refused refused -> Failures.refused(refused.reason(), refused.detail());
      case BatchOutcome.Unknown unknown -> Failures.unknown(unknown.detail());
    };
  }

  /** The owner tells of a prefix as it does of a key that has no value. */
  private Resp conflict(Key checked, Version current) {
    Integer ofKey = keys.get(checked);
    Integer ofPrefix = current.isAbsent() ? prefixes.get(checked) : null;
    if (ofPrefix == null) {
      return Failures.conflict(current, " in clause " + ofKey);
    }
    String orKey = ofKey == null ? "" : ", or the key of clause " + ofKey + " has another version";
    return Failures.conflict("prefix of clause " + ofPrefix + " has other keys" + orKey);
  }
}
