package dev.rangefence.gateway;

import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Right;
import dev.rangefence.gateway.Subletting.Offer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * {@code RF.READ clause...} and {@code RF.STEP token clause...}, and their forms with {@link
 * Subletting}.
 *
 * <p>A step reads the clauses of all earlier steps again, at the same instant as its own, and says
 * whether their answers still hold. No state of a connection or a gateway takes part. So all that a
 * client has been shown is true of its last step's instant, wherever and however often it was sent.
 */
final class ExactReads {
  static final String TOO_MANY =
      "too many keys and prefixes at one instant; the limit is " + Snapshot.MAX_KEYS;

  /** The loop hashes them at each step. */
  private static final long MAX_BYTES_IN_STEPS = 64 << 20;

  private static final Resp NO_ROOM = Failures.unavailable(ReadRoom.NONE_LEFT);

  private ExactReads() {}

  static CompletableFuture<Resp> once(Conversation from, Command command, Duration timeout) {
    return once(from, ReadClause.allOf(command, 1), Offer.NONE, timeout);
  }

  static CompletableFuture<Resp> onceLeased(Conversation from, Command command, Duration timeout) {
    return once(from, ReadClause.allOf(command, 2), Subletting.offer(from, command), timeout);
  }

  private static CompletableFuture<Resp> once(
      Conversation from, List<ReadClause> clauses, Offer offer, Duration timeout) {
    return read(
        from,
        clauses,
        timeout,
        (found, room) ->
            takeRoom(found, room) ? offer.addTo(replies(found), clauses, found) : NO_ROOM);
  }

  static CompletableFuture<Resp> step(Conversation from, Command command, Duration timeout) {
    return step(from, command, 1, Offer.NONE, timeout);
  }

  static CompletableFuture<Resp> stepLeased(Conversation from, Command command, Duration timeout) {
    return step(from, command, 2, Subletting.offer(from, command), timeout);
  }

  private static CompletableFuture<Resp> step(
      Conversation from, Command command, int tokenAt, Offer offer, Duration timeout) {
    StepToken earlier = StepToken.decode(command.bytes(tokenAt));
    List<ReadClause> all = new ArrayList<>(earlier.clauses());
    all.addAll(ReadClause.allOf(command, tokenAt + 1));
    if (all.size() > Snapshot.MAX_KEYS) {
      throw new BadCommand("ERR " + TOO_MANY);
    } else if (StepToken.bytesFor(all) > Limits.MAX_VALUE_BYTES) {
      throw new BadCommand("ERR the keys and prefixes of a read in steps may take 16 MiB");
    }
    return read(from, all, timeout, (found, room) -> answerStep(earlier, all, found, offer, room));
  }

  private static CompletableFuture<Resp> read(
      Conversation from,
      List<ReadClause> clauses,
      Duration timeout,
      BiFunction<List<Finding>, ReadRoom, Resp> reply) {
    if (from.transaction().isOpen()) {
      throw new BadCommand("ERR RF.READ and RF.STEP are not allowed inside MULTI");
    }
    clauses.forEach(clause -> from.require(Right.READ, clause.name()));
    ReadRoom room = new ReadRoom(from.memory());
    if (!room.tryTake(
        StepToken.bytesFor(clauses) + (long) ReadRoom.KEY_OVERHEAD_BYTES * clauses.size())) {
      return CompletableFuture.completedFuture(NO_ROOM);
    }
    Deque<ReadRoom> ofRuns = new ArrayDeque<>();
    return from.shard()
        .client()
        .snapshotAsync(
            view -> ClauseReader.read(view, clauses, from, nextRoom(ofRuns, from)), timeout)
        .handle((found, failure) ->
            failure == null ? reply.apply(found, room) : Failures.ofRead(failure))
        .whenComplete((_, _) -> {
          room.release();
          ofRuns.forEach(ReadRoom::release);
        });
  }

  /** A run begins by reading the keys of the one before it, so that one's room is still in use. */
  private static ReadRoom nextRoom(Deque<ReadRoom> ofRuns, Conversation from) {
    if (ofRuns.size() > 1) {
      ofRuns.removeFirst().release();
    }
    ofRuns.addLast(new ReadRoom(from.memory()));
    return ofRuns.getLast();
  }

  private static boolean takeRoom(List<Finding> toShow, ReadRoom room) {
    return room.tryTake(toShow.stream().mapToLong(Finding::unpackedBytes).sum());
  }

  private static Resp answerStep(
      StepToken earlier, List<ReadClause> all, List<Finding> found, Offer offer, ReadRoom room) {
    long bytes =
        found.stream().flatMap(it -> it.values().stream()).mapToLong(Versioned::length).sum();
    if (bytes > MAX_BYTES_IN_STEPS) {
      return new Resp.Problem("ERR the values of a read in steps may take 64 MiB");
    }
    List<Finding> again = found.subList(0, earlier.clauses().size());
    List<Finding> added = found.subList(again.size(), found.size());
    Bytes ofEarlier = digest(Bytes.EMPTY, again);
    boolean unchanged = ofEarlier.equals(earlier.digest());
    if (!takeRoom(unchanged ? added : found, room)) {
      return NO_ROOM;
    }
    Resp reply =
        new Resp.Array(
            List.of(
                new Resp.Bulk(new StepToken(all, digest(ofEarlier, added)).encode()),
                unchanged ? new Resp.Null() : replies(again),
                replies(added)));
    return offer.addTo(reply, all.subList(again.size(), all.size()), added);
  }

  /** A chain, so that it does not depend on where one step ended and the next began. */
  private static Bytes digest(Bytes before, List<Finding> found) {
    MessageDigest sha;
    try {
      sha = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
    byte[] chain = before.toByteArray();
    for (Finding each : found) {
      sha.update(chain);
      each.addTo(sha);
      chain = sha.digest();
    }
    return Bytes.wrap(chain);
  }

  private static Resp replies(List<Finding> found) {
    return new Resp.Array(found.stream().map(Finding::reply).toList());
  }
}
