package dev.rangefence.net.internal;

import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Login;
import dev.rangefence.net.Security;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides who may open a link to this node, and with what rights. */
record AccessCheck(
    Identity node, Affiliation affiliation, Security security, Predicate<Protocol<?>> takesUsers) {
  /** The decision. */
  sealed interface Verdict {}

  /** The link opens under {@code cluster}, this node's id at the time of the decision. */
  record Admitted(Peer peer, FrameBudget budget, @Nullable ClusterId cluster) implements Verdict {}

  record TurnedAway(Closure why) implements Verdict {}

  /**
   * Judges one hello.
   *
   * @param protocol what this node serves under the name that was asked for, if anything
   * @param certified whether the caller has a certificate for the role that it claims
   */
  Verdict judge(
      Control.Hello hello, @Nullable Protocol<?> protocol, boolean certified, String host) {
    Identity caller = hello.caller();
    String doubt = security.enabled() ? doubtAbout(caller.role(), protocol) : null;
    if (doubt != null) {
      // Not a rejection, since other nodes can serve this user, and this one may do so soon.
      return new TurnedAway(Closure.lost(node.name() + ": " + doubt));
    }
    Set<Right> rights = rightsOf(hello, certified);
    Login login = caller.role() == Role.CLIENT && security.enabled() ? hello.login() : null;
    if (rights.isEmpty()) {
      Audit.denial(
          Audit.who(
              login == null ? caller.role().label() : Tls.of(security).accounts().describe(login),
              host,
              caller.name()),
          "a login");
      return rejected(
          caller.role() == Role.CLIENT
              ? "wrong user or secret"
              : "no certificate for role " + caller.role().label());
    }
    boolean anyCluster = caller.cluster().isEmpty() && caller.role() == Role.CLIENT;
    if (!anyCluster && !caller.cluster().equals(node.cluster())) {
      return rejected(otherCluster(caller, node));
    }
    String me = node.name() + ", a " + node.role().label() + " node,";
    if (protocol == null) {
      // Not a rejection, since the node may still be starting.
      return new TurnedAway(Closure.lost(me + " is not serving '" + hello.protocol() + "'"));
    }
    if (protocol.version() != hello.version()) {
      return rejected(
          "%s speaks version %d of '%s', not %d"
              .formatted(me, protocol.version(), protocol.name(), hello.version()));
    }
    if (!protocol.callers().contains(caller.role())) {
      return rejected("a " + caller.role().label() + " may not speak '" + protocol.name() + "'");
    }
    ClusterId cluster = affiliation.id();
    Closure mismatch = Affiliation.mismatch(protocol, hello.cluster(), node.name(), cluster);
    if (mismatch != null) {
      return new TurnedAway(mismatch);
    }
    ClusterId callers = hello.cluster() == null && hello.adopts() ? cluster : hello.cluster();
    Peer peer =
        new Peer(
            node.cluster(),
            callers,
            caller.name(),
            caller.role(),
            rights,
            login == null ? null : login.user(),
            host,
            login == null ? Peer.ALL_KEYS : Tls.of(security).accounts().keysOf(login));
    return new Admitted(peer, budgetOf(hello), cluster);
  }

  /** Why this node cannot vouch for its list of users, if that concerns the caller. */
  private @Nullable String doubtAbout(Role caller, @Nullable Protocol<?> protocol) {
    if ((caller == Role.CLIENT || caller == Role.GATEWAY)
        && protocol != null
        && !takesUsers.test(protocol)) {
      return "it takes no users before the controllers have heard of it, or after it has left";
    }
    return caller == Role.CLIENT ? Tls.of(security).fence().problem().orElse(null) : null;
  }

  private FrameBudget budgetOf(Control.Hello hello) {
    Role role = hello.caller().role();
    if (role == Role.CLIENT && security.enabled() && hello.login() != null) {
      return FrameBudget.OF_CLIENTS.shareOf(hello.login().user());
    }
    return role == Role.CLIENT || role == Role.GATEWAY
        ? FrameBudget.OF_CLIENTS
        : FrameBudget.UNLIMITED;
  }

  private Set<Right> rightsOf(Control.Hello hello, boolean certified) {
    Role role = hello.caller().role();
    if (!security.enabled()) {
      return Set.of(Right.values());
    } else if (role == Role.CLIENT) {
      return hello.login() == null ? Set.of() : Tls.of(security).accounts().rightsOf(hello.login());
    } else if (!certified) {
      return Set.of();
    }
    return role == Role.GATEWAY ? Set.of(Right.READ, Right.WRITE) : Set.of(Right.values());
  }

  static String otherCluster(Identity caller, Identity node) {
    return "%s belongs to cluster '%s', but %s belongs to cluster '%s'"
        .formatted(caller.name(), caller.cluster(), node.name(), node.cluster());
  }

  private static Verdict rejected(String reason) {
    return new TurnedAway(Closure.rejected(reason));
  }
}
