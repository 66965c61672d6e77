package dev.rangefence.controller.witness;

import static java.util.stream.Collectors.joining;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.controller.leader.LeaderTerm;
import dev.rangefence.controller.state.Command;
import dev.rangefence.core.Token;
import dev.rangefence.store.history.Choice;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the database on which a recovery may go on (H9). The controllers have lost their level, but
 * the cache servers may have theirs, and each of the database's servers has its own. This must come
 * before the fence, since that is a commit, and would take the count of one that is missing.
 */
public final class DatabaseCheck {
  private static final Logger LOG = System.getLogger(DatabaseCheck.class.getName());

  /** A cache server greets the controllers in turn, and waits up to 3 s for a dead one. */
  private static final Duration LISTENING = Duration.ofSeconds(5);

  private static final Duration PAUSE = Duration.ofMillis(500);

  /** A server that only restarts is not one that the operator meant to give up. */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  /** The command repeats its consent while it runs. */
  private static final Duration CONSENT = Duration.ofSeconds(3);

  private final LeaderTerm term;
  private CommitLevel heard = CommitLevel.NONE;
  private @Nullable Instance lacking;
  private long lossAcceptedOn = Instance.NONE.id();
  private volatile @Nullable String objection;
  private boolean consentWouldDo;
  private @Nullable Long consentNanos;
  private long disputedSinceNanos;
  private Set<String> unheard = Set.of();
  private long unheardSinceNanos;
  private long stalledSinceNanos;

  DatabaseCheck(LeaderTerm term) {
    this.term = term;
  }

  /** Notes what a cache server has acknowledged, or controllers that are not empty know of. */
  public void hear(CommitLevel level) {
    heard = heard.max(level);
  }

  /** Tokens number the lives, and the next life must outrank any that was given up (H9). */
  Token highestHeard() {
    return new Token(Math.max(heard.life(), heard.lastAdmission()));
  }

  /** What the recovery waits for, if the database lacks commits or may. For any thread. */
  public @Nullable String objection() {
    return objection;
  }

  /** The operator gives up what only the servers that do not answer have. */
  public void consentToMissing() {
    consentNanos = term.nanos();
  }

  /** Whether to answer a request to recover with the objection. Consent may follow a question. */
  public boolean refuses(boolean confirmed) {
    return objection != null && !(consentWouldDo && (!confirmed || hasConsent()));
  }

  /** Null if there is no such loss. Otherwise it says how large it is, or gives it up. */
  public @Nullable AdminMessage acceptLoss(AdminMessage.AcceptLoss request) {
    if (lacking != null) {
      var loss =
          AdminMessage.Loss.of(lacking.id(), Math.max(1, lacking.level().commitsBehind(heard)));
      if (loss.instance() != request.instance()) {
        return loss;
      }
      lossAcceptedOn = lacking.id();
      noteLoss(null, null);
    }
    return lossAcceptedOn == Instance.NONE.id()
        ? null
        : new AdminMessage.NotYet("waiting for the recovery to end", true);
  }

  /** The instance whose loss the operator has accepted, which counts for one leader. */
  public long takeAcceptance() {
    long instance = lossAcceptedOn;
    lossAcceptedOn = Instance.NONE.id();
    return instance;
  }

  /** Fails if no database can be seen, and waits while the one that can lacks commits or may. */
  CompletableFuture<Instance> run(RestorableStore database) {
    CompletableFuture<Instance> fit = new CompletableFuture<>();
    unheard = Set.of(); // They may have answered since an earlier run.
    stalledSinceNanos = term.nanos() + LISTENING.toNanos();
    disputedSinceNanos = stalledSinceNanos;
    term.after(LISTENING, () -> look(database, fit));
    return fit;
  }

  private void look(RestorableStore database, CompletableFuture<Instance> fit) {
    CommitLevel wanted = heard; // Commits that come after the look would seem to be missing.
    database
        .lookAtLatest()
        .thenAccept(choice ->
            database
                .compare(choice.found(), wanted)
                .thenAcceptAsync(seen -> decide(database, choice, seen, wanted, fit), term::soon));
  }

