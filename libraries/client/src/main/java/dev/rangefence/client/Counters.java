package dev.rangefence.client;

import java.util.concurrent.atomic.LongAdder;

/** The running totals behind {@link ClientStats}. */
final class Counters {
  final LongAdder local = new LongAdder();
  final LongAdder revalidated = new LongAdder();
  final LongAdder sentWhole = new LongAdder();
  final LongAdder throughBackup = new LongAdder();
  final LongAdder valueBytesReceived = new LongAdder();
  final LongAdder redirects = new LongAdder();
  final LongAdder recalls = new LongAdder();
  final LongAdder queries = new LongAdder();
  final LongAdder secondRounds = new LongAdder();
  final LongAdder reruns = new LongAdder();

  ClientStats toStats(CopyTable copies) {
    return new ClientStats(
        local.sum(),
        revalidated.sum(),
        sentWhole.sum(),
        throughBackup.sum(),
        valueBytesReceived.sum(),
        redirects.sum(),
        recalls.sum(),
        copies.size(),
        copies.usedBytes(),
        queries.sum(),
        secondRounds.sum(),
        reruns.sum());
  }
}
