package dev.rangefence.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PeerLinkTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<String> heard = new ArrayList<>();

  /** The replies arrive a byte at a time. */
  private void receive(PeerLink link, int waiters, String replies) {
    channel.pipeline().addLast(link);
    for (int i = 0; i < waiters; i++) {
      link.expect(
          new PeerLink.Waiter() {
            @Override
            public void answered(byte @Nullable [] value) {
              heard.add(value == null ? "nothing" : new String(value, US_ASCII));
            }

            @Override
            public void failed(Throwable cause) {
              heard.add("failed");
            }
          });
    }
    for (byte next : replies.getBytes(US_ASCII)) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {next}));
    }
  }

  @Test
  void valkeysGreetingAndInvalidationsAnswerNobodyAndAnErrorFailsAllWhoWait() {
    String greeting = "%2\r\n$5\r\nproto\r\n:3\r\n$7\r\nmodules\r\n*0\r\n";
    String invalidation = ">2\r\n$10\r\ninvalidate\r\n*1\r\n$1\r\nk\r\n";

    receive(
        new ValkeyLink(channel, new TrackedCopies(1000)),
        6,
        greeting
            + "+OK\r\n*2\r\n$4\r\na\r\nb\r\n_\r\n"
            + invalidation
            + "*1\r\n$1\r\nc\r\n-ERR no\r\n");

    assertThat(heard).containsExactly("nothing", "a\r\nb", "nothing", "c", "failed", "failed");
  }

  @Test
  void memcachedsErrorIsNotTakenForAMiss() {
    receive(new MemcachedLink(channel, true), 4, "VA 2\r\nEN\r\nEN\r\nHD\r\nERROR\r\n");

    assertThat(heard).containsExactly("EN", "nothing", "nothing", "failed");
  }
}
