/** The Java client. Start at {@link dev.rangefence.client.RangefenceClient}. */
@SuppressWarnings({"exports", "requires-automatic"})
module dev.rangefence.client {
  requires io.netty.buffer;
  requires transitive dev.rangefence.wire;

  exports dev.rangefence.client;
}
