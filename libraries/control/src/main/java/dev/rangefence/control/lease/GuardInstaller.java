package dev.rangefence.control.lease;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Puts guards into storage. A tablet may split under an install, so each is repeated from where the
 * last reply ended until its whole interval is covered (G3). One loop only.
 */
public final class GuardInstaller {
  private static final int MAX_IN_FLIGHT = 8192;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  /** Hears how installs end. It hears nothing of one that was cancelled. */
  public interface Listener {
    /**
     * @param replaced the guard of the whole deed until this install, or {@link Token#NONE}
     */
    void installed(Deed deed, Token replaced);

    /** Storage will take only a token above {@code above} for part of the deed. */
    void outranked(Deed deed, Token above);

    /** Storage did not answer. The install goes on. */
    default void unanswered(long position) {}
  }

  private final Loop loop;
  private final Store store;
  private final Listener listener;
  private final Queue<Install> waiting = new ArrayDeque<>();
  private int inFlight;

  public GuardInstaller(Loop loop, Store store, Listener listener) {
    this.loop = loop;
    this.store = store;
    this.listener = listener;
  }

  /** Whether storage commits at {@code position}. It installs no token, which changes nothing. */
  public static CompletableFuture<Boolean> probe(Store store, long position) {
    return store
        .install(Interval.at(position), Token.NONE, HolderId.NOBODY)
        .thenApply(result -> !(result instanceof InstallResult.Retry));
  }

  /**
   * Installs the guard unless it is in, and says where in {@code deed} it stands. It passes over
   * single positions with a higher guard, as leaders leave them (I4). If any more has fallen, the
   * answer is nowhere. Fails if storage does not say.
   */
  public static CompletableFuture<List<Interval>> standing(
      Store store, Deed deed, HolderId holder) {
    return standing(store, deed, holder, List.of(deed.interval()));
  }

  private static CompletableFuture<List<Interval>> standing(
      Store store, Deed rest, HolderId holder, List<Interval> parts) {
    return store
        .install(rest.interval(), rest.token(), holder)
        .thenCompose(result ->
            switch (result) {
              case InstallResult.Retry _ ->
                  throw new IllegalStateException("storage did not answer");
              case InstallResult.Covered(Interval covered, _) ->
                  standingAfter(covered, store, rest, holder, parts);
              case InstallResult.Outranked(Interval at, _) when at.first() == at.last() ->
                  standingAfter(
                      at,
                      store,
                      rest,
                      holder,
                      parts.stream().flatMap(part -> part.minus(at).stream()).toList());
              default -> CompletableFuture.completedFuture(List.<Interval>of());
            });
  }

  private static CompletableFuture<List<Interval>> standingAfter(
      Interval answered, Store store, Deed asked, HolderId holder, List<Interval> parts) {
    List<Interval> rest = asked.interval().minus(answered);
    return rest.isEmpty()
        ? CompletableFuture.completedFuture(parts)
        : standing(store, new Deed(rest.getFirst(), asked.token()), holder, parts);
  }

  /** {@code holder} names the lease that the deed was granted to (G10). */
  public Install install(Deed deed, HolderId holder) {
    Install install = new Install(deed, holder);
    enqueue(install);
    return install;
  }

  private void enqueue(Install install) {
    waiting.add(install);
    sendWaiting();
  }

  private void sendWaiting() {
    while (inFlight < MAX_IN_FLIGHT && !waiting.isEmpty()) {
      Install install = waiting.remove();
      if (!install.cancelled) {
        inFlight++;
        store
            .install(install.rest, install.deed.token(), install.holder)
            .thenAccept(result -> loop.execute(() -> onResult(install, result)));
      }
    }
  }

  private void onResult(Install install, InstallResult result) {
    inFlight--;
    sendWaiting();
    if (install.cancelled) {
      return;
    }
    switch (result) {
      case InstallResult.Covered covered -> {
        List<Interval> rest = install.rest.minus(covered.interval());
        install.covered = install.covered == null ? covered : install.covered.followedBy(covered);
        if (rest.isEmpty()) {
          listener.installed(install.deed, install.covered.replaced());
        } else {
          install.rest = new Interval(rest.getFirst().first(), install.rest.last());
          enqueue(install);
        }
      }
      case InstallResult.Outranked outranked -> listener.outranked(install.deed, outranked.guard());
      case InstallResult.GuardsLost lost -> listener.outranked(install.deed, lost.floor());
      case InstallResult.Retry _ -> {
        listener.unanswered(install.rest.first());
        loop.schedule(RETRY_PAUSE, () -> enqueue(install));
      }
    }
  }

  /** One install in progress. */
  public static final class Install {
    private final Deed deed;
    private final HolderId holder;
    private Interval rest;
    private InstallResult.@Nullable Covered covered;
    private boolean cancelled;

    private Install(Deed deed, HolderId holder) {
      this.holder = holder;
      this.deed = deed;
      this.rest = deed.interval();
    }

    /** Sends no more of it. What was sent may still land, and can only raise a guard (G2). */
    public void cancel() {
      cancelled = true;
    }
  }
}
