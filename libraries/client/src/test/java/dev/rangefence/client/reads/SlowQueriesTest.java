package dev.rangefence.client.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Delay;
import dev.rangefence.client.links.Call;
import dev.rangefence.client.links.Transits;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Trace;
import dev.rangefence.protocol.Trace.Wait;
import org.junit.jupiter.api.Test;

class SlowQueriesTest {
  private static final long MILLI = 1_000_000;
  private static final long ONE_WAY = 20 * MILLI;

  /** The 32 bits of the server's clock that travel wrap around during each test. */
  private static final long SERVER_AHEAD = (1L << 41) - 100 * MILLI;

  private final Transits transits = new Transits();
  private long nowNanos;

  @Test
  void distanceAloneIsNotSlow() {
    assertThat(SlowQueries.isSlow(0, exchange(0, 0, Wait.NOTHING, 0, 0))).isFalse();
  }

  @Test
  void theLongestStretchIsBlamed() {
    exchange(0, 0, Wait.NOTHING, 0, 0);

    assertThat(blame(3, 1, Wait.MISS, 1, 1)).isEqualTo(Delay.CLIENT);
    assertThat(blame(1, 3, Wait.MISS, 1, 1)).isEqualTo(Delay.SERVER);
    assertThat(blame(1, 1, Wait.MISS, 3, 1)).isEqualTo(Delay.MISS);
    assertThat(blame(1, 1, Wait.WRITE, 3, 1)).isEqualTo(Delay.WRITE);
    assertThat(blame(1, 1, Wait.OWNERSHIP, 3, 1)).isEqualTo(Delay.OWNERSHIP);
    assertThat(blame(1, 1, Wait.MISS, 1, 3)).isEqualTo(Delay.REPLY);
  }

  @Test
  void driftIsNotTakenForAQueue() {
    long queuedNanos = 0;
    for (long sent = 0; sent < 60_000 * MILLI; sent += 10 * MILLI) {
      queuedNanos = transits.queuedNanos(Trace.of(SERVER_AHEAD + sent + sent / 10_000), sent);
    }
    assertThat(queuedNanos).isLessThan(MILLI / 4);
  }

  private Delay blame(long unsent, long queued, Wait wait, long held, long back) {
    long startNanos = nowNanos;
    Call call = exchange(unsent, queued, wait, held, back);
    assertThat(SlowQueries.isSlow(startNanos, call)).isTrue();
    return SlowQueries.blame(startNanos, call, false);
  }

  /** Takes each stretch's delay in milliseconds. */
  private Call exchange(long unsent, long queued, Wait wait, long held, long back) {
    Call call = new Unsent();
    call.fastestNanos = 2 * ONE_WAY;
    call.sentNanos = nowNanos + unsent * MILLI;
    long takenNanos = call.sentNanos + ONE_WAY + queued * MILLI;
    call.trace = Trace.of(SERVER_AHEAD + takenNanos, wait, held * MILLI);
    call.queuedNanos = transits.queuedNanos(call.trace, call.sentNanos);
    call.repliedNanos = takenNanos + (held + back) * MILLI + ONE_WAY;
    nowNanos = call.repliedNanos;
    return call;
  }

  private static final class Unsent extends Call {
    @Override
    public Request send() {
      return new Request.Ping();
    }

    @Override
    public boolean onReply(Reply reply) {
      return true;
    }

    @Override
    public void onLost(Failure why) {}

    @Override
    public boolean abandoned() {
      return false;
    }
  }
}
