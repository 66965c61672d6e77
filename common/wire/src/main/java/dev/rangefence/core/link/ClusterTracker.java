package dev.rangefence.core.link;

import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which cluster a process's addresses lead to, and notices when it has been replaced.
 *
 * <p>One address proves nothing, since a node of another cluster may have taken it over. So the
 * tracker counts answers, and joins the cluster that most seeds name. While that shows new signs of
 * life it asks one node a second, and otherwise all that it knows of.
 *
 * <p>The process never leaves its cluster (I3). Nothing that it can see tells a restore in that
 * cluster's place from a copy with older values, so the tracker only says what it has found, and
 * that a restart would join it. One loop only.
 */
public final class ClusterTracker implements AutoCloseable {
  private static final Logger LOG = Log.named(ClusterTracker.class.getName());
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration PAUSE_WITHOUT_ID = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** How long a silent node can hold up a count in which others have named a cluster. */
  private static final Duration GRACE = Duration.ofMillis(250);

  /** A first count that nobody has answered for this long goes on to twice as many seeds. */
  private static final Duration WIDENING_PAUSE = Duration.ofMillis(50);

  /** Signs of life are passed on from node to node, so an answer may well repeat the last. */
  private static final int MAX_ANSWERS_WITHOUT_NEWS = 2;

  /** The most addresses of each kind that one count asks. */
  public static final int SAMPLE = 5;

  /** The process that the tracker works for. */
  public interface Joiner {
    /** Some more addresses of the present cluster's cache servers. */
    default List<Address> servers() {
      return List.of();
    }

    /** Must end with {@link Affiliation#join}, unless the process is closing. */
    void join(ClusterId cluster);
  }

  private final Affiliation affiliation;
  private final Caller<ClusterQuery> caller;
  private final Loop loop;
  private final List<Address> seeds;
  private final Joiner joiner;
  private @Nullable Address contact;
  private int answersWithoutNews;
  private int firstSeed;
  private long newsMillis;
  private Timer next = Timer.NONE;
  private boolean closed;
  private volatile @Nullable String trouble;
  private volatile boolean vacant;
  private volatile boolean displaced;

  /** Starts to ask {@code seeds}, which are controllers or cache servers. From any thread. */
  public ClusterTracker(Network network, Loop loop, List<Address> seeds, Joiner joiner) {
    this.affiliation = network.affiliation();
    this.caller = new Caller<>(network, ClusterQuery.PROTOCOL, loop);
    this.loop = loop;
    this.seeds = List.copyOf(seeds);
    this.joiner = joiner;
    loop.execute(this::ask);
  }

  /** For a process that keeps its id on disk. */
  public static ClusterTracker forDisk(Network network, Loop loop, List<Address> controllers) {
    network.affiliation().stopAdopting();
    return new ClusterTracker(network, loop, controllers, network.affiliation()::join);
  }

  /** Why this process cannot work with what is at its addresses, if so. For any thread. */
  public Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  /** Whether most of its seeds lead to another cluster, which it has not joined. For any thread. */
  public boolean isDisplaced() {
    return displaced;
  }

  /** Says so if this process has no cluster because the nodes that answer have none. Any thread. */
  public Optional<String> vacancy() {
    return vacant && affiliation.id() == null
        ? Optional.of(
            "the nodes at %s belong to no cluster yet. A new cluster waits for 'rangefence create', and 'rangefence status' says more"
                .formatted(seeds))
        : Optional.empty();
  }

  @Override
  public void close() {
    loop.run(() -> {
      closed = true;
      next.cancel();
      caller.close();
    });
  }

  private void ask() {
    if (closed) {
      return;
    }
    Address only = contact;
    new Count(only == null ? everyone() : List.of(only)).start();
  }

  private List<Address> everyone() {
    Set<Address> all = new LinkedHashSet<>();
    for (int i = 0; i < SAMPLE; i++) {
      all.add(seeds.get((firstSeed + i) % seeds.size()));
    }

    affiliation.controllers().and(List.of()).stream().limit(SAMPLE).forEach(all::add);
    joiner.servers().stream().limit(SAMPLE).forEach(all::add);
    return List.copyOf(all);
  }

  /** Takes the signs of life in {@code answers}, and picks whom to ask next. */
  private void hear(Map<Address, ClusterQuery.Member> answers) {
    ClusterId ours = affiliation.id();
    Address newest = null;
    long newestMillis = 0;
    for (Map.Entry<Address, ClusterQuery.Member> answer : answers.entrySet()) {
      Affiliation.SignOfLife sign = answer.getValue().alive();
      if (ours != null && ours.equals(answer.getValue().cluster())) {
        affiliation.note(ours, sign);
        newest = sign.wallMillis() > newestMillis ? answer.getKey() : newest;
        newestMillis = Math.max(newestMillis, sign.wallMillis());
      }
    }
    answersWithoutNews++;
    if (affiliation.signOfLife().wallMillis() != newsMillis) {
      newsMillis = affiliation.signOfLife().wallMillis();
      answersWithoutNews = 0;
    }
    contact = answersWithoutNews <= MAX_ANSWERS_WITHOUT_NEWS ? newest : null;
  }

