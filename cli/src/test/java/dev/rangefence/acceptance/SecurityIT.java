package dev.rangefence.acceptance;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.linked.Health;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.net.Identity;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Tls;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.node.http.HttpEndpoint;
import dev.rangefence.node.http.Response;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.node.security.TlsReloader;
import dev.rangefence.node.security.UsersFile;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.replicated.StorageMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.commons.io.file.PathUtils;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who may do what, in a cluster with TLS. */
class SecurityIT {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Key KEY = Key.of("salary");
  private static final String VALUE = "a-value-that-must-not-leak";

  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(ClusterSpec.defaults().withTls());

  private static final Keyring KEYRING = CLUSTER.keyring();
  private static final Cli ADMIN = Cli.on(CLUSTER);
  private static final Address CACHE = CLUSTER.node("cache-1").address();

  @BeforeAll
  static void addUsers() {
    ADMIN.ok("put", KEY, VALUE);
    Cli.rangefence()
        .with("RANGEFENCE_DIR", CLUSTER.folder())
        .ok("user", "add", "reader", "--rights", "read");
    ADMIN.ok("user", "add", "writer", "--rights", "write", "--keyring", KEYRING.path());
    ADMIN.ok("user", "add", "watcher", "--rights", "monitor");
    ADMIN.ok("user", "add", "shop", "--rights", "read,write,admin", "--prefix", "{shop} é");
    ADMIN.ok("user", "add", "turner", "--rights", "read");
    ADMIN.ok("user", "add", "leaver", "--rights", "read,write", "--keyring", KEYRING.path());
    awaitUser(CLUSTER, "leaver");
  }

  private static void awaitUser(LocalCluster cluster, String user) {
    try (ClusterAccess last = cluster.accessWith(cluster.keyring().ofUser(user).forClient())) {
      for (LocalNode node : cluster.nodes(Role.CONTROLLER, Role.STORAGE, Role.CACHE)) {
        assertThat(Waiting.until(PATIENCE, () -> succeeds(last.about(node.address())))).isTrue();
      }
    }
  }

  private static boolean succeeds(CompletableFuture<?> call) {
    return call.handle((_, failure) -> failure == null).join();
  }

  private static Cli as(String user) {
    return as(CLUSTER, user);
  }

  private static Cli as(LocalCluster cluster, String user) {
    return Cli.rangefence()
        .with("RANGEFENCE_CONNECT", cluster.node("controller-1").address())
        .with("RANGEFENCE_CLUSTER", cluster.name())
        .with("RANGEFENCE_CREDENTIALS", cluster.keyring().ofUser(user).path());
  }

  @Test
  void eachRightAllowsOnlyItsOwnCommands() {
    assertThat(as("reader").ok("get", KEY).out()).isEqualTo(VALUE);
    as("reader").run("put", KEY, "changed").fails(3, "credentials");
    as("reader").run("move", KEY, "--to", "cache-1").fails(3, "admin");
    as("reader").run("tablet", "split", KEY).fails(3, "admin");
    as("reader").ok("status");

    as("reader").run("backup", CLUSTER.folder().resolve("backups")).fails(3, "admin");
    as("admin").ok("backup", CLUSTER.folder().resolve("backups"));

    as("writer").ok("put", "other", "written");
    as("writer").run("get", KEY).fails(3, "credentials");
    as("writer").run("status").fails(3, "read right");
    as("writer").run("export").fails(3, "read right");
    as("reader").run("export").fails(3, "admin");

    as("admin").ok("move", KEY, "--to", "cache-2");
    assertThat(as("admin").ok("get", KEY).out()).isEqualTo(VALUE);
  }

  @Test
  void aLoadThatIsDeniedIsNotToldToRunAgain(@TempDir Path folder) throws IOException {
    ClusterSpec spec = ClusterSpec.defaults().withTls().withCount(Role.GATEWAY, 0);
    for (Role role : List.of(Role.CONTROLLER, Role.STORAGE, Role.CACHE)) {
      spec = spec.withCount(role, 1);
    }
    Path file = Files.writeString(folder.resolve("keys"), "{\"key\": \"x\", \"value\": \"1\"}");
    try (LocalCluster closed = LocalCluster.temporaryClosed(spec)) {
      Cli.on(closed).ok("user", "add", "shop", "--rights", "read,write,admin", "--prefix", "x");
      awaitUser(closed, "shop");

      Cli.Result denied = as(closed, "shop").run("import", file);

      denied.fails(4, "credentials", "stays closed");
      assertThat(denied.err()).doesNotContain("run this again");
    }
  }

