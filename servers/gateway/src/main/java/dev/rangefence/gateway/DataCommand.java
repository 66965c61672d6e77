package dev.rangefence.gateway;

import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Snapshot;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What a command asks for and how it is answered, whether it runs alone or in a transaction. */
sealed interface DataCommand {
  /** The keys that it names, or the prefix that it lists. */
  List<Key> keys();

  /** A command that changes nothing, so that a transaction may queue it. */
  sealed interface Query extends DataCommand {
    /** The most keys that it names, or that a page of its listing has. */
    default int maxKeys() {
      return this instanceof ListKeys list ? list.cursor().limit() : keys().size();
    }
  }

  /**
   * @param showsValues false if the reply needs only the versions
   */
  record Read(List<Key> keys, boolean showsValues, Function<Answers, Resp> reply)
      implements Query {}

  /**
   * @param whole false if it asks for one page
   */
  record ListKeys(ListCursor cursor, boolean whole, Function<Listing, Resp> reply)
      implements Query {
    @Override
    public List<Key> keys() {
      return List.of(cursor.prefix().asKey());
    }

    /** Copies may have all the pages, so one that has several waits for a turn of its own. */
    CompletableFuture<Listing> readIn(Snapshot view, Conversation from) {
      return view.listPageAsync(cursor)
          .thenCompose(first ->
              whole && first.next().isPresent()
                  ? from.awaitTurn(Turns.BYTES_IN_A_TURN).thenCompose(_ -> view.listAsync(cursor))
                  : CompletableFuture.completedFuture(first))
          .thenCompose(
              all -> from.awaitTurn(Turns.costOf(all.size(), all.keyBytes())).thenApply(_ -> all));
    }
  }

  /**
   * @param condition what must hold of each of the keys
   * @param onConflict takes the version of a key of which it does not
   */
  record Write(
      List<Change> changes,
      Condition condition,
      OnCommit onCommit,
      Function<Version, Resp> onConflict)
      implements DataCommand {
    @Override
    public List<Key> keys() {
      return changes.stream().map(Change::key).toList();
    }

    /** Whether its reply says how many keys had a value, which only a batch's outcome tells. */
    boolean countsRemovals() {
      return condition instanceof Condition.Always && changes.getFirst().value() == null;
    }
  }

  /** A command that touches no key, and whose reply is known already. */
  record Answered(Resp reply) implements Query {
    @Override
    public List<Key> keys() {
      return List.of();
    }
  }

  static void requireOneTag(List<Key> keys) {
    if (keys.stream().map(Key::position).distinct().count() > 1) {
      throw new BadCommand(
          "CROSSSLOT keys that are written together must share one {tag}; nothing has changed");
    }
  }

  /** The reply to a write that was applied. */
  @FunctionalInterface
  interface OnCommit {
    /** Takes the new version, and the number of keys that lost their value. */
    Resp reply(Version version, int removed);
  }
}
