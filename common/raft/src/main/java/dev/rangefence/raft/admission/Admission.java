package dev.rangefence.raft.admission;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.LogPosition;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * G9: keeps a replica out of its group, at every start, until it is known to break no promise that
 * it made before. Raft assumes that a disk keeps each vote and each acknowledged entry, and loses
 * committed entries if one does not.
 *
 * <pre>ASKING -> ANNOUNCING -> CATCHING_UP -> MEMBER</pre>
 *
 * <p>ASKING compares the disk with what peers remember of it. ANNOUNCING has them record a new
 * boot, so that any earlier copy of the disk is recognised from then on. Each needs a hearing with
 * enough evidence, and what is enough depends on the disk's {@link Standing}:
 *
 * <ul>
 *   <li>SOUND: a majority with sound disks remembers nothing newer. So a group carries on when one
 *       node is gone and another restarts.
 *   <li>BEHIND: a leader commits a new entry, the <i>floor</i>, while this replica is silent. That
 *       entry follows all that the replica may have acknowledged. A candidate who holds one of its
 *       forgotten votes lacks the entry, so the majority that has it will not elect that candidate.
 *   <li>UNPROVEN: the same; or else every other voter answers, and none leads. Then no forgotten
 *       acknowledgement can still be counted, and the floor is the end of the longest log. This is
 *       how a group is founded, with a floor of nothing, and how it resumes when all of its disks
 *       are copies.
 * </ul>
 *
 * <p>With a floor, the replica gives up its vote in every term that it heard of. In CATCHING_UP it
 * takes entries but does not stand. Nor does it vote, unless there was no leader to catch up from,
 * and then only for a candidate whose log reaches the floor.
 *
 * <p>Marks lag, so a disk that seems SOUND may still have lost its last moments. Every replica
 * therefore gives up its vote in the terms that it heard of, and heeds the {@link Hearsay} of its
 * peers' logs.
 */
public final class Admission {
  private static final Duration PAUSE = Duration.ofMillis(50);

  private enum Phase {
    ASKING,
    ANNOUNCING,
    CATCHING_UP,
    MEMBER
  }

  private final Loop loop;
  private final Records records;
  private final LocalReplica replica;
  private final Peers peers;
  private final Hearsay hearsay;

  /** Those who have been heard in this admission, and so may be shown its new boot. */
  private final Set<String> heardFrom = new HashSet<>();

  private Phase phase = Phase.ASKING;
  private Mark found = Mark.BLANK;
  private LogPosition floor = LogPosition.START;
  private boolean floorIsCommitted;
  private long highestTerm;
  private long highestBoot;
  private boolean amongStrangers;
  private boolean stopped;
  private Timer timer = Timer.NONE;

  public Admission(Loop loop, Records records, LocalReplica replica, Peers peers) {
    this.loop = loop;
    this.records = records;
    this.replica = replica;
    this.peers = peers;
    this.hearsay = new Hearsay(loop.clock());
  }

  public void start() {
    View view = replica.view();
    found = new Mark(records.own.boot(), view.term(), view.last().index());
    checkAgainst(records.own);
    hear();
  }

  public void stop() {
    stopped = true;
    timer.cancel();
  }

  /** Whether the replica may take entries and snapshots, and acknowledge them. */
  public boolean mayFollow() {
    return phase == Phase.CATCHING_UP || phase == Phase.MEMBER;
  }

  /** The candidate may be this replica. */
  public boolean mayVoteFor(LogPosition candidate) {
    return (phase == Phase.MEMBER && hearsay.allows(candidate))
        || (phase == Phase.CATCHING_UP && !floorIsCommitted && candidate.reaches(floor));
  }

  /** Whether the replica may stand for election. Only a leader ever answers a client. */
  public boolean mayStand() {
    return phase == Phase.MEMBER;
  }

  /** What the replica is waiting for, in an operator's words. */
  public @Nullable String obstacle() {
    if (mayFollow()) {
      return mayStand() ? null : "catching up";
    } else if (amongStrangers) {
      return "a peer's disk is from another cluster, or this one is: remove the one that is";
    }
    return switch (records.standing) {
      case SOUND -> "waiting for a majority to confirm that this disk is current";
      case UNPROVEN -> "this disk is new or a copy: waiting for a leader, or for every peer";
      case BEHIND -> "this disk has lost data: waiting for a majority without it to elect a leader";
    };
  }

