package dev.rangefence.controller.state;

import dev.rangefence.core.Address;
import dev.rangefence.core.Token;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.List;

/** The controllers' state as snapshots of format 1 have it. Servers had no zone. */
record ImageOfFormat1(
    Token lastToken,
    long lastLease,
    long epoch,
    long moves,
    long expiredLeases,
    int targetRanges,
    boolean sharderOn,
    List<Holder> holders,
    List<Range> ranges) {
  record Holder(
      long id,
      String name,
      Address address,
      long nonce,
      Duration term,
      boolean drained,
      boolean ended,
      long changes) {
    LeaseHolder convert() {
      return new LeaseHolder(
          new CacheServer(id, name, address), nonce, term, drained, ended, changes);
    }
  }

  ControllerState.Image convert() {
    return new ControllerState.Image(
        lastToken,
        lastLease,
        epoch,
        moves,
        expiredLeases,
        targetRanges,
        sharderOn,
        holders.stream().map(Holder::convert).toList(),
        ranges);
  }
}
