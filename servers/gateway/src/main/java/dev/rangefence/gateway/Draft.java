package dev.rangefence.gateway;

import static java.util.Objects.requireNonNull;

import dev.rangefence.client.Batch;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.gateway.DataCommand.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plays a transaction's commands over what one snapshot showed, each seeing those before it. That
 * gives its replies, and the batch that makes them true if nothing that was read has changed.
 */
final class Draft {
  private final Map<Key, Versioned> read;
  private final Map<Key, Change> written = new LinkedHashMap<>();

  /** Each takes the batch's version, which a reply may name. */
  private final List<Function<Version, Resp>> replies = new ArrayList<>();

  /**
   * @param read has each of {@link #keysToRead}
   * @throws BadCommand if a command's conflict is an error, which fails the whole transaction
   */
  Draft(List<DataCommand> commands, Map<Key, Versioned> read, Function<ListCursor, Listing> pages) {
    this.read = read;
    for (DataCommand command : commands) {
      replies.add(
          switch (command) {
            case DataCommand.Read get -> play(get);
            case Write write -> play(write);
            case DataCommand.ListKeys list -> fixed(list.reply().apply(pages.apply(list.cursor())));
            case DataCommand.Answered(Resp reply) -> fixed(reply);
          });
    }
  }

  /** The keys whose state decides a reply. Plain sets need none, and so never conflict. */
  static Set<Key> keysToRead(List<DataCommand> commands) {
    Set<Key> keys = new LinkedHashSet<>();
    for (DataCommand command : commands) {
      if (command instanceof DataCommand.Read get) {
        keys.addAll(get.keys());
      } else if (command instanceof Write write && !isBlind(write)) {
        keys.addAll(write.keys());
      }
    }
    return keys;
  }

  private static boolean isBlind(Write write) {
    return write.condition() instanceof Condition.Always
        && write.changes().getFirst().value() != null;
  }

  static void requireOneTag(Collection<Key> keys) {
    if (keys.stream().map(Key::position).distinct().count() > 1) {
      throw new BadCommand(
          "CROSSSLOT keys that are written together must share one {tag}; nothing has changed");
    }
  }

  static void add(Batch batch, Change change) {
    Bytes value = change.value();
    if (value == null) {
      batch.delete(change.key());
    } else {
      batch.put(change.key(), value);
    }
  }

  Batch batch() {
    Batch batch = new Batch();
    read.forEach((key, seen) -> batch.check(key, Condition.ifVersion(seen.version())));
    written.values().forEach(change -> add(batch, change));
    return batch;
  }

  Resp reply(Version committed) {
    return new Resp.Array(replies.stream().map(reply -> reply.apply(committed)).toList());
  }

  private Function<Version, Resp> play(DataCommand.Read get) {
    List<Function<Version, Versioned>> states = get.keys().stream().map(this::stateOf).toList();
    return committed ->
        get.reply()
            .apply(Answers.of(states.stream().map(state -> state.apply(committed)).toList()));
  }

  private Function<Version, Resp> play(Write write) {
    int removed = 0;
    for (Change change : isBlind(write) ? List.<Change>of() : write.changes()) {
      Version current = versionOf(change.key());
      if (!holds(write.condition(), current)) {
        Resp conflict = write.onConflict().apply(current == null ? Version.ABSENT : current);
        if (conflict instanceof Resp.Problem(String text)) {
          throw new BadCommand(
              current == null ? "ERR a version is checked after its key is written" : text);
        }
        return fixed(conflict);
      }
      removed += change.value() == null && holds(Condition.ifPresent(), current) ? 1 : 0;
    }
    write.changes().forEach(change -> written.put(change.key(), change));
    int count = removed;
    return committed -> write.onCommit().reply(committed, count);
  }

  private Function<Version, Versioned> stateOf(Key key) {
    Change change = written.get(key);
    Bytes value = change == null ? null : change.value();
    Versioned known = change == null ? requireNonNull(read.get(key)) : Versioned.ABSENT;
    return committed -> value == null ? known : new Versioned(value, committed);
  }

  /** Returns null for a value that this transaction has set, whose version is not known yet. */
  private @Nullable Version versionOf(Key key) {
    Change change = written.get(key);
    if (change == null) {
      return requireNonNull(read.get(key)).version();
    }
    return change.value() == null ? Version.ABSENT : null;
  }

  private static boolean holds(Condition condition, @Nullable Version current) {
    return switch (condition) {
      case Condition.Always _ -> true;
      case Condition.IfPresent _ -> !Version.ABSENT.equals(current);
      case Condition.IfVersion(Version wanted) -> wanted.equals(current);
    };
  }

  private static Function<Version, Resp> fixed(Resp reply) {
    return _ -> reply;
  }
}
