package dev.rangefence.client;

import java.util.Map;

/**
 * Totals since the client was built. Each key that a read answered counts in exactly one of the
 * first three.
 *
 * @param local keys answered from a leased copy, with no message
 * @param revalidated keys answered from a copy that a server confirmed
 * @param sentWhole keys whose value, or absence, a server sent
 * @param throughBackup keys answered by a server other than their owner
 * @param valueBytesReceived bytes of the values that servers sent
 * @param redirects keys and writes sent again because their range had moved
 * @param recalls leased copies that an owner took back
 * @param copies copies held now
 * @param copyBytes memory that they take now
 * @param queries reads, counting each step of a {@link Snapshot} that read new keys
 * @param secondRounds those of the queries that had to ask servers again, to be sure of one instant
 * @param reruns times that the function of a {@link Snapshot} was run again
 * @param slowQueries where the time of slow queries went
 */
public record ClientStats(
    long local,
    long revalidated,
    long sentWhole,
    long throughBackup,
    long valueBytesReceived,
    long redirects,
    long recalls,
    long copies,
    long copyBytes,
    long queries,
    long secondRounds,
    long reruns,
    Map<Delay, Delay.Total> slowQueries) {}