  /** Acts on a count of all known addresses. */
  private void judge(Count count) {
    Map<ClusterId, Integer> votes = count.votes;
    vacant = count.answered && votes.isEmpty();
    ClusterId ours = affiliation.id();
    int most = votes.values().stream().max(Integer::compare).orElse(0);
    List<ClusterId> leading =
        votes.entrySet().stream()
            .filter(vote -> vote.getValue() == most)
            .map(Map.Entry::getKey)
            .toList();
    if (leading.isEmpty() || leading.contains(ours)) {
      report(null);
    } else if (leading.size() > 1) {
      report("the addresses " + seeds + " belong to different clusters: " + leading);
    } else if (ours != null) {
      report(strangers(leading.get(0), ours));
      displaced = 2 * most > Math.min(seeds.size(), SAMPLE);
    } else {
      report(null);
      LOG.log(Level.DEBUG, "joining cluster " + leading.get(0));
      joiner.join(leading.get(0));
    }
  }

  private String strangers(ClusterId theirs, ClusterId ours) {
    return "this process belongs to cluster %s, but its addresses lead to cluster %s. %s"
        .formatted(
            ours,
            theirs,
            affiliation.isOnDisk()
                ? "Its folder may have the only copy of its cluster's data, so keep it. Correct the"
                    + " addresses, or see \"A cluster created by mistake\" in deployment.md. To"
                    + " join the other cluster, restart this node on a new folder"
                : "Correct them, or restart it to join that one");
  }

  private void report(@Nullable String problem) {
    if (problem != null && !problem.equals(trouble)) {
      LOG.log(Level.WARNING, problem);
    }
    trouble = problem;
    displaced = false;
  }

  /** One question to some addresses, which ends early once most of them agree on a first id. */
  private final class Count {
    private final List<Address> asked;
    private final boolean ofEveryone = contact == null;
    private final Map<Address, ClusterQuery.Member> answers = new LinkedHashMap<>();
    private final Map<ClusterId, Integer> votes = new LinkedHashMap<>();
    private int open;
    private boolean answered;
    private boolean rejected;
    private boolean over;

    Count(List<Address> asked) {
      this.asked = new ArrayList<>(asked);
    }

    void start() {
      call(asked);
      loop.schedule(WIDENING_PAUSE, this::widen);
    }

    private void widen() {
      if (!over && !closed && answers.isEmpty() && affiliation.id() == null) {
        List<Address> more =
            seeds.stream().filter(seed -> !asked.contains(seed)).limit(asked.size()).toList();
        if (!more.isEmpty()) {
          asked.addAll(more);
          call(more);
          loop.schedule(WIDENING_PAUSE, this::widen);
        }
      }
    }

    private void call(List<Address> addresses) {
      open += addresses.size();
      for (Address address : addresses) {
        caller
            .call(address, new ClusterQuery.Ask(), TIMEOUT)
            .whenComplete((reply, failure) -> onReply(address, reply, failure));
      }
    }

    private void onReply(Address from, @Nullable ClusterQuery reply, @Nullable Throwable failure) {
      CallFailure call = failure == null ? null : CallFailure.in(failure);
      rejected |= call != null && call.kind() == CallFailure.Kind.REJECTED;
      answered |= reply != null;
      if (reply instanceof ClusterQuery.Member member && member.cluster() != null) {
        answers.put(from, member);
        int agreeing = votes.merge(member.cluster(), 1, Integer::sum);
        if (affiliation.id() == null && 2 * agreeing > asked.size()) {
          end();
        } else if (affiliation.id() == null && answers.size() == 1) {
          loop.schedule(GRACE, this::end);
        }
      }
      if (--open == 0) {
        widen();
      }
      if (open == 0) {
        end();
      }
    }

    private void end() {
      if (over || closed) {
        return;
      }
      over = true;
      boolean first = affiliation.id() == null;
      if (!first) {
        hear(answers);
      }
      if (ofEveryone) {
        judge(this);
      }
      if (first) {
        hear(answers);
      }
      if (contact != null) {
        report(null);
      }
      if (contact != null || (first && affiliation.id() != null)) {
        asked.stream().filter(address -> !address.equals(contact)).forEach(caller::disconnect);
      }
      if (ofEveryone && answers.isEmpty()) {
        firstSeed = (firstSeed + SAMPLE) % seeds.size();
      }
      boolean hurry = affiliation.id() == null && !rejected;
      next = loop.schedule(hurry ? PAUSE_WITHOUT_ID : PAUSE, ClusterTracker.this::ask);
    }
  }
}
