package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.PageValue;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.protocol.Trace;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Three servers, a, b and c, that speak the cache protocol over one shared table. At first a owns
 * every key. They grant any lease and recall only when told to, so a test can change a value behind
 * a client's back and see whether the client asks.
 */
final class FakeCluster {
  static final Duration LEASE = Duration.ofMillis(500);
  private static final int ROWS_PER_PAGE = 2;

  record Heard(String server, Request request) {}

  final SimWorld world = new SimWorld(1);
  final SimProcess app = world.process("app", Role.CLIENT);
  final List<Heard> heard = new ArrayList<>();
  final Map<String, Refusal> refusing = new LinkedHashMap<>();
  long spacingNanos;
  long loopDelayNanos;
  Duration refusalsTake = Duration.ZERO;
  Duration leaseTime = LEASE;
  boolean offersLeases;

  /** Writes are answered one after another, each so long after the last. */
  Duration writesTake = Duration.ZERO;

  private final List<CacheServer> servers = new ArrayList<>();
  private final Map<String, SimProcess> processes = new LinkedHashMap<>();
  private final List<Session> sessions = new ArrayList<>();
  private final TreeMap<Key, Versioned> table = new TreeMap<>();
  private final Map<Key, Long> changedNanos = new HashMap<>();

  /** These answer pings, but have heard of no map since the first. */
  final Set<String> drained = new HashSet<>();

  /** Their owner answers only clients that take them for crowded. */
  final Set<Key> crowded = new HashSet<>();

  private final RangeMap firstMap;
  private RangeMap map = RangeMap.EMPTY;
  private long lastVersion;
  private long lastRecall;
  private long writingUntilNanos;

  FakeCluster() {
    this(List.of("a", "b", "c"));
  }

  FakeCluster(List<String> names) {
    for (String name : names) {
      servers.add(new CacheServer(servers.size() + 1, name, SimWorld.addressOf(name)));
      start(name);
    }
    moveAllTo("a");
    firstMap = map;
  }

  /** From now on the map names only this new server. The others run on. */
  void replaceAllBy(String name) {
    CacheServer only =
        new CacheServer(servers.get(servers.size() - 1).id() + 1, name, SimWorld.addressOf(name));
    servers.clear();
    servers.add(only);
    start(name);
    moveAllTo(name);
  }

  void start(String name) {
    SimProcess process = world.process(name, Role.CACHE);
    processes.put(name, process);
    process.serve(CacheMessage.PROTOCOL, List.of(process.loop()), link -> new Session(name, link));
  }

  /** Wipes everything, so that versions and epochs start again from 1. */
  void makeAgain(String owner) {
    List.copyOf(processes.keySet()).forEach(this::start);
    sessions.clear();
    table.clear();
    lastVersion = 0;
    map = RangeMap.EMPTY;
    moveAllTo(owner);
  }

  private long trace() {
    return Trace.withSpacing(
        loopDelayNanos == 0 ? Trace.NONE : Trace.of(0, Trace.Wait.NOTHING, loopDelayNanos),
        spacingNanos);
  }

  SimProcess process(String name) {
    return processes.get(name);
  }

  /** A client that starts from a, and knows the map. */
  RangefenceClient client(UnaryOperator<ClientBuilder> setUp) {
    ClientBuilder builder = RangefenceClient.builder(List.of(SimWorld.addressOf("a")));
    RangefenceClient client = setUp.apply(builder.loop(app.loop()).network(app)).build();
    world.await(client.ready());
    return client;
  }

  /** A client that sees its loop only through a wrapper. */
  RangefenceClient clientOn(UnaryOperator<Loop> wrapper) {
    return client(builder -> builder.loop(wrapper.apply(app.loop())));
  }

  void moveAllTo(String name) {
    show(List.of(new MapUpdate.Span(Interval.ALL, idOf(name))));
  }

  /** Gives the key's position to {@code name}, and all else to a. */
  void moveOnly(Key key, String name) {
    long at = key.position();
    show(
        List.of(
            new MapUpdate.Span(new Interval(Long.MIN_VALUE, at - 1), idOf("a")),
            new MapUpdate.Span(Interval.at(at), idOf(name)),
            new MapUpdate.Span(new Interval(at + 1, Long.MAX_VALUE), idOf("a"))));
  }

