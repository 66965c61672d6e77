package dev.rangefence.cluster;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.node.About;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks some nodes about themselves, all at once, and waits only for the answers that it needs. */
final class Poll {
  private record Reply(Address from, About.@Nullable Answer answer, @Nullable Throwable failure) {}

  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
  private final List<Address> asked;
  private String trouble = "the controllers know of no cache server";

  private Poll(List<Address> asked) {
    this.asked = asked;
  }

  /** Every call of {@code about} must end, and fail for a second cluster's id. */
  static Poll of(List<Address> nodes, Function<Address, CompletableFuture<About.Answer>> about) {
    List<Address> distinct = nodes.stream().distinct().toList();
    Poll poll = new Poll(distinct);
    for (Address node : distinct) {
      about
          .apply(node)
          .whenComplete((answer, failure) -> poll.replies.add(new Reply(node, answer, failure)));
    }
    return poll;
  }

  /**
   * One address proves nothing, since a node of another cluster may have taken it over (I3). So an
   * answer counts once most addresses agree. Otherwise all are heard out, and none may disagree.
   *
   * @param named whether every answer is known to be of a cluster with the name that was meant
   */
  About.Answer agreedAnswer(boolean named) {
    List<About.Answer> agreeing = new ArrayList<>();
    Set<Address> accountedFor = new HashSet<>();
    List<String> dissent = new ArrayList<>();
    for (int heard = 0; heard < asked.size(); heard++) {
      Reply reply = next();
      About.Answer answer = reply.answer();
      if (answer == null) {
        CallFailure call = CallFailure.in(Objects.requireNonNull(reply.failure()));
        if (call != null && call.kind() == CallFailure.Kind.REJECTED) {
          dissent.add(reply.from() + ": " + call.getMessage());
        }
      } else if (!agreeing.isEmpty() && !agreeing.getFirst().cluster().equals(answer.cluster())) {
        dissent.add(reply.from() + " is of cluster '" + answer.cluster() + "'");
      } else {
        agreeing.add(answer);
        accountedFor.add(reply.from());
        accountedFor.addAll(answer.controllers());
        accountedFor.addAll(answer.cacheServers());
        if (isMost(agreeing.size())) {
          return agreeing.getFirst();
        }
      }
    }
    if (agreeing.isEmpty()) {
      throw dissent.size() == asked.size()
          ? new ClusterException(trouble)
          : new ClusterException.Silence(trouble);
    }
    About.Answer first = agreeing.getFirst();
    String found =
        "nothing was done, since %s is of cluster '%s', but "
            .formatted(first.name(), first.cluster());
    accountedFor.retainAll(asked);
    if (!dissent.isEmpty()) {
      throw new ClusterException(
          found + "the addresses do not all lead to one cluster: " + String.join("; ", dissent));
    } else if (!named && !isMost(accountedFor.size())) {
      throw new ClusterException.Silence(
          found
              + "the other addresses are silent and unknown to it. If that cluster is meant, name"
              + " it with --cluster");
    }
    return first;
  }

  private boolean isMost(int addresses) {
    return 2 * addresses > asked.size();
  }

  /** The cache servers of the first node that knows any. */
  List<Address> cacheServers() {
    for (int heard = 0; heard < asked.size(); heard++) {
      About.Answer answer = next().answer();
      if (answer != null && !answer.cacheServers().isEmpty()) {
        return answer.cacheServers();
      }
    }
    throw new ClusterException(trouble);
  }

  private Reply next() {
    try {
      Reply reply = replies.take();
      if (reply.failure() != null) {
        trouble =
            "cannot reach a controller, storage node or cache server: "
                + ClusterAccess.messageOf(reply.failure());
      }
      return reply;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("interrupted", e);
    }
  }
}
