package dev.rangefence.client;

import dev.rangefence.client.copies.HeapShare;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Sets up a {@link RangefenceClient}. Each call of {@link #build} makes a separate client. */
public final class ClientBuilder {
  /** The kinds of copies that a client keeps unless told otherwise. */
  public static final Copies DEFAULT_COPIES = Copies.BOTH;

  /** The heap that a client's copies may take at once by default. More comes with use. */
  public static final long DEFAULT_COPY_MEMORY_BYTES = HeapShare.FIRST_BYTES;

  private static final Duration DEFAULT_WARM_UP = Duration.ofSeconds(3);
  private static final long REHEARSAL_COPY_BYTES = 2 << 20;

  /** Compiled code serves all of a JVM's clients, so only the first rehearses. */
  private static @Nullable CompletableFuture<Void> rehearsal;

  private final List<Address> seeds;
  private Identity identity = Identity.client("client");
  private Security security = Security.none();
  private Duration readTimeout = Duration.ofSeconds(5);
  private Duration writeTimeout = Duration.ofSeconds(10);
  private Copies copies = DEFAULT_COPIES;
  private OptionalLong copyMemoryBytes = OptionalLong.empty();
  private long readMemoryBytes = Runtime.getRuntime().maxMemory() / 4;
  private @Nullable ClusterId clusterId;
  private boolean compression;
  private @Nullable Loop loop;
  private @Nullable Network network;
  private @Nullable Duration warmUp;

  ClientBuilder(List<Address> seeds) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("name at least one cache server to start from");
    }
    this.seeds = List.copyOf(seeds);
  }

  /** What servers call this client in their logs. The default is {@code client}. */
  public ClientBuilder name(String name) {
    identity = new Identity(identity.cluster(), name, Role.CLIENT);
    return this;
  }

  /**
   * Refuses servers of any other cluster. By default the client stays with the cluster of the first
   * server that answers.
   */
  public ClientBuilder cluster(String cluster) {
    identity = new Identity(cluster, identity.name(), Role.CLIENT);
    return this;
  }

  /**
   * Joins only the cluster with this id, which {@code rangefence status} shows, and not the one
   * that most seeds belong to. Either way, a client never moves on to another cluster.
   */
  public ClientBuilder clusterId(String id) {
    clusterId = ClusterId.parse(id);
    return this;
  }

  /** Another name for {@link #clusterId}. */
  public ClientBuilder onlyClusterId(String id) {
    return clusterId(id);
  }

  /** TLS and credentials, from {@link Security#client}. By default there are none. */
  public ClientBuilder security(Security security) {
    this.security = security;
    return this;
  }

  /** How long a read may take, retries included. The default is 5 s. */
  public ClientBuilder readTimeout(Duration timeout) {
    readTimeout = positive(timeout);
    return this;
  }

  /** How long a write may take. The default, 10 s, outlasts the takeover from a crashed owner. */
  public ClientBuilder writeTimeout(Duration timeout) {
    writeTimeout = positive(timeout);
    return this;
  }

  /**
   * Whether to compress the values of over 1 KiB that this client writes. Every reader gets the
   * same bytes either way.
   *
   * <p>JSON then takes about 30% of the network, memory and disk. It is off by default since
   * readers must expand each value, which lengthens queries where bytes are not the limit. Turn it
   * on where they are, unless one value holds both a secret and text that an attacker chooses. See
   * journal/compression-as-a-switch.md.
   */
  public ClientBuilder compression(boolean on) {
    compression = on;
    return this;
  }

  /** Which kinds of copies to keep. The default is {@link #DEFAULT_COPIES}. */
  public ClientBuilder copies(Copies copies) {
    this.copies = copies;
    return this;
  }

  /**
   * The heap that copies may take, bookkeeping included. By default their room grows with use, to a
   * quarter of the heap, and all such clients of a process together take at most 30%.
   */
  public ClientBuilder copyMemoryBytes(long bytes) {
    if (bytes < 0) {
      throw new IllegalArgumentException("the memory for copies cannot be " + bytes + " bytes");
    }
    copyMemoryBytes = OptionalLong.of(bytes);
    return this;
  }

  /**
   * The heap that the values of unfinished reads may take. The default is a quarter of it, so a
   * process with several clients should divide that among them.
   */
  public ClientBuilder readMemoryBytes(long bytes) {
    if (bytes <= 0) {
      throw new IllegalArgumentException("the memory for reads cannot be " + bytes + " bytes");
    }
    readMemoryBytes = bytes;
    return this;
  }

  /** The limit that was chosen, or the default. */
  public long readMemoryBytes() {
    return readMemoryBytes;
  }

  /**
   * Runs the client on one of your {@link Loops}, which many clients may share, instead of on a
   * thread of its own. Calls made on that loop change no threads at all. Close the client first.
   */
  public ClientBuilder loop(Loop loop) {
    this.loop = loop;
    return this;
  }

  /** The loop that was chosen, if any. */
  public Optional<Loop> loop() {
    return Optional.ofNullable(loop);
  }

  /** Opens links through {@code network}, which then decides the name, cluster and security. */
  public ClientBuilder network(Network network) {
    this.network = network;
    return this;
  }

  /**
   * The most that {@link RangefenceClient#ready} may spend on opening links and on having the JVM
   * compile the client. The default is 3 s, or zero with a {@link #network} of your own. Zero suits
   * a program that makes few calls.
   */
  public ClientBuilder warmUp(Duration limit) {
    if (limit.isNegative()) {
      throw new IllegalArgumentException("a warm-up cannot take " + limit);
    }
    warmUp = limit;
    return this;
  }

  /** Connects in the background: see {@link RangefenceClient#ready}. */
  public RangefenceClient build() {
    Network links = links();
    ClientSettings settings = settings(1, links);
    if (loop != null) {
      return new RoutingClient(settings, links, loop, () -> {});
    }
    Loops own = Loops.oneWithSpares("rangefence-" + identity.name());
    return new RoutingClient(settings, links, own.next(), own::close);
  }

  /**
   * Builds a client on each of your loops, in their order. They divide the memory for copies and
   * for reads, and each also reads the others' leased copies, so a hot key is held once. Close them
   * all before the loops.
   */
  public List<RangefenceClient> buildOnEach(List<Loop> loops) {
    Network links = links();
    return RoutingClient.sharingCopies(settings(Math.max(1, loops.size()), links), links, loops);
  }

  static RangefenceClient observe(RangefenceClient client, CallListener listener) {
    return new ObservedClient(client, listener, System::nanoTime);
  }

  private ClientSettings settings(int clients, Network links) {
    Duration usualWarmUp = network == null ? DEFAULT_WARM_UP : Duration.ZERO;
    Copies kinds = copies;
    return new ClientSettings(
        seeds,
        readTimeout,
        writeTimeout,
        copies,
        copyMemoryBytes.stream().map(bytes -> bytes / clients).findAny(),
        loop == null || loop.runsByItself() ? HeapShare.ofProcess() : HeapShare.ofEmptyHeap(),
        readMemoryBytes / clients,
        new SecureRandom().nextLong(),
        new WarmUp.Plan(
            warmUp == null ? usualWarmUp : warmUp, servers -> rehearseOnce(links, servers, kinds)),
        compression);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for the scratch client to close.
  private static synchronized CompletableFuture<Void> rehearseOnce(
      Network links, List<Address> servers, Copies copies) {
    if (rehearsal == null) {
      RangefenceClient scratch =
          new ClientBuilder(servers.subList(0, 1))
              .name("rehearsal")
              .network(Rehearsal.toStandIns(links, servers, ThreadLocalRandom.current().nextInt()))
              .copies(copies)
              .copyMemoryBytes(REHEARSAL_COPY_BYTES)
              .build();
      Loops caller = new Loops("rangefence-rehearsal-caller", 1);
      rehearsal = Rehearsal.start(scratch, caller.next());
      rehearsal.thenRunAsync(scratch::close, caller.next()).whenComplete((a, b) -> caller.close());
    }
    return rehearsal;
  }

  private Network links() {
    if (loop == null || loop.runsByItself()) {
      Classes.initializeAll();
    }
    Network links = network != null ? network : new NettyNetwork(identity, security);
    applyClusterIdTo(links);
    return links;
  }

  /**
   * Gives {@code links} the {@link #clusterId} that was chosen, if any. A linked cache does that
   * for its server, which answers some of the client's calls.
   */
  public void applyClusterIdTo(Network links) {
    if (clusterId != null) {
      links.affiliation().stopAdopting();
      links.affiliation().join(clusterId);
    }
  }

  private static Duration positive(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("a timeout must be above zero, not " + timeout);
    }
    return timeout;
  }
}
