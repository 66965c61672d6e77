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
 * @param copies copies held now, of keys and of pages
 * @param copyBytes memory that they take now
 * @param queries reads, counting each step of a {@link Snapshot} that read new keys
 * @param secondRounds those of the queries that had to ask servers again, to be sure of one instant
 * @param reruns times that the function of a {@link Snapshot} was run again
 * @param slowQueries where the time of slow queries went
 * @param relayedWrites writes sent through another server, because the link to their owner was cut
 * @param listings the pages that were listed, which the first three leave out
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
    Map<Delay, Delay.Total> slowQueries,
    long relayedWrites,
    Listings listings) {
  /**
   * Each page that a read answered counts in exactly one of these.
   *
   * @param local pages answered from a leased copy, with no message
   * @param revalidated pages answered from a copy that a server confirmed
   * @param sentWhole pages whose keys a server sent
   */
  public record Listings(long local, long revalidated, long sentWhole) {}
}
