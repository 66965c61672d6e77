package dev.rangefence.storage.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.raft.Witnesses.Answer;
import dev.rangefence.raft.Witnesses.Occasion;
import dev.rangefence.raft.Witnesses.Question;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.AskWitnesses;
import dev.rangefence.store.directory.PlacementMessage.Failed;
import dev.rangefence.store.directory.PlacementMessage.FindGroup;
import dev.rangefence.store.directory.PlacementMessage.Routes;
import dev.rangefence.store.directory.PlacementMessage.SavePoint;
import dev.rangefence.store.directory.PlacementMessage.Witnessed;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a node's groups ask of placement. Any thread may call it; futures complete on its loop. */
public final class PlacementQueries {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** How long a group whose voters are all present waits for controllers that do not answer. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(15).toNanos();

  private final PlacementCaller placement;
  private final Loop loop;

  public PlacementQueries(PlacementCaller placement, Loop loop) {
    this.placement = placement;
    this.loop = loop;
  }

  /** Where the group's members listen now. Empty if no controller says. */
  CompletableFuture<List<Address>> membersOf(int group) {
    return completedFuture(group)
        .thenComposeAsync(_ -> placement.call(new FindGroup(group), TIMEOUT), loop)
        .handle((reply, _) ->
            reply instanceof Routes routes && !routes.groups().isEmpty()
                ? routes.groups().getFirst().members()
                : List.of());
  }

  enum Saving {
    DONE,
    UNANSWERED,
    /** The witnesses have promised to act on nothing more from the point's term. */
    OUTDATED
  }

  /** Makes one attempt to have the point committed. */
  CompletableFuture<Saving> save(GroupPoint point, Duration timeout) {
    return completedFuture(point)
        .thenComposeAsync(_ -> placement.call(new SavePoint(point), timeout), loop)
        .handle((reply, _) ->
            switch (reply) {
              case Witnessed _ -> Saving.DONE;
              case Failed failed when failed.kind() == Kind.REFUSED -> Saving.OUTDATED;
              case null, default -> Saving.UNANSWERED;
            });
  }

  /** Has {@code known} put on record, and yields the group's fate. Empty if no controller says. */
  CompletableFuture<Optional<Fate>> exchange(Fate known) {
    return completedFuture(known)
        .thenComposeAsync(_ -> placement.call(new SavePoint(known.asPoint()), TIMEOUT), loop)
        .handle((reply, _) ->
            reply instanceof Witnessed(GroupPoint point)
                ? Optional.of(Fate.of(point))
                : Optional.empty());
  }

  void tell(PlacementMessage.Objected objection) {
    loop.execute(() -> placement.call(objection, TIMEOUT));
  }

  /** The witnesses of one replica (G11). */
  Witnesses witnessesOf(int group) {
    return new GroupWitnesses(group);
  }

  private final class GroupWitnesses implements Witnesses {
    private final int group;

    /** The question that placement has not answered yet. */
    private @Nullable AskWitnesses open;

    private @Nullable Long unansweredSinceNanos;

    GroupWitnesses(int group) {
      this.group = group;
    }

    @Override
    public CompletableFuture<Answer> ask(Question question) {
      return completedFuture(question).thenComposeAsync(this::send, loop);
    }

    private CompletableFuture<Answer> send(Question question) {
      boolean everyWitness = question.occasion() == Occasion.UNVOUCHED;
      if (open == null || open.term() != question.term() || open.everyWitness() != everyWitness) {
        open = new AskWitnesses(loop.random().nextLong(), group, question.term(), everyWitness);
      }
      if (unansweredSinceNanos == null) {
        unansweredSinceNanos = loop.clock().nanos();
      }
      return placement.call(open, TIMEOUT).handle((reply, _) -> answer(question, reply));
    }

    private Answer answer(Question question, @Nullable PlacementMessage reply) {
      if (reply instanceof Witnessed(GroupPoint point)) {
        open = null;
        unansweredSinceNanos = null;
        return new Answer(new LogPoint(point.term(), point.index()), point.promisedTerm());
      } else if (question.occasion() == Occasion.EVERY_VOTER_ANSWERED
          && unansweredSinceNanos != null
          && loop.clock().nanos() - unansweredSinceNanos > PATIENCE_NANOS) {
        return new Answer(LogPoint.START, question.term());
      }
      throw new StorageAdminException(
          Kind.UNAVAILABLE,
          reply instanceof Failed failed
              ? failed.why()
              : "the controllers have no leader that answers: start a majority of them");
    }
  }
}
