package dev.rangefence.faults;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.List;

/**
 * Controls a {@link FaultProxy}, from any process and thread. Each call has taken effect when it
 * returns, and throws {@link UncheckedIOException} if the proxy is down or cannot do it.
 */
public final class Faults {
  private static final int TIMEOUT_MILLIS = 10_000;

  private final Address proxy;

  public Faults(Address proxy) {
    this.proxy = proxy;
  }

  /** Starts to relay an address, or sends the new connections to a node somewhere else. */
  public void route(Route route) {
    call(new Command.AddRoute(route));
  }

  /** Applies {@code rule} to present and future connections. */
  public void add(Rule rule) {
    call(new Command.AddRule(rule));
  }

  /**
   * Adds {@code rule} at the moment when {@code marker} is about to travel on one of its links, so
   * that the marked message is the first that it affects. One rule can be waiting at a time.
   */
  public void addAt(Bytes marker, Rule rule) {
    call(new Command.Arm(rule, marker));
  }

  /** Heals one fault, and leaves the others. */
  public void lift(Rule rule) {
    call(new Command.Lift(rule));
  }

  /**
   * Lifts {@code hold} for new connections alone. Those that it has caught break at their senders,
   * who carry on over new ones, while the bytes stay in the network until {@link #heal}.
   */
  public void strand(Rule hold) {
    call(new Command.Strand(hold));
  }

  /** Lifts every rule, and delivers all that was held. */
  public void heal() {
    call(new Command.Heal());
  }

  public List<Rule> rules() {
    return ((Command.InForce) call(new Command.ListRules())).rules();
  }

  private Command call(Command request) {
    try (Socket socket = new Socket(proxy.host(), proxy.port())) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      request.sendOn(socket);
      Command reply = Command.receiveOn(socket);
      if (reply instanceof Command.Failed failed) {
        throw new IOException(failed.reason());
      }
      return reply;
    } catch (IOException e) {
      throw new UncheckedIOException("the fault proxy at " + proxy + ": " + e.getMessage(), e);
    }
  }
}