  private long idOf(String name) {
    return servers.stream().filter(s -> s.name().equals(name)).findAny().orElseThrow().id();
  }

  private void show(List<MapUpdate.Span> all) {
    map = map.apply(new MapUpdate(0, map.epoch() + 1, servers, all, List.of()));
    sessions.forEach(session -> session.link.loop().execute(session::offerMap));
  }

  Version set(Key key, String value) {
    return set(key, Bytes.utf8(value));
  }

  void delete(Key key) {
    set(key, (Bytes) null);
  }

  private Version set(Key key, Bytes value) {
    Version version = new Version(++lastVersion);
    changedNanos.put(key, world.nowNanos());
    table.compute(key, (same, old) -> value == null ? null : new Versioned(value, version));
    return version;
  }

  Versioned get(Key key) {
    return table.getOrDefault(key, Versioned.ABSENT);
  }

  void recall(Key key) {
    recall(key, ++lastRecall);
  }

  void recall(Key key, long number) {
    Reply.Recall recall = new Reply.Recall(number, new int[] {key.hashCode()});
    for (Session session : sessions) {
      session.link.loop().execute(() -> session.link.send(++session.recalls, recall));
    }
  }

  /** Counts a recall as sent which never reaches the client's handler. */
  void loseRecall() {
    sessions.forEach(session -> session.recalls++);
  }

  <R extends Request> Stream<R> heard(Class<R> type) {
    return heard.stream().map(Heard::request).filter(type::isInstance).map(type::cast);
  }

  private final class Session implements Receiver<CacheMessage> {
    private final String name;
    private final Link<CacheMessage> link;
    private long awaitedEpoch = Long.MAX_VALUE;
    private long recalls;

    Session(String name, Link<CacheMessage> link) {
      this.name = name;
      this.link = link;
      sessions.add(this);
    }

    @Override
    public void onMessage(long call, CacheMessage message) {
      heard.add(new Heard(name, (Request) message));
      if (message instanceof Request.AwaitMap await) {
        awaitedEpoch = await.epoch();
        offerMap();
      } else if (message instanceof Request.Ping) {
        link.send(call, pong());
      } else if (refusing.containsKey(name) && !(message instanceof Request.Complaint)) {
        refuse(call);
      } else if (message instanceof Request.ReadWithPages mixed) {
        answerAll(call, mixed);
      } else if (message instanceof Request.Read read) {
        long trace = trace();
        // One reply a key, last key first: the client must put them in order.
        for (int i = read.asks().size() - 1; i >= 0; i--) {
          link.send(
              call,
              new Reply.Answers(
                  map.epoch(),
                  leaseTime.toNanos(),
                  spacingNanos > 0,
                  trace,
                  answer(read, i),
                  recalls,
                  0));
        }
      } else if (message instanceof Request.Reserve) {
        link.send(call, pong());
      } else if (message instanceof Request.Write write && !writesTake.isZero()) {
        writingUntilNanos = Math.max(writingUntilNanos, world.nowNanos()) + writesTake.toNanos();
        link.loop()
            .schedule(writingUntilNanos - world.nowNanos(), () -> link.send(call, write(write)));
      } else if (message instanceof Request.Write write) {
        link.send(call, write(write));
      } else if (message instanceof Request.Scan scan) {
        link.send(call, page(scan.after() == null ? table : table.tailMap(scan.after(), false)));
      }
    }

    private void answerAll(long call, Request.ReadWithPages mixed) {
      Map<Integer, Request.PageAsk> pages = new HashMap<>();
      mixed.pages().forEach(page -> pages.put(page.index(), page));
      for (int i = 0; i < mixed.read().asks().size(); i++) {
        AnswerBatch one =
            pages.containsKey(i) ? answer(mixed, pages.get(i)) : answer(mixed.read(), i);
        link.send(
            call,
            new Reply.Answers(
                map.epoch(), leaseTime.toNanos(), false, Trace.NONE, one, recalls, 0));
      }
    }

    private void refuse(long call) {
      Reply refusal = new Reply.Refused(refusing.get(name), ownMap().epoch());
      if (refusalsTake.isZero()) {
        link.send(call, refusal);
      } else {
        link.loop().schedule(refusalsTake, () -> link.send(call, refusal));
      }
    }

