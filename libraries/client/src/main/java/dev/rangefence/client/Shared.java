package dev.rangefence.client;

import dev.rangefence.core.link.Network;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the {@link Lanes} of one client have in common.
 *
 * @param neighbours the tables of the clients that were built with this one, and its own
 * @param opened how many connections have ever opened
 * @param gatheredBytes the values that unfinished reads hold
 */
record Shared(
    ClientSettings settings,
    Network network,
    LoopOwner owner,
    CopyTable copies,
    List<CopyTable> neighbours,
    Lanes lanes,
    AtomicInteger opened,
    AtomicLong gatheredBytes) {
  static Shared of(
      ClientSettings settings,
      Network network,
      LoopOwner owner,
      boolean oneLoop,
      List<CopyTable> neighbours) {
    return new Shared(
        settings,
        network,
        owner,
        new CopyTable(settings.copies(), settings.copyMemoryBytes(), settings.slabs(), oneLoop),
        neighbours,
        new Lanes(),
        new AtomicInteger(),
        new AtomicLong());
  }
}
