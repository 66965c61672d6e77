package dev.rangefence.cli.common;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.control.admin.Restores;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.backup.ClusterView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The hidden keys by which storage itself shows that a restore is unfinished. */
public final class RestoreMarks {
  private RestoreMarks() {}

  /** Returns the version by which {@link #deleteUnlessReplaced} knows this run. */
  public static Version put(RangefenceClient client) {
    return forEach(mark -> client.putAsync(mark, Bytes.utf8("unfinished"))).getFirst();
  }

  public static void delete(RangefenceClient client) {
    forEach(client::deleteAsync);
  }

  /** Returns false, and leaves them, if another run has put its own since. */
  public static boolean deleteUnlessReplaced(RangefenceClient client, Version own) {
    WriteOutcome outcome =
        client.write(Restores.MARKS.getFirst(), null, Condition.ifVersion(own)).join();
    if (!(outcome instanceof WriteOutcome.Conflict)) {
      delete(client);
      return true;
    }
    return false;
  }

  /** The cache servers refuse during a restore, but a view goes past them. */
  public static void requireNoneIn(ClusterView view) {
    for (Key mark : Restores.MARKS) {
      if (view.groupAt(mark.position()) != 0
          && view.values(List.of(mark)).join().getFirst().value() != null) {
        throw new CommandFailure(Exit.REFUSED, Restores.UNFINISHED);
      }
    }
  }

  private static List<Version> forEach(Function<Key, CompletableFuture<Version>> write) {
    List<CompletableFuture<Version>> all = Restores.MARKS.stream().map(write).toList();
    return all.stream().map(CompletableFuture::join).toList();
  }
}