  @Test
  void withoutTheRightCredentialsThereIsNoWayIn(@TempDir Path folder) throws IOException {
    Cli.rangefence().run("get", KEY, "--connect", CACHE).fails(3, "TLS");

    Files.copy(KEYRING.ofUser("reader").authority(), folder.resolve("ca.pem"));
    Files.writeString(folder.resolve("login"), "user = reader\nsecret = a guess\n");
    as("reader").run("get", KEY, "--credentials", folder).fails(3, "wrong user or secret");

    Keyring stranger = new Keyring(folder.resolve("stranger"));
    stranger.issueCertificates(List.of(), Keyring.DEFAULT_LIFE);
    as("reader").run("get", KEY, "--credentials", stranger.ofUser("admin").path()).fails(3, "TLS");
    try (ReservedPorts ports = ReservedPorts.any(2)) {
      Cli node =
          Cli.rangefence()
              .with("RANGEFENCE_CLUSTER", CLUSTER.name())
              .with("RANGEFENCE_CONTROLLERS", CLUSTER.node("controller-1").address())
              .with("RANGEFENCE_LISTEN", Address.loopback(ports.port(0)))
              .with("RANGEFENCE_HTTP", Address.loopback(ports.port(1)));
      node.run("cache", "--tls", stranger.of(Role.CACHE).path()).fails(3, "TLS");
      node.run("cache", "--tls", KEYRING.of(Role.GATEWAY).path())
          .fails(2, "not for the role cache");
    }
  }

  @Test
  void onlyCacheServersAndControllersReachStorage() {
    Security gateway = KEYRING.of(Role.GATEWAY).forNode(Role.GATEWAY);
    Security admin = KEYRING.ofUser("admin").forClient();
    assertThat(readFromStorage(Role.CACHE, KEYRING.of(Role.CACHE).forNode(Role.CACHE)))
        .succeedsWithin(PATIENCE);
    assertThatThrownBy(readFromStorage(Role.CLIENT, admin)::join)
        .hasMessageContaining("may not speak");
    assertThatThrownBy(readFromStorage(Role.GATEWAY, gateway)::join)
        .hasMessageContaining("may not speak");
    assertThatThrownBy(readFromStorage(Role.CACHE, gateway)::join)
        .hasMessageContaining("no certificate");
  }

  private static CompletableFuture<StorageMessage> readFromStorage(Role claimed, Security proof) {
    var network = new NettyNetwork(new Identity(CLUSTER.name(), "test", claimed), proof);
    return new Caller<>(network, StorageMessage.PROTOCOL, CLUSTER.access().loop())
        .call(
            CLUSTER.node("storage-1").address(),
            new StorageMessage.ToGroup(1, new StorageMessage.Read(KEY, false)),
            PATIENCE);
  }

  @Test
  void aWithdrawalSucceedsOnlyOnceEveryNodeEnforcesIt() {
    LocalNode gateway = CLUSTER.nodes(Role.GATEWAY).getFirst();
    String http = gateway.http("/").getAuthority();
    ADMIN.ok("user", "add", "fading", "--rights", "read,write");
    gateway.pause();
    try {
      ADMIN
          .run("user", "add", "fading", "--rights", "read", "--replace", "--timeout=1s")
          .fails(4, http);
      ADMIN.ok("user", "rotate", "fading");
      ADMIN.run("user", "rotate", "fading", "--finish", "--timeout=1s").fails(4, http);
      ADMIN.run("user", "remove", "fading", "--timeout=1s").fails(4, http, "user confirm");
    } finally {
      gateway.resume();
    }
    ADMIN.ok("user", "confirm");
  }

  /** The nodes read the cluster's own keyring, so the copy's list never reaches them. */
  @Test
  void aRemovalFailsWhileANodeHasAnOlderList(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(KEYRING.path(), copy);
    String http = CLUSTER.nodes(Role.GATEWAY).getFirst().http("/").getAuthority();
    String keyring = "--keyring=" + copy;
    ADMIN.ok("user", "confirm", keyring, "--nodes", http);

    ADMIN.run("user", "remove", "reader", keyring).fails(4, "--nodes");
    ADMIN
        .run("user", "remove", "writer", keyring, "--nodes", http, "--timeout", "1s")
        .fails(4, http + " has another");
  }

