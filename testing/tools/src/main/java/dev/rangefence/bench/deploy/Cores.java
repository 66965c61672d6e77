package dev.rangefence.bench.deploy;

import static java.util.stream.Collectors.joining;

import dev.rangefence.cluster.ClusterException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Which cores run what, the same for every system. Each list is empty if the machine is too small
 * to divide, or cannot pin processes.
 *
 * @param serverCount how many single-threaded servers, or server threads, a system gets
 * @param others for storage and controllers
 */
public record Cores(
    int serverCount, List<Integer> servers, List<Integer> clients, List<Integer> others) {
  private static final int LEAST_OTHERS = 2;
  private static final Pattern SERVING_THREAD =
      Pattern.compile("cache-\\d.*|valkey-server|mc-worker");

  /** Read once, since {@link #keepThisProcessAside} narrows them. */
  private static final List<Integer> ALLOWED = List.copyOf(allowed());

  /** Divides the cores that this process may use. */
  public static Cores divide(int serverCount, int clientCount) {
    return Peers.onPath("taskset")
        ? divide(ALLOWED, Interrupts.byCore(), serverCount, clientCount)
        : unpinned(serverCount);
  }

  /**
   * Storage gets the cores that devices interrupt most. A virtual machine often has one such core,
   * and a server there would stop for each sync of a disk that it does not use.
   */
  static Cores divide(
      List<Integer> cores, Map<Integer, Long> interrupts, int serverCount, int clientCount) {
    List<Integer> allowed = new ArrayList<>(cores);
    allowed.sort(Comparator.comparingLong(core -> -interrupts.getOrDefault(core, 0L)));
    int firstServer = allowed.size() - serverCount;
    int firstClient = firstServer - clientCount;
    if (firstClient < LEAST_OTHERS) {
      return unpinned(serverCount);
    }
    return new Cores(
        serverCount,
        sorted(allowed.subList(firstServer, allowed.size())),
        sorted(allowed.subList(firstClient, firstServer)),
        sorted(allowed.subList(0, firstClient)));
  }

  private static List<Integer> sorted(List<Integer> cores) {
    return cores.stream().sorted().toList();
  }

  public static Cores unpinned(int serverCount) {
    return new Cores(serverCount, List.of(), List.of(), List.of());
  }

  /** The cores that this process may use. */
  public static List<Integer> allowed() {
    List<Integer> cores = new ArrayList<>();
    Usage.status(ProcessHandle.current().pid(), "Cpus_allowed_list")
        .ifPresent(list -> {
          for (String span : list.split(",", -1)) {
            String[] ends = span.split("-", -1);
            for (int core = Integer.parseInt(ends[0]);
                core <= Integer.parseInt(ends[ends.length - 1]);
                core++) {
              cores.add(core);
            }
          }
        });
    return cores;
  }

  /** The same cores, shared by this many servers. */
  public Cores withServers(int count) {
    return new Cores(count, servers, clients, others);
  }

  /** For clients that are not measured, and so keep to the cores of storage. */
  public Cores withClientsAside() {
    return new Cores(serverCount, servers, others, others);
  }

  /** For an application with linked servers, which does the work of both. */
  public List<Integer> clientsAndServers() {
    return Stream.concat(clients.stream(), servers.stream()).toList();
  }

  /**
   * Keeps this process off the servers' and the clients' cores. It asks for the moves and gathers
   * the statistics, which an operator does from another machine.
   */
  public void keepThisProcessAside() throws IOException {
    if (!others.isEmpty()) {
      taskset("-ap", others, ProcessHandle.current().pid());
    }
  }

  /**
   * Gives each serving thread of these processes a server core of its own, and leaves their other
   * threads the cores that remain. Left to itself, the kernel often queues two on one core.
   */
  public void pinServingThreads(List<Long> pids) throws IOException {
    if (servers.isEmpty()) {
      return;
    }
    List<Integer> rest =
        Stream.concat(servers.stream().skip(serverCount), others.stream()).toList();
    int pinned = 0;
    for (long pid : pids) {
      taskset("-ap", rest, pid);
      for (long thread : Usage.threads(pid, SERVING_THREAD)) {
        taskset("-p", List.of(servers.get(pinned++ % serverCount)), thread);
      }
    }
    if (pinned != serverCount) {
      throw new ClusterException(
          "found %d serving threads to pin, not %d: run with --no-pin"
              .formatted(pinned, serverCount));
    }
  }

  private static void taskset(String mode, List<Integer> cores, long id) throws IOException {
    new ProcessBuilder("taskset", mode, "-c", listOf(cores), Long.toString(id))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.DISCARD)
        .start()
        .onExit()
        .join();
  }

  private static String listOf(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(joining(","));
  }

  /** The words to put before a command so that it runs on these cores. */
  public static List<String> pinTo(List<Integer> cores) {
    return cores.isEmpty() ? List.of() : List.of("taskset", "-c", listOf(cores));
  }

  @Override
  public String toString() {
    return servers.isEmpty()
        ? "no process pinned"
        : "servers on cores " + servers + ", clients on " + clients;
  }
}
