import dev.rangefence.client.*;
import dev.rangefence.cluster.*;
import dev.rangefence.control.admin.*;
import dev.rangefence.core.*;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.*;
import dev.rangefence.net.Loops;
import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
import org.HdrHistogram.*;

/** Starts a cluster with each role on cores of its own, and plays the steps on standard input. README.md lists them. */
public final class Overload {
  static final long S = 1_000_000_000L;
  static Map<String, String> options;
  static LocalCluster cluster;
  static Loops loops;
  static long origin;
  static final Map<String, Stream> streams = new ConcurrentSkipListMap<>();
  static final Map<String, Double> figures = new TreeMap<>();
  static final AtomicLongArray acknowledged = new AtomicLongArray(4_000_000);
  static final AtomicLong stale = new AtomicLong(), lagNanos = new AtomicLong();
  static final List<String> verdicts = new ArrayList<>();
  static volatile boolean churning, confined;
  static volatile ClusterStatus status;
  static int exit;

  /** What ended in one second. */
  record Second(long offered, long ok, Map<String, Long> failed, Histogram micros) {
    long failures() { return failed.values().stream().mapToLong(n -> n).sum(); }
    double p(double percentile) { return micros.getValueAtPercentile(percentile) / 1000.0; }
  }

  /** Open-loop calls of one kind. Times count from when a call was due. */
  static final class Stream {
    final List<RangefenceClient> clients = new CopyOnWriteArrayList<>();
    final List<Second> seconds = new CopyOnWriteArrayList<>();
    final Recorder recorder = new Recorder(2);
    final LongAdder offered = new LongAdder();
    final Map<String, LongAdder> failed = new ConcurrentHashMap<>();
    final Map<String, String> how;
    final Map<String, String> samples = new ConcurrentHashMap<>();
    final String kind;
    final int from, count, per;
    final boolean zipf;
    final Bytes value;
    final Duration timeout;
    final Loops loops;
    volatile double rate;

    Stream(String name, Map<String, String> how) {
      this.how = how;
      loops = how.containsKey("share") ? streams.get(how.get("share")).loops : how.containsKey("apart") ? new Loops(name, 1) : Overload.loops;
      kind = how.getOrDefault("kind", "read");
      from = number(how, "from", 0); count = number(how, "count", 1000); per = number(how, "per", 1);
      zipf = how.containsKey("zipf");
      value = valueOf(number(how, "size", number(options, "size", 2000)));
      timeout = Duration.ofMillis(number(how, "timeout", kind.equals("write") ? 10_000 : 5000));
      if (how.containsKey("share")) clients.addAll(streams.get(how.get("share")).clients); else connect();
      if (!how.containsKey("cold")) clients.forEach(client -> client.ready().join());
      for (int i = 0; i < loops.list().size(); i++) pace(i);
    }

    /** Client i lives on loop i modulo the number of loops. */
    void connect() {
      List<RangefenceClient> fresh = new ArrayList<>();
      for (int i = 0; i < number(how, "clients", 2); i++)
        fresh.add(cluster.clientBuilder().loop(loops.list().get(i % loops.list().size())).copyMemoryBytes(number(how, "copymem", 4 << 20))
            .copies(Copies.valueOf(how.getOrDefault("copies", "none").toUpperCase())).build());
      for (int i = 0; i < fresh.size(); i++) {
        if (i == clients.size()) { clients.add(fresh.get(i)); continue; }
        RangefenceClient old = clients.set(i, fresh.get(i));
        Thread.startVirtualThread(old::close);
      }
    }

