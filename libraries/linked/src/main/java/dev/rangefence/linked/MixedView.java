package dev.rangefence.linked;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One run of a read in steps, on this process's hits and a client's view for all else.
 *
 * <p>The view's answers share an instant (S6), between the view's start and its latest step. A hit
 * counts only if it has been storage's latest since that start, and all hits are looked up again
 * after each of the view's steps. So they hold at that instant too. If one has changed, the run is
 * spoiled.
 *
 * <p>That second lookup is spared while every answer of the view has held since the start too, as
 * {@link SeenVersions} can show. The start is then the run's instant.
 */
final class MixedView implements Snapshot {
  private final LocalReads reads;
  private final Snapshot client;
  private final long startNanos;
  private final List<Key> hits = new ArrayList<>();
  private int keysRead;
  private boolean leftTheStart;
  private boolean spoiled;
  private boolean ended;

  /** {@code client} must have asked for nothing before {@code startNanos}. */
  MixedView(LocalReads reads, Snapshot client, long startNanos) {
    this.reads = reads;
    this.client = client;
    this.startNanos = startNanos;
  }

  @Override
  public List<Versioned> getAll(List<Key> keys) {
    Step step = begin(keys);
    return step.rest.isEmpty()
        ? step.with(List.of())
        : step.with(ifTheyFit(step.rest, client.getAll(step.rest)));
  }

  @Override
  public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys) {
    Step step;
    try {
      step = begin(keys);
    } catch (ReadException runAgain) {
      return CompletableFuture.failedFuture(runAgain);
    }
    return step.rest.isEmpty()
        ? CompletableFuture.completedFuture(step.with(List.of()))
        : client.getAllAsync(step.rest).thenApply(rest -> step.with(ifTheyFit(step.rest, rest)));
  }

  @Override
  public List<Listing> listAll(List<ListCursor> cursors) {
    beginPages(cursors.size());
    return ifHitsStand(countValues(cursors, client.listAll(cursors)));
  }

  @Override
  public CompletableFuture<List<Listing>> listAllAsync(List<ListCursor> cursors) {
    List<ListCursor> asked = List.copyOf(cursors);
    beginPages(asked.size());
    return client.listAllAsync(asked).thenApply(pages -> ifHitsStand(countValues(asked, pages)));
  }

  /** Says whether what the function made of this run stands. */
  synchronized boolean end() {
    ended = true;
    return !spoiled;
  }

  private synchronized Step begin(List<Key> keys) {
    requireOpen();
    keysRead += keys.size();
    // Past a limit the client decides, since it counts each key once and words the refusal.
    if (spoiled || keys.size() > Limits.MAX_KEYS_PER_READ || keysRead > MAX_KEYS) {
      throw spoil();
    }
    Step step = new Step(reads.copyHits(keys, startNanos));
    for (int i = 0; i < keys.size(); i++) {
      (step.answers[i] == null ? step.rest : hits).add(keys.get(i));
    }
    reads.countLeft(step.rest.size());
    return step;
  }

  private synchronized void beginPages(int count) {
    requireOpen();
    keysRead += count;
    reads.countLeft(count);
  }

  private synchronized List<Listing> countValues(List<ListCursor> cursors, List<Listing> pages) {
    for (int i = 0; i < pages.size(); i++) {
      int values = cursors.get(i).bringsValues() ? pages.get(i).items().size() : 0;
      keysRead += values;
      reads.countLeft(values);
    }
    return pages;
  }

  private synchronized List<Versioned> ifTheyFit(List<Key> keys, List<Versioned> answers) {
    boolean old = reads.seen.areOlderThan(startNanos, keys, answers);
    return old && !leftTheStart && !spoiled ? answers : ifHitsStand(answers);
  }

  private synchronized <R> R ifHitsStand(R clientsAnswer) {
    leftTheStart = true;
    if (spoiled || keysRead > MAX_KEYS || !reads.areHits(hits, startNanos)) {
      throw spoil();
    }
    return clientsAnswer;
  }

  private ReadException spoil() {
    spoiled = true;
    return new ReadException(
        Reason.UNAVAILABLE, "a key of the snapshot has changed; the read starts again");
  }

  private void requireOpen() {
    if (ended) {
      throw new IllegalStateException("a snapshot may be used only until its function has ended");
    }
  }

  /** The hits of one step by their keys' indexes, and the keys of the gaps between them. */
  private static final class Step {
    final @Nullable Versioned[] answers;
    final List<Key> rest = new ArrayList<>();

    Step(@Nullable Versioned[] answers) {
      this.answers = answers;
    }

    List<Versioned> with(List<Versioned> ofTheRest) {
      Iterator<Versioned> gaps = ofTheRest.iterator();
      Versioned[] all = new Versioned[answers.length];
      for (int i = 0; i < all.length; i++) {
        Versioned hit = answers[i];
        all[i] = hit == null ? gaps.next() : hit;
      }
      return Arrays.asList(all);
    }
  }
}
