package dev.rangefence.cache.session;

import dev.rangefence.core.link.Link;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Deadline;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Tells one client this server's time, from which it works out its deadlines (C10). The older its
 * reading, the more of a timeout it must set aside for drift. So a busy link is told unasked. On a
 * quiet one that would add a message to each request, so its client asks when it has to.
 */
final class TimeSignals {
  private static final int REQUESTS_BETWEEN = 64;
  private static final long PAUSE_NANOS = 100_000_000;

  private final Link<CacheMessage> link;
  private final Clock clock;

  /** Null until the client has asked, since one of an earlier release cannot read it. */
  private Reply.@Nullable Time told;

  private int requests;

  TimeSignals(Link<CacheMessage> link, Clock clock) {
    this.link = link;
    this.clock = clock;
  }

  void tell(long call) {
    requests = 0;
    told = new Reply.Time(clock.nanos(), clock.wallMillis());
    link.send(call, told);
  }

  /** A request may also have expired because a clock has jumped, and then so would the next. */
  void before(Request request) {
    if (told != null && clock.nanos() - told.nanos() > PAUSE_NANOS) {
      Deadline deadline = request.deadline();
      if (++requests >= REQUESTS_BETWEEN || (deadline != null && deadline.hasPassed(clock))) {
        tell(0);
      }
    }
  }
}