    void pace(int index) {
      var loop = loops.list().get(index);
      int all = loops.list().size(), used = Math.min(all, clients.size()), mine = (clients.size() - index + all - 1) / all;
      if (mine > 0) loop.execute(new Runnable() {
        long due = System.nanoTime();
        public void run() {
          long now = System.nanoTime();
          double each = rate / used;
          if (each <= 0) due = now;
          else {
            lagNanos.accumulateAndGet(now - due, Math::max);
            due = Math.max(due, now - S / 2);
            var random = ThreadLocalRandom.current();
            for (int n = 0; due <= now && n < 2000; n++, due += (long) (-Math.log(1 - random.nextDouble()) * S / each))
              call(clients.get(index + all * random.nextInt(mine)), due);
          }
          loop.schedule(Duration.ofMillis(2), this);
        }
      });
    }

    int pick() {
      var random = ThreadLocalRandom.current();
      return from + (zipf ? Math.min(count - 1, (int) Math.pow(count + 1, random.nextDouble()) - 1) : random.nextInt(count));
    }

    void call(RangefenceClient client, long due) {
      offered.increment();
      if (kind.equals("write")) {
        int k = pick();
        client.write(key(k), value, Condition.always(), timeout).thenAccept(outcome -> {
          switch (outcome) {
            case WriteOutcome.Committed done -> { acknowledged.accumulateAndGet(k, done.version().value(), Math::max); ok(due); }
            case WriteOutcome.Refused no -> fail("refused-" + no.reason(), no.detail());
            case WriteOutcome.Unknown no -> fail("unknown-" + no.reason(), no.detail());
            default -> fail("conflict", "");
          }
        });
        return;
      }
      List<Key> keys = new ArrayList<>(per);
      long[] least = new long[per];
      for (int i = 0; i < per; i++) { int k = pick(); keys.add(key(k)); least[i] = acknowledged.get(k); }
      client.readInPlace(keys, new ValueReader() {
        public void found(int i, Version version, java.nio.ByteBuffer value) { if (version.value() < least[i]) stale.incrementAndGet(); }
        public void foundInPlace(int i, Version version, LentValue value) { found(i, version, null); }
        public void missing(int i) { if (least[i] > 0) stale.incrementAndGet(); }
      }, timeout).whenComplete((_, failure) -> {
        if (failure instanceof CompletionException) failure = failure.getCause();
        if (failure == null) ok(due); else fail(failure instanceof ReadException e ? e.reason().name() : failure.toString(), failure.getMessage());
      });
    }

    void ok(long due) { recorder.recordValue(Math.max(1, (System.nanoTime() - due) / 1000)); }
    void fail(String why, String text) { failed.computeIfAbsent(why, _ -> new LongAdder()).increment(); samples.put(why, String.valueOf(text)); }

    Second close() {
      Histogram micros = recorder.getIntervalHistogram();
      Map<String, Long> reasons = new TreeMap<>();
      failed.forEach((why, n) -> { long sum = n.sumThenReset(); if (sum > 0) reasons.put(why, sum); });
      Second second = new Second(offered.sumThenReset(), micros.getTotalCount(), reasons, micros);
      seconds.add(second);
      return second;
    }
  }

  static Key key(int k) { return Key.of("k" + k); }
  static Bytes valueOf(int size) { byte[] bytes = new byte[size]; new Random(size).nextBytes(bytes); return Bytes.wrap(bytes); }
  static int number(Map<String, String> map, String name, int otherwise) { return Integer.parseInt(map.getOrDefault(name, "" + otherwise)); }
  static Map<String, String> pairs(List<String> words) { return words.stream().collect(Collectors.toMap(w -> w.split("=", 2)[0], w -> w.substring(w.indexOf('=') + 1), (_, b) -> b)); }
  static void sleep(long millis) { try { Thread.sleep(Math.max(0, millis)); } catch (InterruptedException e) { throw new IllegalStateException(e); } }
  static <T> T get(CompletableFuture<T> future, long millis) { try { return future.get(millis, TimeUnit.MILLISECONDS); } catch (Exception e) { return null; } }
  static void say(String text) { System.out.printf("%tT %4d %s%n", new Date(), (System.nanoTime() - origin) / S, text); }
  static void daemon(Runnable work) { Thread.ofPlatform().daemon().start(work); }

