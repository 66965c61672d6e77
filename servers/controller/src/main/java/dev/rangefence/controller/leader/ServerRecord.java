package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LoadReport;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Link;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What the leader knows of one lease's server beyond the state. A new leader starts afresh. */
final class ServerRecord {
  final CacheServer server;
  final long termNanos;
  final long joinedNanos;

  /** The session, from its welcome on. */
  @Nullable Link<LeaseMessage> link;

  long deadlineNanos;
  long heardNanos;

  /** For how long it had been silent when this leader began. Void once it is heard. */
  Duration silentBefore = Duration.ZERO;

  /** It has renewed on its session, which a delayed greeting from a dead process never does. */
  boolean renewing;

  /** It gets no more renewals, and will expire (L3, L8). */
  boolean doomed;

  /** Its expiry or retirement has been submitted. */
  boolean ending;

  /** It has had an extra term since it last renewed. */
  boolean reprieved;

  boolean leaving;

  /** It has said that it is warming up, or has only just joined and not yet said (M3). */
  boolean warming;

  /** The latest map that it has, or has been sent. */
  long mapEpoch;

  final StorageTroubles storageTroubles = new StorageTroubles();
  LoadReport report = LoadReport.IDLE;

  /** The smoothed load of its ranges. */
  float load;

  /** The same, smoothed for longer. */
  float steadyLoad;

  /** In how many of the sharder's rounds in a row it has been overloaded. */
  int overloadedRounds;

  /** Whether it may still take the cluster for closed (I9). */
  boolean closed;

  /** Whether it has told this leader that it knows of fronted tables (F10). */
  boolean fronts;

  /** How many ranges the sharder has moved away from it. */
  int relieved;

  /** It renews, but is kept from owning ranges (L8). */
  boolean unfit;

  /** How many ranges it may own while it is on trial, after it was barred or fell behind. */
  int allowance = Integer.MAX_VALUE;

  /** It is on trial because it fell behind, so {@link Pace} sets its allowance. */
  boolean paced;

  /** Counts its releases, and its reports of lag. Either shows that it is not stuck. */
  long signsOfWork;

  /** A move from it has used up its patience since the shares were last even. */
  boolean slowToCopy;

  /** How many moves are on their way to it. */
  int arriving;

  Fitness.Evidence evidence = new Fitness.Evidence();
  Pace.History pace = new Pace.History();

  ServerRecord(CacheServer server, long termNanos, long nowNanos) {
    this.server = server;
    this.termNanos = termNanos;
    this.joinedNanos = nowNanos;
    this.deadlineNanos = nowNanos + termNanos;
  }

  boolean isOnTrial() {
    return allowance != Integer.MAX_VALUE;
  }

  long id() {
    return server.id();
  }

  String name() {
    return server.name();
  }

  Address address() {
    return server.address();
  }

  /** Drops the message if there is no session. */
  void send(LeaseMessage message) {
    if (link != null) {
      link.send(message);
    }
  }
}
