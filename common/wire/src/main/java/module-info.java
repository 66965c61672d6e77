/** What applications see of keys, values and the transport. The rest is for Rangefence alone. */
@SuppressWarnings({"module", "requires-automatic", "requires-transitive-automatic"})
module dev.rangefence.wire {
  requires com.dynatrace.hash4j;
  requires io.netty.buffer;
  requires io.netty.codec;
  requires io.netty.common;
  requires io.netty.handler;
  requires io.netty.tcnative.classes.openssl;
  requires io.netty.transport.classes.epoll;
  requires io.netty.transport.unix.common;
  requires java.naming;
  requires org.lz4.java;
  requires static java.desktop;
  requires static java.management;
  requires transitive io.netty.transport;
  requires transitive org.jspecify;

  exports dev.rangefence.core;
  exports dev.rangefence.core.time;
  exports dev.rangefence.net;
  exports dev.rangefence.core.codec to
      dev.rangefence.client;
  exports dev.rangefence.core.internal to
      dev.rangefence.client;
  exports dev.rangefence.core.link to
      dev.rangefence.client;
  exports dev.rangefence.protocol to
      dev.rangefence.client;
  exports dev.rangefence.protocol.map to
      dev.rangefence.client;
}