  private void decide(
      RestorableStore database,
      Choice choice,
      Sighting seen,
      CommitLevel wanted,
      CompletableFuture<Instance> fit) {
    noteLoss(null, null);
    noteUnheard(choice.unheard().keySet());
    if (!choice.stalled()) {
      stalledSinceNanos = term.nanos();
    }
    if (seen instanceof Sighting.Unreachable(String why, boolean unadopted) && unadopted) {
      noteLoss(null, why + ". The recovery then goes on by itself");
      term.after(PAUSE, () -> look(database, fit));
    } else if (!(choice.found() instanceof Instance found && seen instanceof Instance compared)) {
      fit.completeExceptionally(new IllegalStateException("the database cannot be used: " + seen));
    } else if (isFit(choice, compared, wanted) && takesCommits(choice)) {
      if (found.id() == lossAcceptedOn) {
        database
            .giveUp(found.id(), wanted)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    choose(found, fit);
                  } else {
                    fit.completeExceptionally(failure);
                  }
                },
                term::soon);
      } else {
        choose(found, fit);
      }
    } else {
      term.after(PAUSE, () -> look(database, fit));
    }
  }

  /** The next leader may first meet a former primary, and must know better. */
  private void choose(Instance found, CompletableFuture<Instance> fit) {
    term.commit(new Command.RaiseLevel(found.level().ofLastAdmission()))
        .thenRun(() -> fit.complete(found));
  }

  private boolean isFit(Choice choice, Instance found, CommitLevel wanted) {
    if (!choice.ahead().isEmpty()) {
      // Each standby counts as ahead at first, so only a lasting dispute refuses a command.
      noteLoss(null, term.passed(SILENCE, disputedSinceNanos) ? describeDispute(choice) : null);
      return false;
    }
    disputedSinceNanos = term.nanos();
    if (found.id() == lossAcceptedOn) {
      return true;
    }
    String lacks = found.inLifeOf(wanted).objection(wanted);
    if (lacks != null) {
      noteLoss(found, lacks + ". The recovery then goes on by itself");
      return false;
    } else if (unheard.isEmpty()) {
      return true;
    } else if (hasConsent() && term.passed(SILENCE, unheardSinceNanos)) {
      LOG.log(Level.WARNING, "the recovery goes on without " + String.join(", ", unheard));
      return true;
    }
    objection = describeSilence(choice);
    consentWouldDo = true;
    return false;
  }

  /** The fence would wait without a word. A standby that only restarts is back sooner. */
  private boolean takesCommits(Choice choice) {
    if (choice.stalled() && term.passed(SILENCE, stalledSinceNanos)) {
      objection =
          ("%1$s takes no commit, since a synchronous standby does not follow it. The recovery goes"
                  + " on by itself once that is back. If it was promoted, stop %1$s and run"
                  + " 'rangefence recover --without-missing', which gives up the commits that only"
                  + " %1$s has")
              .formatted(choice.name());
    }
    return !choice.stalled();
  }

  private static String describeDispute(Choice choice) {
    return ("nothing shows which of the database's servers has every acknowledged write: %1$s may"
            + " lack commits of %2$s. A standby is cleared once it has replayed the latest commit"
            + " of %1$s, and the recovery then goes on by itself. Otherwise leave up the primary"
            + " that the cluster wrote to last and its standbys, stop the others, and run"
            + " 'rangefence recover --without-missing'")
        .formatted(choice.name(), String.join(", ", choice.ahead()));
  }

  private static String describeSilence(Choice choice) {
    return ("%s may lack acknowledged writes, since these servers of the database cannot be asked:"
            + " %s. The recovery goes on by itself once they answer. If none of them was the"
            + " primary in use last, or to give its last writes up, run 'rangefence recover"
            + " --without-missing'")
        .formatted(
            choice.name(),
            choice.unheard().entrySet().stream()
                .map(each -> each.getKey() + " (" + each.getValue() + ")")
                .collect(joining(", ")));
  }

  private boolean hasConsent() {
    return consentNanos != null && !term.passed(CONSENT, consentNanos);
  }

  private void noteUnheard(Set<String> now) {
    if (!now.equals(unheard)) {
      unheard = now;
      unheardSinceNanos = term.nanos();
    }
  }

  private void noteLoss(@Nullable Instance on, @Nullable String why) {
    lacking = on;
    objection = why;
    consentWouldDo = false;
  }
}
