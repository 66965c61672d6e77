package dev.rangefence.verify.load;

import dev.rangefence.client.ListCursor;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.verify.history.RecordedSnapshot;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sets of keys under prefixes, which are listed far more often than they change, so that clients
 * lease their listings. Its methods are for the load's loop.
 */
public final class Memberships {
  private static final int MEMBERS = 3;
  private static final int VALUE_BYTES = 60;

  private final Load load;
  private final List<Prefix> prefixes;
  private final List<Key> members;
  private final SplittableRandom random = new SplittableRandom(0);

  /** Keeps one set at the position of each of these keys, which must have no tag. */
  public Memberships(Load load, List<Key> beside) {
    this.load = load;
    prefixes = beside.stream().map(key -> Prefix.of("{" + key.toUtf8() + "}/member/")).toList();
    members =
        prefixes.stream()
            .flatMap(prefix -> IntStream.range(0, MEMBERS).mapToObj(i -> Key.of(prefix + "" + i)))
            .toList();
  }

  /** Lists all sets as of one instant: in one call, or in steps that run side by side. */
  public void check(RecordedClient sender) {
    boolean withValues = random.nextInt(4) == 0;
    List<ListCursor> cursors =
        prefixes.stream().map(ListCursor::of).map(it -> withValues ? it.withValues() : it).toList();
    if (random.nextBoolean()) {
      load.watchRead(members, () -> sender.listAll(cursors, members));
    } else {
      load.readInSteps(sender, members, view -> listEach(view, cursors));
    }
  }

  private CompletableFuture<Void> listEach(RecordedSnapshot view, List<ListCursor> cursors) {
    return CompletableFuture.allOf(
        cursors.stream().map(it -> view.list(it, members)).toArray(CompletableFuture[]::new));
  }

  /** Puts one member in another's place, and has every client list the sets once that has ended. */
  public void change(RecordedClient sender) {
    int first = random.nextInt(prefixes.size()) * MEMBERS;
    int leaving = random.nextInt(MEMBERS);
    Key joining = members.get(first + (leaving + 1) % MEMBERS);
    List<ListCursor> cursors = prefixes.stream().map(ListCursor::of).toList();
    load.commit(
            sender,
            sender.newBatch().delete(members.get(first + leaving)).put(joining, VALUE_BYTES))
        .thenRun(() ->
            load.clients()
                .forEach(each -> load.watchRead(members, () -> each.listAll(cursors, members))));
  }
}
