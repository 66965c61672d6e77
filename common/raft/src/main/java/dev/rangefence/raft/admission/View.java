package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPosition;
import java.util.List;

/**
 * A replica's Raft state at one moment.
 *
 * @param last the end of its durable log
 * @param settledIndex an index that its durable log will always reach, or 0
 * @param admitted whether it takes entries from a leader
 * @param fit whether it could take over as leader
 * @param full whether its disk is
 */
public record View(
    long term,
    LogPosition last,
    long settledIndex,
    List<String> voters,
    boolean leads,
    boolean admitted,
    boolean fit,
    boolean full) {}