    private Reply pong() {
      ServerTime now = ServerTime.now(link.loop().clock());
      return new Reply.Pong(ownMap().epoch(), LEASE.toNanos(), now, recalls);
    }

    private RangeMap ownMap() {
      return drained.contains(name) ? firstMap : map;
    }

    void offerMap() {
      if (ownMap().epoch() > awaitedEpoch) {
        awaitedEpoch = Long.MAX_VALUE;
        link.send(new Reply.NewMap(ownMap().whole()));
      }
    }

    private boolean owns(Key key) {
      return map.ownerAt(key.position()).name().equals(name);
    }

    private AnswerBatch answer(Request.Read read, int index) {
      AnswerBatch one = new AnswerBatch(1);
      Key key = read.asks().key(index);
      boolean lease = offersLeases || read.asks().wantsLease(index);
      long version = get(key).version().value();
      long ageNanos = world.nowNanos() - changedNanos.getOrDefault(key, 0L);
      boolean inCrowd = read.asks().isCrowded(index);
      if (!owns(key) && !read.deputy() && !inCrowd) {
        return one.declined(index, Refusal.WRONG_OWNER);
      } else if (crowded.contains(key) && !read.deputy() && !inCrowd) {
        return one.declined(index, Refusal.CROWDED);
      } else if (version == 0) {
        return one.absent(index, lease, ageNanos);
      } else if (read.smallOnly()
          && version != read.asks().heldVersion(index)
          && get(key).length() >= Request.Read.LARGE_BYTES) {
        return one.large(index, get(key).length());
      }
      return version == read.asks().heldVersion(index)
          ? one.unchanged(index, lease, ageNanos)
          : one.found(index, lease, ageNanos, version, get(key).value());
    }

    private AnswerBatch answer(Request.ReadWithPages mixed, Request.PageAsk ask) {
      Request.Read read = mixed.read();
      AnswerBatch one = new AnswerBatch(1);
      PageRequest page = ask.in(read);
      Prefix prefix = page.prefix();
      if (!owns(prefix.asKey()) && !read.deputy()) {
        return one.declined(ask.index(), Refusal.WRONG_OWNER);
      }
      long sinceNanos =
          changedNanos.keySet().stream()
              .filter(prefix::matches)
              .mapToLong(changedNanos::get)
              .max()
              .orElse(0);
      long ageNanos = world.nowNanos() - sinceNanos;
      Bytes value = list(page);
      long digest = PageValue.digest(value, mixed.secret()).value();
      boolean lease = page.after() == null && read.asks().wantsLease(ask.index());
      return digest == read.asks().heldVersion(ask.index())
          ? one.unchanged(ask.index(), lease, ageNanos)
          : one.found(ask.index(), lease, ageNanos, digest, value);
    }

    private Reply write(Request.Write write) {
      Transaction transaction = write.transaction();
      if (!owns(transaction.anyKey())) {
        return new Reply.Refused(Refusal.WRONG_OWNER, map.epoch());
      }
      for (Transaction.KeyCheck check : transaction.keyChecks()) {
        Version current = get(check.key()).version();
        if (!check.condition().allows(current)) {
          return new Reply.Conflict(check.key(), current);
        }
      }
      Version version = Version.ABSENT;
      for (Change change : transaction.changes()) {
        version = set(change.key(), change.value());
      }
      return new Reply.Committed(version, List.of());
    }

    private Bytes list(PageRequest page) {
      List<Reply.ListedKey> keys =
          table.keySet().stream()
              .filter(page.prefix()::matches)
              .filter(key -> page.after() == null || key.compareTo(page.after()) > 0)
              .map(key -> new Reply.ListedKey(key, get(key).version()))
              .toList();
      int count = Math.min(page.limit(), keys.size());
      return PageValue.of(page.prefix(), keys.subList(0, count), count < keys.size());
    }

    private Reply page(Map<Key, Versioned> rest) {
      List<Reply.Row> rows = new ArrayList<>();
      rest.forEach((key, found) -> rows.add(new Reply.Row(key, found.version(), found.value())));
      int count = Math.min(ROWS_PER_PAGE, rows.size());
      return new Reply.Page(rows.subList(0, count), count < rows.size());
    }
  }
}