  /** A number, a figure's name, or NUMBER*FIGURE. */
  static double figure(String text) {
    double product = 1;
    for (String part : text.split("\\*")) product *= Character.isDigit(part.charAt(0)) ? Double.parseDouble(part) : Objects.requireNonNull(figures.get(part), part);
    return product;
  }

  static List<LocalNode> nodes(String names) {
    return cluster.nodes().stream().filter(n -> Arrays.stream(names.split(",")).anyMatch(w -> w.equals(n.name()) || w.equals(n.role().label()))).toList();
  }

  public static void main(String[] arguments) throws Exception {
    options = pairs(List.of(arguments));
    origin = System.nanoTime();
    ClusterSpec spec = ClusterSpec.defaults().withFirstPort(number(options, "port", 0)).withCount(Role.GATEWAY, number(options, "gateways", 0))
        .withCount(Role.STORAGE, number(options, "storage", 3)).withCount(Role.CACHE, number(options, "cache", 9))
        .withSetting(Role.CACHE, "memory", options.getOrDefault("memory", "128m")).withSetting(Role.CACHE, "threads", number(options, "threads", 1))
        .withSetting(Role.STORAGE, "block-cache", "64m").withSetting(Role.CONTROLLER, "ranges", number(options, "ranges", 1024))
        .withSetting(Role.CONTROLLER, "initial-servers", number(options, "cache", 9)).withSetting(Role.CONTROLLER, "initial-storage", number(options, "storage", 3));
    if (options.containsKey("faults")) spec = spec.withFaults();
    if (options.containsKey("tls")) spec = spec.withTls();
    if (options.containsKey("store")) spec = spec.withStore(options.get("store"));
    for (Role role : ClusterSpec.ROLES)
      spec = spec.withJvmOptions(role, "-XX:MaxRAM=" + (role == Role.STORAGE ? "3g" : "1500m"), "-XX:ActiveProcessorCount=2");
    Path folder = Files.createDirectories(Path.of(options.get("dir"), "cluster"));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      if (LocalCluster.existsIn(folder)) { LocalCluster all = LocalCluster.open(folder); all.killAll(); all.down(); }
    }));
    try {
      cluster = LocalCluster.create(folder, spec);
      loops = new Loops("load", number(options, "loops", 2));
      daemon(Overload::watch);
      daemon(Overload::tick);
      daemon(Overload::churn);
      say("up");
      BufferedReader steps = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = steps.readLine()) != null && !line.equals("end"); )
        for (String step : line.replaceAll("#.*", "").split(";")) if (!step.isBlank()) {
          try { play(List.of(step.trim().split("\\s+"))); } catch (RuntimeException e) { if (!options.containsKey("lenient")) throw e; e.printStackTrace(); }
        }
    } catch (Throwable e) { e.printStackTrace(); System.out.println("cannot tell: " + e); System.exit(2); }
    if (stale.get() > 0) { exit = 1; verdicts.add(stale + " STALE READS"); }
    System.out.println((exit == 0 ? "holds: " : exit == 1 ? "FAULT: " : "cannot tell: ") + String.join("; ", verdicts));
    System.exit(exit);
  }

  static void pin(long pid, String cores) throws Exception {
    new ProcessBuilder("taskset", "-a", "-p", "-c", cores, "" + pid).redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor();
  }

  static void confine(LocalNode node) throws Exception {
    if (confined) pin(node.pid().orElseThrow(), options.get("cores-" + (node.role() == Role.GATEWAY ? "cache" : node.role().label())));
  }

  static void play(List<String> w) throws Exception {
    if (!w.get(0).matches("phase|need|expect")) say("> " + String.join(" ", w));
    switch (w.get(0)) {
      case "load" -> {
        try (RangefenceClient client = cluster.newClient(); BulkWriter writer = BulkWriter.ofDistinctKeys(client)) {
          Bytes value = valueOf(w.size() > 3 ? Integer.parseInt(w.get(3)) : number(options, "size", 2000));
          for (int k = Integer.parseInt(w.get(1)), end = k + Integer.parseInt(w.get(2)); k < end; k++) writer.put(key(k), value);
        }
      }
      case "stream" -> streams.put(w.get(1), new Stream(w.get(1), pairs(w.subList(2, w.size()))));
      case "drop" -> { Stream gone = streams.remove(w.get(1)); gone.rate = 0; if (!gone.how.containsKey("share")) gone.clients.forEach(c -> Thread.startVirtualThread(c::close)); }
      case "rate" -> streams.get(w.get(1)).rate = figure(w.get(2));
      case "reconnect" -> streams.get(w.get(1)).connect();
      case "churn" -> churning = w.get(1).equals("on");
      case "sharder" -> get(cluster.admin().setSharder(w.get(1).equals("on")), 5000);
      case "set" -> cluster.set(Role.valueOf(w.get(1).toUpperCase()), w.get(2), w.get(3));
      case "confine" -> { confined = true; pin(ProcessHandle.current().pid(), options.get("cores-client")); for (LocalNode node : cluster.nodes()) confine(node); }
      case "pin" -> { for (LocalNode node : nodes(w.get(1))) pin(node.pid().orElseThrow(), options.getOrDefault("cores-" + w.get(2), w.get(2))); }
      case "kill" -> nodes(w.get(1)).parallelStream().forEach(LocalNode::kill);
      case "term" -> nodes(w.get(1)).forEach(LocalNode::stop);
      case "start" -> { for (LocalNode node : nodes(w.get(1))) if (!node.isRunning()) { node.start(); confine(node); } }
      case "pause" -> nodes(w.get(1)).forEach(LocalNode::pause);
      case "resume" -> nodes(w.get(1)).forEach(LocalNode::resume);
      case "killleader" -> cluster.nodes(Role.CONTROLLER).stream().filter(n -> n.address().equals(status.leader())).forEach(LocalNode::kill);
      case "delay" -> cluster.faults().add(Rule.delay(w.get(1), w.get(2), Duration.ofMillis(Long.parseLong(w.get(3)))));
      case "heal" -> cluster.faults().heal();
      case "ready" -> nodes(w.get(1)).forEach(LocalNode::awaitReady);
      case "sh" -> new ProcessBuilder(w.subList(1, w.size())).inheritIO().redirectInput(new File("/dev/null")).start();
      case "wait" -> sleep((long) (figure(w.get(1)) * 1000));
      case "phase" -> phase(w.get(1), Integer.parseInt(w.get(2)));
      case "need", "expect" -> { // FIGURE <|> FIGURE WORDS...
        double left = figure(w.get(1)), right = figure(w.get(3));
        if (w.get(2).equals("<") ? left < right : left > right) { verdicts.add(String.format("ok %s=%.4g", w.get(1), left)); return; }
        verdicts.addFirst(String.format("%s (%s=%.4g, wanted %s %.4g)", String.join(" ", w.subList(4, w.size())), w.get(1), left, w.get(2), right));
        if (w.get(0).equals("need")) exit = 2; else if (exit == 0) exit = 1;
      }
      default -> throw new IllegalArgumentException(w.toString());
    }
  }

  /** Waits, and sets the figures LABEL.STREAM.{ok,share,p99,recovery} and LABEL.{expired,moves,storage}. */
  static void phase(String label, int seconds) {
    Map<String, Integer> first = new TreeMap<>();
    streams.forEach((name, s) -> first.put(name, s.seconds.size()));
    ClusterStatus before = status;
    Map<String, Double> was = new HashMap<>(totals);
    sleep(seconds * 1000L);
    streams.forEach((name, s) -> {
      List<Second> all = List.copyOf(s.seconds);
      all = all.subList(first.get(name), all.size());
      long offered = all.stream().mapToLong(Second::offered).sum(), ok = all.stream().mapToLong(Second::ok).sum();
      if (offered == 0) return;
      Histogram micros = new Histogram(2);
      Map<String, Long> failed = new TreeMap<>();
      int bad = 0; // The last second with over 1% failed, under 90% answered, or a p99 over 250 ms.
      for (int i = 0; i < all.size(); i++) {
        Second each = all.get(i);
        micros.add(each.micros);
        each.failed.forEach((why, n) -> failed.merge(why, n, Long::sum));
        if (each.failures() > .01 * each.offered || each.ok < .9 * each.offered - 3 || each.p(99) > 250) bad = i + 1;
      }
      String prefix = label + "." + name + ".";
      figures.put(prefix + "ok", (double) ok / all.size());
      figures.put(prefix + "share", (double) ok / offered);
      figures.put(prefix + "p50", micros.getValueAtPercentile(50) / 1000.0);
      figures.put(prefix + "p99", micros.getValueAtPercentile(99) / 1000.0);
      figures.put(prefix + "recovery", (double) bad);
      say(String.format("= %-12s %-7s offered %6d/s ok %6d/s (%5.1f%%) p50 %7.1f p99 %7.1f ms, last bad second %d of %d %s", label, name, offered / all.size(), ok / all.size(), 100.0 * ok / offered,
          figures.get(prefix + "p50"), figures.get(prefix + "p99"), bad, all.size(), failed.isEmpty() ? "" : failed));
      s.samples.forEach((why, text) -> say("    e.g. " + why + ": " + text));
      s.samples.clear();
    });
    double stolen = (totals.getOrDefault("steal", 0.0) - was.getOrDefault("steal", 0.0)) / seconds / 5;
    say(String.format("= %-12s the host took %.0f%% of the cores", label, 100 * stolen));
    if (stolen > .15) { exit = 2; verdicts.add("the host took too much CPU during " + label); }
    figures.put(label + ".expired", (double) status.expiredLeases() - before.expiredLeases());
    figures.put(label + ".moves", (double) status.moves() - before.moves());
    figures.put(label + ".storage", (totals.getOrDefault("answered", 0.0) - was.getOrDefault("answered", 0.0)) / seconds);
    say(String.format("= %-12s cluster: leases expired %.0f, moves %.0f, storage answered %.0f reads/s, %.0f entries gained a second, stale %d", label, figures.get(label + ".expired"), figures.get(label + ".moves"), figures.get(label + ".storage"),
        (totals.getOrDefault("entries", 0.0) - was.getOrDefault("entries", 0.0)) / seconds, stale.get()));
  }

  static final Map<String, Double> totals = new ConcurrentHashMap<>();
  static final Map<String, Double> lastSeen = new ConcurrentHashMap<>();
  static volatile long statusNanos;

  static void count(String total, String source, double now) {
    Double before = lastSeen.put(source + total, now);
    totals.merge(total, before == null || now < before ? now : now - before, Double::sum);
  }

  static void watch() {
    for (LocalNode node : cluster.nodes(Role.CACHE, Role.STORAGE)) daemon(() -> {
      for (; ; sleep(2000)) try {
        var link = new java.net.URI("http://" + node.http("/metrics").getAuthority() + "/metrics").toURL().openConnection();
        link.setConnectTimeout(1000); link.setReadTimeout(1500);
        try (var in = link.getInputStream()) {
          for (String line : new String(in.readAllBytes()).split("\n"))
            if (line.startsWith("rangefence_cache_") && line.contains("_total{"))
              count(line.substring(17, line.indexOf("_total{")), node.name(), Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
            else if (line.startsWith("rangefence_storage_reads_total{")) count("answered", node.name(), Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
            else if (line.startsWith("rangefence_cache_entries{")) {
              double now = Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
              totals.merge("entries", now - Objects.requireNonNullElse(lastSeen.put(node.name() + "entries", now), 0.0), Double::sum);
            }
        }
      } catch (Exception _) {}
    });
    for (; ; sleep(700)) { ClusterStatus now = get(cluster.admin().status(), 2000); if (now != null) { status = now; statusNanos = System.nanoTime(); } }
  }

  static double cpuSeconds(long pid) { return ProcessHandle.of(pid).flatMap(p -> p.info().totalCpuDuration()).map(d -> d.toMillis() / 1000.0).orElse(0.0); }

  static void tick() {
    Map<String, Double> before = new HashMap<>();
    long start = System.nanoTime();
    for (int n = 1; ; n++) {
      sleep((start + n * S - System.nanoTime()) / 1_000_000);
      StringBuilder line = new StringBuilder("  ");
      streams.forEach((name, s) -> {
        Second second = s.close();
        if (second.offered + second.ok + second.failures() > 0) line.append(String.format("%s %d/%d f%d %.0fms | ", name, second.ok, second.offered, second.failures(), second.p(99)));
      });
      if (n % 2 == 1) continue;
      for (LocalNode node : cluster.nodes()) node.pid().ifPresent(pid -> count(node.role().label(), "" + pid, cpuSeconds(pid)));
      try { // Time that the host took from this run's cores, which spoils its figures.
        List<String> lines = Files.readAllLines(Path.of("/proc/stat"));
        options.forEach((name, cores) -> { if (name.startsWith("cores-")) for (String core : cores.split(","))
          lines.stream().filter(l -> l.startsWith("cpu" + core + " ")).forEach(l -> count("steal", core, Long.parseLong(l.split(" ")[8]) / 100.0)); });
      } catch (IOException _) {}
      count("client", "", cpuSeconds(ProcessHandle.current().pid()));
      Map<String, Double> now = new HashMap<>(totals), was = before;
      java.util.function.ToDoubleFunction<String> rate = name -> (now.getOrDefault(name, 0.0) - was.getOrDefault(name, 0.0)) / 2;
      line.append(String.format("keys %.0f hit %.0f sto %.0f bak %.0f shed %.0f sw %.0f ho %.0fM | cpu s%.2f c%.2f k%.2f l%.2f lag %d", rate.applyAsDouble("reads"), rate.applyAsDouble("hits"), rate.applyAsDouble("storage_reads"),
          rate.applyAsDouble("backup_reads"), rate.applyAsDouble("shed"), rate.applyAsDouble("storage_writes"), rate.applyAsDouble("handover_bytes") / 1e6, rate.applyAsDouble("storage"), rate.applyAsDouble("cache"), rate.applyAsDouble("controller"), rate.applyAsDouble("client"),
          lagNanos.getAndSet(0) / 1_000_000));
      line.append(String.format(" steal %.2f", rate.applyAsDouble("steal")));
      before = now;
      ClusterStatus s = status;
      if (s != null) line.append(System.nanoTime() - statusNanos > 3 * S ? " | no status" : String.format(" | exp %d mv %d uns %d %s", s.expiredLeases(), s.moves(), s.unsettledRanges(),
          s.servers().stream().collect(Collectors.groupingBy(ClusterStatus.Server::state, TreeMap::new, Collectors.counting()))));
      say(line.toString());
    }
  }

  /** 500 moves a minute, of random ranges to random servers. */
  static void churn() {
    Semaphore open = new Semaphore(24);
    for (Random random = new Random(); ; sleep(120)) {
      List<ClusterStatus.Server> up = status == null ? List.of() : status.servers().stream().filter(s -> s.state() == ClusterStatus.State.UP).toList();
      if (churning && !up.isEmpty() && open.tryAcquire()) cluster.admin().move(random.nextLong(), up.get(random.nextInt(up.size())).name()).whenComplete((_, _) -> open.release());
    }
  }
}
