package dev.rangefence.cli.data;

import dev.rangefence.cli.admin.Owners;
import dev.rangefence.cli.common.Target;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.load.Contents;
import dev.rangefence.load.Loader;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;

/** A restore or a first import: it founds the cluster closed, fills it, and opens it. */
public final class Load {
  private static final Duration ASKING = Duration.ofSeconds(5);

  private final RangefenceClient client;
  private final Progress progress;
  private final Contents written = new Contents();

  /** Gives every key of a source to some {@link Writer}, once. */
  public interface Filler {
    void fill(Load load) throws IOException;
  }

  /** For one thread. */
  public final class Writer implements AutoCloseable {
    private final BulkWriter bulk = BulkWriter.ofDistinctKeys(client);

    public void put(Key key, Bytes value) {
      written.add(key, value);
      bulk.put(key, value, Condition.ifAbsent(), _ -> progress.add(value.length()));
    }

    @Override
    public void close() {
      bulk.close();
    }
  }

  private Load(RangefenceClient client, Progress progress) {
    this.client = client;
    this.progress = progress;
  }

  /** Whether there is a cluster, which applications may have used. */
  public static boolean isTooLate(Target target) {
    return target.admin().isCreated().join() && !target.admin().isClosed().join();
  }

  /**
   * Returns once applications are answered.
   *
   * @param source see {@link Loader#Loader}
   */
  public static void run(
      Target target, Duration timeout, String source, Progress progress, Filler filler) {
    target.admin().create(true).join();
    Load load = new Load(client(target, timeout), progress);
    Loader loader = new Loader(target.admin(), load.client, source);
    try {
      loader.begin().join();
    } catch (CompletionException e) {
      throw new CommandFailure(
          Exit.REFUSED, "no key was written: " + ClusterAccess.messageOf(e), e);
    }
    try {
      filler.fill(load);
      progress.finish();
      loader.finish(load.written).join();
    } catch (BulkWriter.Stopped | IOException | IllegalArgumentException | CompletionException e) {
      throw unfinished(target, e);
    }
  }

  /** Opens a closed cluster with what it has. Returns false if it was open. */
  public static boolean abandon(Target target, Duration timeout) {
    if (!target.admin().isClosed().join()) {
      return false;
    }
    try {
      Loader.open(target.admin(), client(target, timeout)).join();
      return true;
    } catch (CompletionException e) {
      throw unfinished(target, e);
    }
  }

  private static CommandFailure unfinished(Target target, Exception cause) {
    String state =
        target
            .admin()
            .withTimeout(ASKING)
            .isClosed()
            .thenApply(closed ->
                closed
                    ? "The cluster stays closed: run this again to go on"
                    : "The cluster is open, as a load has ended or was abandoned: do not load it"
                        + " again")
            .exceptionally(
                _ -> "If 'rangefence status' shows the cluster as closed, run this again")
            .join();
    return new CommandFailure(Exit.UNKNOWN, ClusterAccess.messageOf(cause) + ". " + state, cause);
  }

  private static RangefenceClient client(Target target, Duration timeout) {
    Owners.await(target.admin(), timeout); // A new cluster has no cache server for a moment.
    return target.client(timeout, it -> it.name(Loading.CLIENT_NAME));
  }

  public Writer writer() {
    return new Writer();
  }
}
