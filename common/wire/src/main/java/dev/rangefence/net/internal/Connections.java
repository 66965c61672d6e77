package dev.rangefence.net.internal;

import dev.rangefence.core.link.Role;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The connections that came in through one port. An eighth of the limit is kept for the node's
 * peers, so that its users cannot cut it off from its cluster. For any thread.
 */
final class Connections {
  private static final int MOST = 65_536;

  private final Role own;
  private final Set<Channel> all = new HashSet<>();
  private final Set<Channel> users = new HashSet<>();

  /** Those still in their handshake, the oldest first. */
  private final Set<Channel> strangers = new LinkedHashSet<>();

  private int limit = MOST;

  Connections(Role own) {
    this.own = own;
  }

  synchronized void limitTo(long connections) {
    limit = (int) Math.min(MOST, connections);
  }

  /** At the limit the oldest stranger makes room, since the newcomer may be a peer. */
  boolean accept(Channel channel) {
    Channel surplus = null;
    synchronized (this) {
      all.add(channel);
      strangers.add(channel);
      if (all.size() > limit) {
        surplus = strangers.iterator().next();
        forget(surplus);
      }
    }
    channel.closeFuture().addListener(closed -> forget(channel));
    if (surplus != null) {
      surplus.close();
    }
    return !channel.equals(surplus);
  }

  /** Whether there is room for a caller that has passed its handshake. */
  synchronized boolean admit(Channel channel, Role caller) {
    if (!strangers.remove(channel)) {
      return false;
    }
    return isPeer(caller) || (users.size() < limit - limit / 8 && users.add(channel));
  }

  void closeThoseOfUsers() {
    List<Channel> open;
    synchronized (this) {
      open = List.copyOf(users);
    }
    open.forEach(Channel::close);
  }

  synchronized List<Channel> all() {
    return List.copyOf(all);
  }

  private boolean isPeer(Role caller) {
    return switch (caller) {
      case CLIENT, GATEWAY -> false;
      case CACHE -> own != Role.STORAGE;
      case STORAGE, CONTROLLER -> true;
    };
  }

  private synchronized void forget(Channel channel) {
    all.remove(channel);
    users.remove(channel);
    strangers.remove(channel);
  }
}
