/** The Java client. Start at {@link dev.rangefence.client.RangefenceClient}. */
@SuppressWarnings({"requires-automatic"})
module dev.rangefence.client {
  requires com.github.benmanes.caffeine;
  requires io.netty.buffer;
  requires java.management;
  requires transitive dev.rangefence.wire;

  exports dev.rangefence.client;
}