  @Test
  void aRemovedUserLosesItsOpenConnectionsAndItsCopies() {
    Security login = KEYRING.ofUser("leaver").forClient();
    try (RangefenceClient client = CLUSTER.clientBuilder().security(login).build()) {
      for (int i = 0; i < 100; i++) {
        client.get(KEY);
      }
      ADMIN.ok("user", "remove", "leaver", "--keyring", KEYRING.path());

      assertThat(Waiting.until(PATIENCE, () -> !succeeds(client.getAsync(KEY)))).isTrue();
      // Each server reads the users by itself, and one that has not yet could still answer.
      for (LocalNode server : CLUSTER.nodes(Role.CACHE)) {
        assertThat(Waiting.until(PATIENCE, () -> !letsIn(server.address(), login))).isTrue();
      }
      assertThatThrownBy(() -> client.get(KEY)).isInstanceOf(ReadException.class);
      assertThat(client.write(KEY, Bytes.EMPTY, Condition.always()).join())
          .isInstanceOf(WriteOutcome.Refused.class);
    }
  }

  @Test
  void aLinkedServerFollowsChangesToTheUsers() {
    try (ReservedPorts port = ReservedPorts.any(1);
        LinkedCache linked =
            LinkedCache.builder("linked", Address.loopback(port.port(0)).toString())
                .cluster(CLUSTER.name())
                .tls(KEYRING.of(Role.CACHE).path())
                .join(CACHE.toString())) {
      assertThat(linked.get(KEY).value()).isEqualTo(Bytes.utf8(VALUE));
      Address address = Address.loopback(port.port(0));

      ADMIN.ok("user", "add", "guest", "--rights", "read");
      Security guest = KEYRING.ofUser("guest").forClient();
      assertThat(Waiting.until(PATIENCE, () -> letsIn(address, guest))).isTrue();

      ADMIN.ok("user", "remove", "guest");
      assertThat(Waiting.until(PATIENCE, () -> !letsIn(address, guest))).isTrue();
      assertThat(letsIn(address, KEYRING.ofUser("reader").forClient())).isTrue();
    }
  }

  @Test
  void aRemovalFailsWhileALinkedServerHasAnOlderList(@TempDir Path copy) throws IOException {
    ADMIN.ok("user", "add", "lodger", "--rights", "read");
    Security lodger = KEYRING.ofUser("lodger").forClient();
    PathUtils.copyDirectory(KEYRING.of(Role.CACHE).path(), copy);
    try (ReservedPorts port = ReservedPorts.any(1);
        LinkedCache linked =
            LinkedCache.builder("behind", Address.loopback(port.port(0)).toString())
                .cluster(CLUSTER.name())
                .tls(copy)
                .join(CACHE.toString())) {
      int exit = ADMIN.run("user", "remove", "lodger").exit();

      assertThat(exit == 0 && letsIn(Address.loopback(port.port(0)), lodger))
          .as("the command succeeded, and the user still gets in")
          .isFalse();
      awaitLeaseOf("behind");
      ADMIN.run("user", "confirm").fails(4, "the cache server behind at", "has another");
      assertThat(linked.get(KEY).found()).as("the application's own read").isTrue();

      Files.copy(KEYRING.of(Role.CACHE).users(), copy.resolve("users"), REPLACE_EXISTING);
      ADMIN.ok("user", "confirm");
      assertThat(letsIn(Address.loopback(port.port(0)), lodger)).isFalse();
    }
  }

  @Test
  void aDrainedLinkedServerWithAnOlderListAdmitsNobody(@TempDir Path copy) throws IOException {
    ADMIN.ok("user", "add", "straggler", "--rights", "read");
    Security straggler = KEYRING.ofUser("straggler").forClient();
    PathUtils.copyDirectory(KEYRING.of(Role.CACHE).path(), copy);
    try (ReservedPorts port = ReservedPorts.any(1);
        LinkedCache linked =
            LinkedCache.builder("drained", Address.loopback(port.port(0)).toString())
                .cluster(CLUSTER.name())
                .tls(copy)
                .join(CACHE.toString())) {
      assertThat(Waiting.until(PATIENCE, () -> linked.health().state() == Health.State.UP))
          .isTrue();
      assertThat(linked.drain()).succeedsWithin(PATIENCE);

      ADMIN.ok("user", "remove", "straggler");

      assertThat(letsIn(Address.loopback(port.port(0)), straggler)).isFalse();
      assertThat(linked.get(KEY).found()).as("the application's own read").isTrue();
    }
  }

