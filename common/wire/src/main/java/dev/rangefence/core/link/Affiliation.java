package dev.rangefence.core.link;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.time.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that one process belongs to, and the checks that keep its links inside it (I1). It
 * joins once and for good (I3), which ends the links that it had without an id. For any thread.
 *
 * <p>A process starts with no id, and takes that of the first server that it dials. One that has a
 * better source, such as its disk or a {@link ClusterTracker}, calls {@link #stopAdopting} first.
 */
public final class Affiliation {
  private final Set<Runnable> watchers = new LinkedHashSet<>();
  private final KnownControllers controllers = new KnownControllers();
  private volatile @Nullable ClusterId id;
  private volatile boolean adopting = true;
  private volatile SignOfLife signOfLife = SignOfLife.NONE;
  private Consumer<ClusterId> disk = unused -> {};
  private boolean onDisk;

  /**
   * The latest proof that a cluster was at work.
   *
   * @param wallMillis a time, by a controller's clock, at which storage vouched for a leader
   */
  public record SignOfLife(
      long wallMillis, @AtMost(SignOfLife.MAX_CONTROLLERS) List<Address> controllers) {
    public static final int MAX_CONTROLLERS = 16;
    static final SignOfLife NONE = new SignOfLife(0, List.of());
  }

  public @Nullable ClusterId id() {
    return id;
  }

  public SignOfLife signOfLife() {
    return signOfLife;
  }

  /** The controllers of this cluster, as far as this process has heard. */
  public KnownControllers controllers() {
    return controllers;
  }

  synchronized ClusterQuery.Member describe() {
    return new ClusterQuery.Member(id, signOfLife);
  }

  /** Keeps {@code sign} if it is of this cluster, and the newest yet. */
  public synchronized void note(ClusterId cluster, SignOfLife sign) {
    if (cluster.equals(id) && sign.wallMillis() > signOfLife.wallMillis()) {
      signOfLife = sign;
      controllers.onSignOfLife(sign.controllers());
    }
  }

  public boolean isAdopting() {
    return adopting;
  }

  public void stopAdopting() {
    adopting = false;
  }

  /**
   * Makes the id last: it is {@code stored} if there is one, and otherwise goes to {@code disk}
   * before any link uses it.
   */
  public synchronized void keepOn(Consumer<ClusterId> disk, @Nullable ClusterId stored) {
    this.disk = disk;
    this.id = stored;
    this.onDisk = true;
    stopAdopting();
  }

  synchronized boolean isOnDisk() {
    return onDisk;
  }

  /** Joins {@code cluster} unless this process has one, and says whether it now belongs there. */
  public boolean join(ClusterId cluster) {
    List<Runnable> told;
    synchronized (this) {
      if (id != null) {
        return cluster.equals(id);
      }
      disk.accept(cluster);
      id = cluster;
      told = List.copyOf(watchers);
    }
    told.forEach(Runnable::run);
    return true;
  }

  /** Runs {@code watcher} on the thread that joins a cluster, unless it is cancelled first. */
  public synchronized Timer watch(Runnable watcher) {
    watchers.add(watcher);
    return () -> unwatch(watcher);
  }

  private synchronized void unwatch(Runnable watcher) {
    watchers.remove(watcher);
  }

  /** Whether a link that opened while the id was {@code opened} may still carry messages. */
  public boolean permits(Protocol<?> protocol, @Nullable ClusterId opened) {
    return Objects.equals(id, opened) || protocol.audience() == Protocol.Audience.ANYONE;
  }

  /** The id that a dialed link stands under, once {@link #checkWelcome} has passed. */
  public @Nullable ClusterId idOfLink(@Nullable ClusterId claimed, Peer server) {
    return claimed == null && adopting ? server.clusterId() : claimed;
  }

  /** Why links end when {@link #permits} turns false. */
  public static Closure changed() {
    return Closure.lost("this process has joined a cluster since the link opened");
  }

  /**
   * The check that both ends make. Returns why they must not talk, or null.
   *
   * @param node the name of the accepting end
   */
  public static @Nullable Closure mismatch(
      Protocol<?> protocol, @Nullable ClusterId dialers, String node, @Nullable ClusterId nodes) {
    if (dialers == null
        || dialers.equals(nodes)
        || protocol.audience() == Protocol.Audience.ANYONE) {
      return null;
    } else if (nodes != null) {
      return new Closure(
          "%s belongs to another cluster of the same name: its id is %s, not %s"
              .formatted(node, nodes, dialers),
          Closure.Kind.OTHER_CLUSTER);
    }
    return protocol.audience() == Protocol.Audience.NEWCOMERS
        ? null
        : Closure.lost(node + " does not belong to a cluster yet");
  }

  /**
   * The dialer's check of a welcome, which may make it join the server's cluster. Returns why the
   * link must not open, or null.
   *
   * @param claimed the id that the dialer's hello gave
   */
  public @Nullable Closure checkWelcome(
      Protocol<?> protocol, @Nullable ClusterId claimed, Peer server) {
    ClusterId theirs = server.clusterId();
    if (adopting && theirs != null) {
      join(theirs);
    } else if (!permits(protocol, claimed)) {
      return changed();
    }
    ClusterId ours = id;
    return ours == null && theirs != null && protocol.audience() == Protocol.Audience.MEMBERS
        ? Closure.lost("it is not yet clear which cluster the given addresses belong to")
        : mismatch(protocol, ours, server.name(), theirs);
  }
}
