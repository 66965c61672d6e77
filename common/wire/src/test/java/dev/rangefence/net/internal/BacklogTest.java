package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final int MIB = 1 << 20;

  private Backlog.Pool pool = new Backlog.Pool(8 * MIB);

  /** A socket whose peer reads only when told to. */
  private final class Peer extends EmbeddedChannel {
    final Backlog backlog = new Backlog(pool);
    private boolean reading;

    Peer() {
      freezeTime();
      config().setWriteBufferWaterMark(new WriteBufferWaterMark(32 * MIB, 64 * MIB));
      pipeline().addLast(backlog).addLast(new Deaf());
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer unsent) throws Exception {
      if (reading) {
        super.doWrite(unsent);
      }
    }

    Peer send(int bytes) {
      writeAndFlush(Unpooled.wrappedBuffer(new byte[bytes]));
      return this;
    }

    void readAll() {
      reading = true;
      unsafe().flush();
      runPendingTasks();
    }

    void waitTenths(int tenths, long bytesReadEachTenth) {
      for (int i = 0; i < tenths && isOpen(); i++) {
        unsafe().outboundBuffer().progress(bytesReadEachTenth);
        advanceTimeBy(100, TimeUnit.MILLISECONDS);
        runPendingTasks();
      }
    }
  }

  private static final class Deaf extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
  }

  @Test
  void largeRepliesAreRefusedFirstAndHaveRoomAgainOnceOthersHaveLeft() {
    Peer slow = new Peer().send(5 * MIB);
    Backlog other = new Peer().backlog;

    assertThat(other.hasRoomFor(3 * MIB)).isFalse();
    assertThat(other.hasRoomFor(2 * MIB)).isTrue();
    assertThat(slow.backlog.hasRoomFor(2 * MIB)).as("for the one that holds most").isFalse();

    slow.readAll();
    assertThat(pool.heldBytes()).hasValue(0);
    assertThat(other.hasRoomFor(5 * MIB)).isTrue();
  }

  @Test
  void aStalledPeerIsClosedOnlyWhenMemoryIsScarceAndASlowOneNever() {
    Peer stalled = new Peer().send(3 * MIB);
    stalled.waitTenths(40, 0);
    assertThat(stalled.isOpen()).isTrue();

    Peer slow = new Peer().send(5 * MIB);
    stalled.waitTenths(5, 0);
    slow.waitTenths(40, 1000);

    assertThat(stalled.isOpen()).isFalse();
    assertThat(slow.isOpen()).isTrue();
    assertThat(pool.heldBytes().get()).isBetween(5L * MIB, 6L * MIB);
  }

  @Test
  void whileMemoryIsScarceAPeerMayPauseForThreeAndAHalfSecondsAndNoLonger() {
    Peer paused = new Peer().send(7 * MIB);
    paused.waitTenths(34, 0);
    assertThat(paused.isOpen()).isTrue();

    paused.waitTenths(1, 0);
    assertThat(paused.isOpen()).isFalse();
  }

  @Test
  void peersThatStallOneAfterAnotherKeepOthersOutForHalfASecondAtMost() {
    pool = new Backlog.Pool(512 * MIB);
    byte[] largest = new byte[16 * MIB];
    Backlog healthy = new Peer().backlog;
    List<Peer> stalled = new ArrayList<>();

    for (int wave = 0; wave < 20; wave++) {
      assertThat(healthy.hasRoomFor(largest.length)).isTrue();
      while (healthy.hasRoomFor(largest.length)) {
        stalled.add(new Peer());
        stalled.get(stalled.size() - 1).writeAndFlush(Unpooled.wrappedBuffer(largest));
      }
      stalled.forEach(peer -> peer.waitTenths(5, 0));
    }
  }

  @Test
  void pastTheLimitAPeerGetsOneReplyAtATimeAndFarPastItNone() {
    new Peer().send(8 * MIB);
    Peer behind = new Peer().send(Backlog.SMALL_BYTES);
    assertThat(behind.isWritable()).isFalse();
    behind.readAll();
    assertThat(behind.isWritable()).isTrue();

    assertThat(new Peer().send(9 * MIB).isOpen()).isFalse();
  }
}