  private void hear() {
    Set<String> informed = phase == Phase.ANNOUNCING ? Set.copyOf(heardFrom) : Set.of();
    boolean wantsProof = records.standing != Standing.SOUND;
    Hearing.hold(
            records,
            peers,
            peer -> {
              Mark mark = informed.contains(peer) ? records.own : Mark.BLANK;
              return new Inquiry(records.self(), records.lineage, mark, wantsProof);
            })
        .thenAccept(hearing -> {
          if (!stopped) {
            weigh(hearing, informed);
          }
        });
  }

  private void weigh(Hearing hearing, Set<String> informed) {
    amongStrangers = hearing.foreign();
    hearing
        .answers()
        .forEach((peer, testimony) -> {
          highestTerm = Math.max(highestTerm, testimony.view().term());
          highestBoot = Math.max(highestBoot, testimony.yours().boot());
          if (testimony.lineage() == records.lineage) {
            hearsay.note(testimony.view());
          }
          if (heardFrom.add(peer)) {
            checkAgainst(testimony.yours());
          }
        });
    List<String> voters = hearing.voters(replica.view());
    settleLineage(hearing, voters);
    Hearing evidence = phase == Phase.ASKING ? hearing : hearing.only(informed::contains);
    if (records.lineage == 0 || !suffices(evidence, voters)) {
      timer = loop.schedule(PAUSE, this::hear);
    } else if (phase == Phase.ASKING) {
      records.own = new Mark(Math.max(highestBoot, records.own.boot()) + 1, 0, 0);
      proceed(records.save(), Phase.ANNOUNCING, this::hear);
    } else if (records.standing == Standing.SOUND) {
      proceed(replica.forfeitVotesThrough(highestTerm), Phase.MEMBER, () -> {});
    } else {
      proceed(replica.forfeitVotesThrough(highestTerm), Phase.CATCHING_UP, this::awaitFloor);
    }
  }

  private void checkAgainst(Mark shown) {
    if (found.isOlderThan(shown)) {
      records.markBehind();
      phase = Phase.ASKING;
    }
  }

  /** Takes the lineage from a peer. If none has one, the first voter by name draws it. */
  private void settleLineage(Hearing hearing, List<String> voters) {
    if (records.lineage == 0) {
      records.lineage = hearing.testimonies().mapToLong(Testimony::lineage).max().orElse(0);
    }
    if (records.lineage == 0
        && hearing.unanimous(voters)
        && Collections.min(voters).equals(hearing.self())) {
      records.lineage = loop.random().nextLong(1, Long.MAX_VALUE);
    }
  }

  /** Decides whether a hearing is evidence enough, and raises the floor to what it calls for. */
  private boolean suffices(Hearing hearing, List<String> voters) {
    if (records.standing == Standing.SOUND) {
      return hearing.majority(voters, peer -> peer.standing() == Standing.SOUND)
          || hearing.unanimous(voters);
    }
    Optional<LogPosition> proof = hearing.proof();
    if (proof.isPresent() && hearing.majority(voters, peer -> true)) {
      floor = floor.max(proof.get());
      floorIsCommitted = true;
      return true;
    }
    if (records.standing == Standing.UNPROVEN && hearing.unanimous(voters)) {
      floor = hearing.views().map(View::last).reduce(floor, LogPosition::max);
      floorIsCommitted = false;
      return true;
    }
    return false;
  }

  private void awaitFloor() {
    if (replica.view().last().reaches(floor)) {
      records.standing = Standing.SOUND;
      records.save().thenRun(() -> phase = Phase.MEMBER);
    } else {
      timer = loop.schedule(PAUSE, this::awaitFloor);
    }
  }

  /** Moves on once a write to the disk has worked. If it fails, the hearing is held again. */
  private void proceed(CompletableFuture<Boolean> write, Phase next, Runnable step) {
    write.thenAccept(written -> {
      if (stopped) {
        return;
      }
      if (written) {
        phase = next;
        step.run();
      } else {
        timer = loop.schedule(PAUSE, this::hear);
      }
    });
  }
}
