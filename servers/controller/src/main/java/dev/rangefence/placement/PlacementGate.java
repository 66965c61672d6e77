package dev.rangefence.placement;

import dev.rangefence.core.link.Peer;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.ControllerLog;
import java.util.concurrent.CompletableFuture;

/** What placement must ask of the controllers beside it. It calls from its own loop. */
public interface PlacementGate {
  /** Whether the caller is known to belong to this cluster (I1). */
  boolean admits(Peer caller, PlacementMessage request);

  /** Hears what a storage node remembers, and says what it is to remember now (G9). */
  ControllerLog exchange(ControllerLog remembered);

  /** That of the controllers' own log. It fails while this controller is catching up. */
  CompletableFuture<Ancestry> controllersLog();

  /** Whether an empty plan means a new cluster. If not, empty tablets would hide lost data. */
  boolean storageIsNew();

  /** Whether storage is new, and the cluster serves without being loaded first. */
  boolean startsEmpty();

  /** Hears, again and again, whether the plan has a dispute on record (G18). */
  void noteDisputed(boolean disputed);
}
