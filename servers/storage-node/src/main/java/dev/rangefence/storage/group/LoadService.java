package dev.rangefence.storage.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.storage.tablet.Records;
import dev.rangefence.storage.tablet.Tablet;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.load.Digest;
import dev.rangefence.store.load.LoadMessage;
import dev.rangefence.store.load.LoadMessage.Ended;
import dev.rangefence.store.load.LoadMessage.Failed;
import dev.rangefence.store.load.LoadMessage.Summed;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One term's answers to loaders (I11). Each answer rests on an entry that is on record. */
public final class LoadService {
  /** Of keys that wait for the log. More would only keep other entries waiting. */
  private static final long MAX_OPEN_BYTES = 48 << 20;

  /** What a key weighs beside its bytes. */
  private static final int KEY_BYTES = 256;

  /** One sum reads about this much, which takes a reader for some hundredths of a second. */
  private static final long SUM_BYTES = 16 << 20;

  private static final Command NO_CHANGE = new Command.Changes(List.of(), List.of());

  private final LeaderTerm term;
  private long openBytes;

  LoadService(LeaderTerm term) {
    this.term = term;
  }

  /** Passes a request on to its group, if its sender may make it. */
  public static CompletableFuture<LoadMessage> ifAllowed(
      Peer caller, LoadMessage request, IntFunction<@Nullable Group> groups) {
    if (!caller.mayReadEveryKey() || !caller.may(Right.WRITE) || !caller.may(Right.ADMIN)) {
      Audit.denial(caller.describe(), "a load");
      return refusal("a load needs the rights 'admin', and 'read' and 'write' for every key");
    }
    if (!(request instanceof LoadMessage.ToGroup asked)
        || (asked.step() instanceof LoadMessage.Put put && !isSound(put, asked.position()))) {
      return refusal("not a request");
    }
    if (!Objects.equals(asked.cluster(), caller.clusterId())) {
      return refusal("the cluster has been recovered or replaced since this load began");
    }
    Group group = groups.apply(asked.group());
    return (group == null ? LeaderTerm.<LoadMessage>deposed() : group.load(asked))
        .exceptionally(failure -> {
          StorageAdminException cause = StorageAdminException.in(failure);
          return new Failed(cause.kind(), cause.why());
        });
  }

  private static CompletableFuture<LoadMessage> refusal(String why) {
    return completedFuture(new Failed(Kind.REFUSED, why));
  }

  private static boolean isSound(LoadMessage.Put put, long position) {
    Key before = null;
    for (Change change : put.keys()) {
      if (change.value() == null
          || GatewayKeys.include(change.key())
          || (before != null && before.compareTo(change.key()) >= 0)) {
        return false;
      }
      before = change.key();
    }
    return before != null
        && put.keys().getFirst().key().position() == position
        && !put.version().isAbsent()
        && !put.version().token().isAbove(LoadMessage.LAST_TOKEN);
  }

  /** Fails with a {@link StorageAdminException}. */
  CompletableFuture<LoadMessage> answer(long position, LoadMessage.Step step) {
    Tablet tablet = term.tablets().owned(position);
    if (tablet == null) {
      return LeaderTerm.unavailable("a tablet has changed groups");
    }
    return switch (step) {
      case LoadMessage.Put(Version version, List<Change> keys) ->
          // One that a recovery started has lost its floor, and so cannot know of the load's end.
          tablet.isPastLoading() || tablet.route().mayBeAdopted()
              ? completedFuture(new Ended(List.of()))
              : inRoom(weightOf(keys), () -> put(version, keys));
      case LoadMessage.Sum(Cursor cursor) ->
          cursor.interval().first() == position
              ? inRoom(Page.TARGET_BYTES, () -> sum(cursor, tablet.bounds()))
              : refusal("not a request");
      case LoadMessage.End _ -> end();
    };
  }

  private static long weightOf(List<Change> keys) {
    return keys.stream().mapToLong(it -> KEY_BYTES + it.bytes()).sum();
  }

  private CompletableFuture<LoadMessage> inRoom(
      long bytes, Supplier<CompletableFuture<LoadMessage>> work) {
    if (openBytes >= MAX_OPEN_BYTES) {
      return LeaderTerm.unavailable("storage is overloaded");
    }
    openBytes += bytes;
    return work.get().whenComplete((_, _) -> openBytes -= bytes);
  }

  private CompletableFuture<LoadMessage> put(Version version, List<Change> keys) {
    return commit(new Command.Load(version, keys), new LoadMessage.Done());
  }

  /** The entry after the read shows that this replica led, and puts what was read on record. */
  private CompletableFuture<LoadMessage> sum(Cursor cursor, Interval tablet) {
    long last = Math.min(cursor.interval().last(), tablet.last());
    return term.read(records -> sum(records, cursor, last))
        .thenCompose(summed -> commit(NO_CHANGE, summed));
  }

  private static Summed sum(Records records, Cursor start, long last) {
    Digest digest = Digest.EMPTY;
    Cursor cursor = start;
    for (long bytes = 0;
        cursor != null && cursor.interval().first() <= last && bytes < SUM_BYTES; ) {
      Page page = records.page(cursor, last, false);
      List<Key> keys = page.entries().stream().map(Page.Entry::key).toList();
      bytes += (long) KEY_BYTES * Page.MAX_ENTRIES;
      int done = 0;
      do {
        for (Stored stored : records.readFirst(keys.subList(done, keys.size()))) {
          Key key = keys.get(done);
          done++;
          bytes += requireNonNull(stored.value()).length();
          digest = GatewayKeys.include(key) ? digest : digest.plus(Digest.of(key, stored.value()));
        }
      } while (done < keys.size() && bytes < SUM_BYTES);
      cursor = done < keys.size() ? cursor.past(keys.get(done - 1)) : page.next();
    }
    return new Summed(digest, cursor);
  }

  private CompletableFuture<LoadMessage> end() {
    List<TabletRoute> routes =
        term.tablets().all().stream()
            .filter(tablet -> tablet.phase().isOwned())
            .map(Tablet::route)
            .toList();
    return commit(
        new Command.EndLoad(routes), new Ended(routes.stream().map(TabletRoute::bounds).toList()));
  }

  /** This node remembers the point for the loader, which is no witness (G11). */
  private CompletableFuture<LoadMessage> commit(Command command, LoadMessage reply) {
    return term.commit(command)
        .thenApply(_ -> {
          term.outside.witness().remember(term.recorded());
          return reply;
        });
  }
}
