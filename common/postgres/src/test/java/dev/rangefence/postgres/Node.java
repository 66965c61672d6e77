package dev.rangefence.postgres;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Loops;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's store, for tests that play the controller themselves. */
final class Node implements AutoCloseable {
  static final Token TOKEN = new Token(5);
  static final WriteResult APPLIED = new WriteResult.Applied();

  final PostgresStorage storage;
  final RestorableStore store;
  private final Loops loops = new Loops("test", 1);
  private final Loop loop = loops.next();

  Node(String url) {
    this(url, "alpha");
  }

  Node(String url, String cluster) {
    this(PostgresStorage.connect(url, null, cluster));
  }

  Node(PostgresStorage started) {
    storage = started;
    store = (RestorableStore) storage.open(loop);
  }

  InstallResult install(Token token) {
    return await(s -> s.install(Interval.ALL, token, HolderId.NOBODY));
  }

  WriteResult write(String key, int sequence, @Nullable String value) {
    return startWrite(key, sequence, value).join();
  }

  CompletableFuture<WriteResult> startWrite(String key, int sequence, @Nullable String value) {
    Bytes bytes = value == null ? null : Bytes.utf8(value);
    return start(s -> s.write(Key.of(key), Version.of(TOKEN, sequence), bytes));
  }

  @Nullable String read(String key) {
    Stored stored = await(s -> s.read(Key.of(key)));
    return stored.value() == null ? null : stored.value().toUtf8();
  }

  /** Looks until a server answers: the first look after a restart finds a dead connection. */
  Sighting look() {
    Sighting seen = await(RestorableStore::look);
    while (seen instanceof Sighting.Unreachable) {
      Servers.pause();
      seen = await(RestorableStore::look);
    }
    return seen;
  }

  Instance instance() {
    return (Instance) look();
  }

  /** Opens the gate to whatever runs now, as the controller does after a plain restart. */
  void admit() {
    store.gate().follow(new Ruling.Open(instance().id(), store.gate().level()));
  }

  <T> T await(Function<RestorableStore, CompletableFuture<T>> call) {
    return start(call).join();
  }

  <T> CompletableFuture<T> start(Function<RestorableStore, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(store).thenComposeAsync(call, loop);
  }

  @Override
  public void close() {
    storage.close();
    loops.close();
  }
}
