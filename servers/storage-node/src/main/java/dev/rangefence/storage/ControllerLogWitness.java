package dev.rangefence.storage;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.disk.CheckedFile;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.ControllerLog;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Remembers, on disk, how far the controllers' log has gone, and reminds each of them (G9). It
 * needs no leader on either side. The leader's word replaces what was known, even with an earlier
 * entry, since a recovery starts a new log.
 */
final class ControllerLogWitness {
  private static final Logger LOG = System.getLogger(ControllerLogWitness.class.getName());
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Codec<ControllerLog> CODEC = Codec.of(ControllerLog.class);

  private final CheckedFile<ControllerLog> file;
  private final AwaySince away;
  private final StorageServer server;
  private final Loop loop;
  private final Executor disk;
  private final Caller<PlacementMessage> caller;
  private final Timer timer;
  private ControllerLog known;
  private ControllerLog stored;
  private boolean storing;
  private volatile boolean closed;

  ControllerLogWitness(Path folder, Network network, Loop loop, Executor disk, StorageServer server)
      throws IOException {
    this.file = new CheckedFile<>(folder.resolve("controller-log"), CODEC);
    this.loop = loop;
    this.disk = disk;
    this.caller = new Caller<>(network, PlacementMessage.PROTOCOL, loop);
    stored = read(file);
    known = stored;
    this.server = server;
    away = new AwaySince(folder, disk);
    away.update(known, false);
    server.dateAbsencesBy(away::entry);
    timer = loop.every(PAUSE, () -> server.controllers().forEach(this::remind));
  }

  /** Call it before {@code disk} is shut down, and not on the loop. */
  void close() {
    closed = true;
    timer.cancel();
    CompletableFuture.runAsync(caller::close, loop).join();
  }

  static ControllerLog read(CheckedFile<ControllerLog> file) throws IOException {
    try {
      return file.read().orElse(ControllerLog.NONE);
    } catch (DamagedException e) {
      return ControllerLog.NONE; // The other storage nodes remember the position too.
    }
  }

  private void remind(Address controller) {
    if (closed) {
      return;
    }
    caller
        .call(controller, known, TIMEOUT)
        .thenAccept(reply -> {
          if (reply instanceof ControllerLog latest
              && !latest.equals(ControllerLog.NONE)
              && !closed) {
            away.update(
                known, server.groups().all().stream().allMatch(it -> it.report().healthy()));
            known = latest;
            store();
          }
        });
  }

  private void store() {
    if (storing || closed || known.equals(stored)) {
      return;
    }
    storing = true;
    stored = known;
    ControllerLog entry = known;
    disk.execute(() -> {
      try {
        file.write(entry);
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "the controllers' position was not stored", e);
      }
      loop.execute(() -> storing = false);
    });
  }
}
