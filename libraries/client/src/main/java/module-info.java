/** The Java client. Start at {@link dev.rangefence.client.RangefenceClient}. */
@SuppressWarnings({"requires-automatic"})
module dev.rangefence.client {
  requires io.netty.buffer;
  requires transitive dev.rangefence.wire;

  exports dev.rangefence.client;
}
