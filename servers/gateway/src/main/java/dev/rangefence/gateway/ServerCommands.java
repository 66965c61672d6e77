package dev.rangefence.gateway;

import dev.rangefence.client.ClientStats;
import dev.rangefence.core.link.Right;

/** What clients and tools ask a Redis server about itself. */
final class ServerCommands {
  /** Clients choose features by this. It is the first Redis with all of the handshake we speak. */
  static final String REDIS_VERSION = "7.2.0";

  private static final Resp PONG = new Resp.Status("PONG");

  private ServerCommands() {}

  static Resp ping(Command command) {
    return command.size() == 1 ? PONG : new Resp.Bulk(command.bytes(1));
  }

  /** Gives every section whichever is asked for. Only an administrator sees the counts. */
  static Resp info(Conversation conversation) {
    String info =
        """
        # Server
        server_name:rangefence
        redis_version:%s
        redis_mode:standalone

        # Persistence
        loading:0

        # Replication
        role:master
        connected_slaves:0

        # Cluster
        cluster_enabled:0
        """
            .formatted(REDIS_VERSION);
    if (conversation.may(Right.ADMIN)) {
      GatewayMeters meters = conversation.shard().meters();
      info +=
          """

          # Stats
          total_commands_processed:%s
          reads_local:%s
          reads_revalidated:%s
          reads_sent_whole:%s
          copy_bytes:%s
          """
              .formatted(
                  meters.commands(),
                  meters.total(ClientStats::local),
                  meters.total(ClientStats::revalidated),
                  meters.total(ClientStats::sentWhole),
                  meters.total(ClientStats::copyBytes));
    }
    return Resp.text(info.replace("\n", "\r\n"));
  }
}