  /** It stands for a gateway that was not named, and is paused: it never reads its floor. */
  @Test
  void cacheServersRefuseAGatewayWithAnOlderListUntilItHasTheNewOne(@TempDir Path copy)
      throws IOException {
    ADMIN.ok("user", "add", "passer", "--rights", "read");
    PathUtils.copyDirectory(KEYRING.of(Role.GATEWAY).path(), copy);
    Security gateway = new TlsFolder(copy).forNode(Role.GATEWAY);
    var network = new NettyNetwork(new Identity(CLUSTER.name(), "unnamed", Role.GATEWAY), gateway);
    try (var caller = new Caller<>(network, CacheMessage.PROTOCOL, CLUSTER.access().loop());
        TlsReloader reloader = new TlsReloader(new TlsFolder(copy), Role.GATEWAY, gateway)) {
      Supplier<CacheMessage> ask = () -> caller.call(CACHE, new Request.Stats(), PATIENCE).join();
      assertThat(ask.get()).isInstanceOf(CacheStats.class);
      Set<Right> open = Tls.of(gateway).accounts().rightsOf(KEYRING.ofUser("passer").login());

      ADMIN.ok("user", "remove", "passer");

      assertThat(open).as("it has heard nothing yet").contains(Right.READ);
      assertThat(ask.get()).isInstanceOf(Reply.Refused.class);
      assertThat(open).as("the floor came with the refusal").isEmpty();

      Files.copy(KEYRING.of(Role.GATEWAY).users(), copy.resolve("users"), REPLACE_EXISTING);
      reloader.start();
      Eventually.passes(() -> assertThat(ask.get()).isInstanceOf(CacheStats.class));
    }
  }

  @Test
  void aServerThatStartsLaterWithAnOlderListAdmitsNobody(@TempDir Path copy) throws IOException {
    ADMIN.ok("user", "add", "sleeper", "--rights", "read");
    Security sleeper = KEYRING.ofUser("sleeper").forClient();
    PathUtils.copyDirectory(KEYRING.of(Role.CACHE).path(), copy);
    ADMIN.ok("user", "remove", "sleeper");
    try (ReservedPorts port = ReservedPorts.any(1);
        LinkedCache linked =
            LinkedCache.builder("late", Address.loopback(port.port(0)).toString())
                .cluster(CLUSTER.name())
                .tls(copy)
                .join(CACHE.toString())) {
      Address address = Address.loopback(port.port(0));
      assertThat(letsIn(address, sleeper)).isFalse();
      awaitLeaseOf("late");
      Eventually.passes(() ->
          assertThat(linked.health().problems())
              .singleElement()
              .asString()
              .contains("admits nobody"));
      assertThat(letsIn(address, sleeper)).isFalse();
      Eventually.passes(() -> ADMIN.ok("move", "stranded", "--to", "late"));
      as("writer").ok("put", "stranded", "relayed");
      assertThat(as("reader").ok("get", "stranded").out()).isEqualTo("relayed");

      Files.copy(KEYRING.of(Role.CACHE).users(), copy.resolve("users"), REPLACE_EXISTING);
      Security reader = KEYRING.ofUser("reader").forClient();
      assertThat(Waiting.until(PATIENCE, () -> letsIn(address, reader))).isTrue();
      assertThat(letsIn(address, sleeper)).isFalse();
    }
  }

  @Test
  void aClusterThatIsCreatedRequiresItsListsLatestWithdrawal() throws IOException {
    ClusterSpec spec = ClusterSpec.defaults().withTls().withCount(Role.GATEWAY, 0);
    for (Role role : List.of(Role.CONTROLLER, Role.STORAGE, Role.CACHE)) {
      spec = spec.withCount(role, 1);
    }
    try (LocalCluster fresh = LocalCluster.temporaryClosed(spec)) {
      Cli.on(fresh).ok("user", "add", "gone", "--rights", "read");
      fresh.keyring().removeUser("gone");
      String fingerprint = fresh.keyring().list().fingerprint();
      Eventually.passes(() ->
          assertThat(Web.get(fresh.node("controller-1").http(UsersFile.PAGE)).body())
              .contains(fingerprint));

      Cli.on(fresh).ok("create");

      Path kept = fresh.folder().resolve("storage-1/data/users-floor");
      String floor = Long.toString(fresh.keyring().list().withdrawnAt());
      Eventually.passes(() -> assertThat(kept).hasContent(floor));
    }
  }

