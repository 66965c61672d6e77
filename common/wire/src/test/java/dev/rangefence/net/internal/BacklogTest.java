package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final int MIB = 1 << 20;

  private static final Codec<Integer> ZEROS =
      Codec.of((bytes, out) -> out.writeZero(bytes), in -> 0);

  private Backlog.Pool pool = new Backlog.Pool(8 * MIB);

  /** A socket whose peer reads only when told to. */
  private final class Peer {
    final HeldLink<Integer> held = new HeldLink<>(ZEROS, new HeldSocket(), null, new Backlog(pool));
    final Link<Integer> link = held.link;

    /** Sends a frame of this size. */
    Peer send(int bytes) {
      held.socket.roomBytes = 0;
      link.send(bytes - FrameReader.HEADER_BYTES);
      held.loop.runPendingTasks();
      return this;
    }

    boolean isOpen() {
      return held.channel.isOpen();
    }

    void read(long bytes) {
      held.socket.roomBytes = bytes;
      held.socket.listener.onWritable();
      held.loop.runPendingTasks();
    }

    void readAll() {
      read(Long.MAX_VALUE);
    }

    void waitTenths(int tenths, long bytesReadEachTenth) {
      for (int i = 0; i < tenths && isOpen(); i++) {
        read(bytesReadEachTenth);
        held.loop.advanceTimeBy(100, TimeUnit.MILLISECONDS);
        held.loop.runPendingTasks();
      }
    }
  }

  @Test
  void largeRepliesAreRefusedFirstAndHaveRoomAgainOnceOthersHaveLeft() {
    Peer slow = new Peer().send(5 * MIB);
    Link<Integer> other = new Peer().link;

    assertThat(other.hasRoomFor(3 * MIB)).isFalse();
    assertThat(other.hasRoomFor(2 * MIB)).isTrue();
    assertThat(slow.link.hasRoomFor(2 * MIB)).as("for the one that holds most").isFalse();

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
    assertThat(pool.heldBytes()).hasValue(5L * MIB - 40 * 1000);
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
    int largest = 16 * MIB;
    Link<Integer> healthy = new Peer().link;
    List<Peer> stalled = new ArrayList<>();

    for (int wave = 0; wave < 20; wave++) {
      assertThat(healthy.hasRoomFor(largest)).isTrue();
      while (healthy.hasRoomFor(largest)) {
        stalled.add(new Peer().send(largest));
      }
      stalled.forEach(peer -> peer.waitTenths(5, 0));
    }
    stalled.forEach(peer -> peer.link.close());
  }

  @Test
  void pastTheLimitAPeerGetsOneReplyAtATimeAndFarPastItNone() {
    new Peer().send(8 * MIB);
    Peer behind = new Peer().send(Backlog.SMALL_BYTES);
    assertThat(behind.link.writable()).isFalse();
    behind.readAll();
    assertThat(behind.link.writable()).isTrue();

    assertThat(new Peer().send(9 * MIB).isOpen()).isFalse();
  }
}
