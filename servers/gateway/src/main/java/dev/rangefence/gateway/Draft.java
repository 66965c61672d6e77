package dev.rangefence.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Condition.IfVersion;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plays a transaction's commands over what was read for it, each seeing those before it. That gives
 * its replies, and the batch that makes them true if nothing that was read has changed.
 */
final class Draft {
  /**
   * The keys whose state decides a reply. Plain sets need none, and so never conflict. Nor does the
   * delete of a key that no other command names, since the commit tells whether it had a value.
   *
   * @param all of most of them it matters only whether they have a value
   * @param versions those whose very version matters
   * @param values those whose value is shown
   */
  record Needs(Set<Key> all, Set<Key> versions, Set<Key> values) {}

  private final Needs needs;
  private final Map<Key, Versioned> read;
  private final Map<Key, Change> written = new LinkedHashMap<>();

  /** Conditions on the very absence that a client has read, which only the owner can decide. */
  private final Map<Key, Condition> absences = new LinkedHashMap<>();

  /** Each takes the batch's outcome, of which a reply may tell. */
  private final List<Function<Outcome, Resp>> replies = new ArrayList<>();

  private record Outcome(Version version, Set<Key> removed) {}

  /**
   * @param read has each key that is needed
   * @throws BadCommand if a command's conflict is an error, which fails the whole transaction
   */
  Draft(
      List<DataCommand> commands,
      Needs needs,
      Map<Key, Versioned> read,
      Function<ListCursor, Listing> pages) {
    this.needs = needs;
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

  static Needs needsOf(List<DataCommand> commands) {
    Needs needs = new Needs(new LinkedHashSet<>(), new HashSet<>(), new LinkedHashSet<>());
    Map<Key, Long> mentions =
        commands.stream()
            .flatMap(command -> command.keys().stream())
            .collect(groupingBy(key -> key, counting()));
    for (DataCommand command : commands) {
      if (command instanceof DataCommand.Read get) {
        needs.all.addAll(get.keys());
        needs.values.addAll(get.showsValues() ? get.keys() : List.of());
      } else if (command instanceof Write write && write.condition() instanceof IfVersion exactly) {
        needs.all.addAll(write.keys());
        needs.versions.addAll(exactly.version().isAbsent() ? List.of() : write.keys());
      } else if (command instanceof Write write && !write.isBlind()) {
        write.changes().stream()
            .filter(change -> change.value() != null || mentions.getOrDefault(change.key(), 0L) > 1)
            .forEach(change -> needs.all.add(change.key()));
      }
    }
    needs.versions.addAll(needs.values);
    return needs;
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

  boolean checksAbsenceOf(Key key) {
    return absences.containsKey(key);
  }

  Collection<Change> changes() {
    return written.values();
  }

  /** The changes, with a check of each key that they depend on and that is not {@code watched}. */
  Batch batch(Set<Key> watched) {
    Batch batch = new Batch();
    needs.all.stream()
        .filter(not(watched::contains))
        .filter(not(absences::containsKey))
        .forEach(key -> batch.check(key, conditionOn(key)));
    absences.forEach(batch::check);
    changes().forEach(change -> add(batch, change));
    return batch;
  }

  private Condition conditionOn(Key key) {
    Version seen = requireNonNull(read.get(key)).version();
    if (seen.isAbsent()) {
      return Condition.ifAbsent();
    }
    return needs.versions.contains(key) ? Condition.ifVersion(seen) : Condition.ifPresent();
  }

  Resp reply(BatchOutcome.Committed done) {
    Outcome outcome = new Outcome(done.version(), Set.copyOf(done.removed()));
    return new Resp.Array(replies.stream().map(reply -> reply.apply(outcome)).toList());
  }

  private Function<Outcome, Resp> play(DataCommand.Read get) {
    List<Function<Version, Versioned>> states = get.keys().stream().map(this::stateOf).toList();
    return done ->
        get.reply()
            .apply(Answers.of(states.stream().map(state -> state.apply(done.version)).toList()));
  }

  private Function<Outcome, Resp> play(Write write) {
    int removed = 0;
    List<Key> unread = new ArrayList<>();
    for (Change change : write.isBlind() ? List.<Change>of() : write.changes()) {
      if (!needs.all.contains(change.key())) {
        unread.add(change.key());
        continue;
      }
      Version current = versionOf(change.key());
      if (!holds(write.condition(), current)) {
        Resp conflict = write.onConflict().apply(current == null ? Version.ABSENT : current);
        if (conflict instanceof Resp.Problem(String text)) {
          throw new BadCommand(
              current == null ? "ERR a version is checked after its key is written" : text);
        }
        return fixed(conflict);
      }
      if (write.condition() instanceof IfVersion(Version wanted) && wanted.isAbsent()) {
        if (written.containsKey(change.key())) {
          throw new BadCommand("ERR a version is checked after its key is written");
        }
        absences.put(change.key(), write.condition());
      }
      removed += change.value() == null && holds(Condition.ifPresent(), current) ? 1 : 0;
    }
    write.changes().forEach(change -> written.put(change.key(), change));
    int count = removed;
    return done ->
        write
            .onCommit()
            .reply(
                done.version, count + (int) unread.stream().filter(done.removed::contains).count());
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
      case Condition.IfAbsent _ -> Version.ABSENT.equals(current);
      case IfVersion(Version wanted) -> wanted.equals(current);
    };
  }

  private static Function<Outcome, Resp> fixed(Resp reply) {
    return _ -> reply;
  }
}