  @Test
  void aRemoteClusterConfirmsOnlyIfItsControllersNameTheCacheServers(@TempDir Path copy)
      throws IOException {
    PathUtils.copyDirectory(KEYRING.path(), copy);
    String http = CLUSTER.nodes(Role.GATEWAY).getFirst().http("/").getAuthority();
    Object[] confirm = {"user", "confirm", "--keyring", copy, "--nodes", http};

    Cli.rangefence().with("RANGEFENCE_DIR", copy).run(confirm).fails(4, "--connect");
    as("watcher").ok(confirm);
  }

  /** No certificate names 127.0.0.2, as none names a pod's address. */
  @Test
  void aNodeThatListensBeyondLoopbackConfirmsIfItIsOfThisKeyring(@TempDir Path folder)
      throws IOException {
    Keyring foreign = new Keyring(folder);
    foreign.issueCertificates(List.of(), Duration.ofDays(1));
    try (var ours = new HttpEndpoint(KEYRING.of(Role.GATEWAY).forNode(Role.GATEWAY));
        var theirs = new HttpEndpoint(foreign.of(Role.GATEWAY).forNode(Role.GATEWAY))) {
      ADMIN.ok("user", "confirm", "--nodes", showUsersEverywhere(ours));
      ADMIN
          .run("user", "confirm", "--nodes", showUsersEverywhere(theirs), "--timeout=1s")
          .fails(4, "does not say");
    }
  }

  private static Address showUsersEverywhere(HttpEndpoint http) throws IOException {
    String fingerprint = KEYRING.list().fingerprint();
    http.serve(UsersFile.PAGE, HttpEndpoint.Audience.ANYONE, () -> Response.text(200, fingerprint));
    return new Address("127.0.0.2", http.listen(new Address("0.0.0.0", 0)).port());
  }

  private static void awaitLeaseOf(String server) {
    Eventually.passes(() ->
        assertThat(CLUSTER.access().admin().status().join().servers())
            .anyMatch(each -> each.name().equals(server)));
  }

  private static boolean letsIn(Address node, Security login) {
    try (ClusterAccess access = CLUSTER.accessWith(login)) {
      return succeeds(access.about(node));
    }
  }

  @Test
  void theStatusPageNeedsALogin() throws GeneralSecurityException, IOException {
    LocalNode controller = CLUSTER.node("controller-2");
    TlsFolder reader = KEYRING.ofUser("reader");
    assertThat(Web.get(controller.http("/health")).statusCode()).isEqualTo(200);
    assertThat(Web.get(controller.http("/status.json")).statusCode()).isEqualTo(401);
    assertThat(Web.getAs(KEYRING.ofUser("writer"), controller.http("/status.json")).statusCode())
        .isEqualTo(401);
    // Servers that are slow over their first handshake leave gaps in that view.
    Eventually.passes(() ->
        assertThat(Web.getAs(reader, controller.http("/status.json")).body())
            .contains("cache-3", "\"hits\""));
    assertThat(Web.getAs(reader, controller.http("/metrics")).body())
        .contains("rangefence_certificate_expiry_seconds");
  }

  @Test
  void aMonitorSeesMetricsAndStatusButNoKey() throws GeneralSecurityException, IOException {
    as("watcher").ok("status");
    as("watcher").run("get", KEY).fails(3, "credentials");
    as("watcher").run("export").fails(3, "every key");
    LocalNode controller = CLUSTER.node("controller-2");
    assertThat(Web.getAs(KEYRING.ofUser("watcher"), controller.http("/status.json")).statusCode())
        .isEqualTo(401);
  }

