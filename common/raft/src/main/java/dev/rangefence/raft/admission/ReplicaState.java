package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's Raft state at one moment.
 *
 * @param last the end of its durable log
 * @param voters while one is swapped for another, the new voters and then as many old ones. Those
 *     that stay are then listed twice
 * @param leader whom it takes for the leader, perhaps itself
 * @param admitted whether it takes entries from a leader
 * @param fit whether it could take over as leader
 * @param full whether its disk is
 */
public record ReplicaState(
    long term,
    LogPoint last,
    List<String> voters,
    @Nullable String leader,
    boolean admitted,
    boolean fit,
    boolean full) {}
