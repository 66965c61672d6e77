package dev.rangefence.client.links;

import dev.rangefence.protocol.CrowdVerdict;
import dev.rangefence.protocol.map.MapUpdate;
import java.util.OptionalLong;

/** What a connection tells the rest of the client. */
public interface ConnectionListener {
  /** Returns the next {@link Connection#number}. */
  int numberOpening();

  /** It has opened, has stopped being silent, or has closed. */
  void onAvailabilityChanged(Connection connection);

  /** A call is about to leave, and whatever is sent now shares its packet. */
  void onSending(Connection connection);

  void onEpochSeen(Connection connection, long mapEpoch);

  void onMapUpdate(Connection connection, MapUpdate update);

  /** The copies of these keys must be out of use when this returns. */
  void onRecall(int[] keyHashes);

  default void onCrowd(CrowdVerdict verdict) {}

  /** Asked once for each ping that would serve only to keep read leases alive. */
  boolean mayPingForLeases();

  /** Its last open call has been answered. */
  void onAllAnswered();

  /** It needs {@link Connection#tick}, until that says otherwise. */
  void onBusy(Connection connection);

  /** Its server says that its loop is far behind. */
  default void onFarBehind(Connection connection, long delayNanos) {}

  /** Its server has answered, after saying nothing for so long. */
  default void onLateReply(Connection connection, long quietNanos) {}

  /** For how long a shortage of CPU keeps the servers quiet, if most of them have one. */
  default OptionalLong commonQuietNanos() {
    return OptionalLong.empty();
  }
}