  @Test
  void aUserWithAPrefixReachesNoOtherKey() throws GeneralSecurityException, IOException {
    Cli shop = as("shop");
    shop.ok("put", "{shop} é/1", "mine");
    assertThat(shop.ok("list", "{shop} é").out()).contains("{shop} é/1");
    shop.run("get", KEY).fails(3, "credentials");
    shop.run("get-all", "{shop} é/1", "{shop}x").fails(3, "credentials");
    shop.run("put", "{shop}x", "v").fails(3, "credentials");
    shop.run("list", "{shop}").fails(3, "credentials");
    shop.run("export").fails(3, "every key");
    shop.run("backup", CLUSTER.folder().resolve("backups")).fails(3, "every key");
    LocalNode controller = CLUSTER.node("controller-2");
    assertThat(Web.getAs(KEYRING.ofUser("shop"), controller.http("/status.json")).statusCode())
        .isEqualTo(401);

    Security login = KEYRING.ofUser("shop").forClient();
    try (RangefenceClient client = CLUSTER.clientBuilder().security(login).build()) {
      Batch peek =
          new Batch()
              .check(Key.of("{shop}x"), Condition.ifAbsent())
              .put(Key.of("{shop} é/2"), Bytes.EMPTY);
      assertThat(client.write(peek).join()).isInstanceOf(BatchOutcome.Refused.class);

      // One tag has one owner, so these reads share requests.
      List<CompletableFuture<?>> allowed = new ArrayList<>();
      List<CompletableFuture<?>> forbidden = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        allowed.add(client.getAsync(Key.of("{shop} é/" + i)));
        forbidden.add(client.getAsync(Key.of("{shop}x" + i)));
      }
      assertThat(allowed).allMatch(SecurityIT::succeeds);
      assertThat(forbidden).noneMatch(SecurityIT::succeeds);
    }
  }

  @Test
  void bothSecretsWorkDuringARotation(@TempDir Path old) throws IOException {
    Files.copy(KEYRING.ofUser("turner").authority(), old.resolve("ca.pem"));
    Files.copy(KEYRING.ofUser("turner").loginFile(), old.resolve("login"));
    ADMIN.ok("user", "rotate", "turner");
    ADMIN.run("user", "rotate", "turner").fails(3, "--finish");
    assertThat(Waiting.until(PATIENCE, () -> as("turner").run("get", KEY).exit() == 0)).isTrue();
    as("turner").ok("get", KEY, "--credentials", old);

    ADMIN.ok("user", "rotate", "turner", "--finish");
    assertThat(
            Waiting.until(
                PATIENCE, () -> as("turner").run("get", KEY, "--credentials", old).exit() == 3))
        .isTrue();
    as("turner").ok("get", KEY);
  }

  @Test
  void actsAndDenialsAreInTheAuditLog() {
    as("admin").ok("sharder", "on");
    as("reader").run("sharder", "off").exits(3);
    as("reader").run("put", KEY, "changed").exits(3);
    // A node answers without waiting for its log to be written.
    Eventually.passes(() ->
        assertThat(CLUSTER.nodes().stream().map(node -> contentOf(node.log())).collect(joining()))
            .containsPattern("Audit - act by user admin .*SetSharder\\[on=true]: Done")
            .containsPattern("Audit - denied to user reader .*SetSharder")
            .containsPattern("Audit - denied to user reader at 127.0.0.1 .*: Write"));
  }

  @Test
  void renewedCertificatesAreTakenUpWithoutARestart() throws IOException {
    LocalNode cache = CLUSTER.node("cache-1");
    Path key = KEYRING.of(Role.CACHE).key();
    Files.writeString(key, Files.readString(KEYRING.of(Role.STORAGE).key()));
    assertThat(Waiting.until(PATIENCE, () -> contentOf(cache.log()).contains("do not fit")))
        .isTrue();
    Cli.on(CLUSTER).ok("get", KEY, "--timeout", "30s");

    ADMIN.ok("certs", KEYRING.path(), "--valid-for", "48h");
    assertThat(
            Waiting.until(
                PATIENCE, () -> Web.get(cache.http("/health")).body().contains("runs out at")))
        .isTrue();
    String warning = "problem: cache-1: certificate: it runs out at";
    assertThat(Waiting.until(PATIENCE, () -> ADMIN.run("status").out().contains(warning))).isTrue();
    ADMIN.ok("certs", KEYRING.path());
    CLUSTER.node("cache-3").stop();
    CLUSTER.up();
    as("admin").ok("move", "renewed", "--to", "cache-3");
    as("writer").ok("put", "renewed", "yes");
  }

  private static String contentOf(Path file) {
    return Assertions.contentOf(file.toFile());
  }

  @Test
  void secretsAndValuesStayOutOfLogsAndArguments() throws IOException {
    String secret = KEYRING.ofUser("admin").login().secret();
    for (LocalNode node : CLUSTER.nodes()) {
      String arguments =
          ProcessHandle.of(node.pid().orElseThrow())
              .orElseThrow()
              .info()
              .commandLine()
              .orElseThrow();
      assertThat(Files.readString(node.log()) + arguments)
          .contains(node.name())
          .doesNotContain(secret, VALUE);
    }
    assertThat(Files.readString(KEYRING.of(Role.CACHE).users())).doesNotContain(secret);
    for (Path file : List.of(KEYRING.of(Role.CACHE).key(), KEYRING.ofUser("admin").loginFile())) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
    Cli.rangefence()
        .run("cache", "--store", "jdbc:postgresql://127.0.0.1:1/db?password=x")
        .fails(2, "RANGEFENCE_STORE");
  }
}
