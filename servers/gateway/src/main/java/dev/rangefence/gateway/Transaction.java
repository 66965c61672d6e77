package dev.rangefence.gateway;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Right;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one connection has watched, and what it has queued since {@code MULTI}.
 *
 * <p>Clients send a whole transaction before they read its first reply. So any of its commands that
 * fails, a {@code WATCH} or the {@code MULTI} included, makes the {@code EXEC} fail too.
 *
 * <p>A transaction can stay open for longer than its user keeps a right. So {@code EXEC} checks the
 * rights to all that is queued and watched once more.
 */
final class Transaction {
  private static final int MAX_COMMANDS = 8192;
  private static final int COMMAND_OVERHEAD_BYTES = 160;
  private static final String MAY_HAVE_RUN =
      "EXEC without MULTI: if it was sent on a connection that broke, it may have been applied";

  /** The objects that stand for one key in a command, a listing or a reply. */
  private static final int KEY_OVERHEAD_BYTES = 96;

  private final LoopContext context;
  private final MemoryPool.Account memory;
  private final KeyReads reads;
  private final Caller caller;
  private final Trail trail;
  private final LostMulti lostMulti;
  private final List<DataCommand> queued = new ArrayList<>();
  private final Map<Key, Version> watchedKeys = new LinkedHashMap<>();
  private final Map<Key, Version> stamps = new LinkedHashMap<>();
  private final Map<Prefix, Listing> watchedPrefixes = new LinkedHashMap<>();
  private final Set<Key> keysUnderWatchedPrefixes = new HashSet<>();
  private long heldBytes;
  private long hash;

  /** Stands for only the names of the same commands. */
  private long outline;

  /** Whether a command's words or a watch are missing, which its resend may bring. */
  private boolean incomplete;

  private boolean open;
  private boolean broken;
  private boolean sawAChange;

  /** The keys and prefixes whose watches got no answer from the cluster. */
  private final Set<Key> failedWatches = new HashSet<>();

  /** Whether the client had been sent those failures before it began the transaction. */
  private boolean toldOfFailedWatches;

  private boolean multiFailed;
  private boolean openedWithoutLogin;
  private boolean toldOfNoLogin;

  /** Whether the client may have begun its first transaction on an earlier connection. */
  private boolean mayBeResumed = true;

  /** The ids of the marks that were there at its first watch. */
  private @Nullable Set<String> olderMarks;

  /** Whether the client has not waited for the reply to {@code MULTI}, and may send it again. */
  private boolean pipelined;

  Transaction(LoopContext context, MemoryPool.Account memory, KeyReads reads, Caller caller) {
    this.reads = reads;
    this.context = context;
    this.memory = memory;
    this.caller = caller;
    this.trail = new Trail(context.marks(), caller);
    this.lostMulti = new LostMulti(context, caller);
  }

  LostMulti lostMulti() {
    return lostMulti;
  }

  /** The client may get no further reply, and may go on with the transaction elsewhere. */
  void noticeBreak() {
    List<Long> tags =
        DataCommand.writtenKeys(queued).stream().map(Key::position).distinct().toList();
    if (tags.size() == 1) {
      trail.narrowMulti(tags.getFirst());
    }
    trail.onBreak();
  }

  /** The client has closed as one does that has had all its replies. */
  void noticeDone() {
    trail.onPromptClose();
  }

  boolean isPipelined() {
    return pipelined;
  }

  /** Whether commands are being queued. */
  boolean isOpen() {
    return open;
  }

  boolean writes() {
    return queued.stream().anyMatch(DataCommand.Write.class::isInstance);
  }

  /** Whether the client relies on state that it would lose with this connection. */
  boolean isUnderWay() {
    return open || broken || isWatching() || !failedWatches.isEmpty();
  }

  /** Every reply so far has left, so what arrives from now on may be in answer to them. */
  void noticeAllTold() {
    toldOfFailedWatches |= !open && !failedWatches.isEmpty();
    if (toldOfFailedWatches && caller.throwsOnFailure()) {
      failedWatches.clear();
    }
    toldOfNoLogin = openedWithoutLogin;
  }

  /**
   * What one login has begun, another does not finish. But a client that logs in because its {@code
   * MULTI} was told to has begun nothing.
   */
  void noticeOtherLogin() {
    if (toldOfNoLogin && !isWatching()) {
      clear();
    } else {
      broken = isUnderWay();
    }
  }

  /** Hears of each command that was turned down. */
  void noticeFailure(Command command, boolean loggedIn) {
    switch (command.keyword(0)) {
      case "MULTI" -> {
        multiFailed |= !open;
        openedWithoutLogin |= !open && !loggedIn;
        open = true;
        broken = true;
      }
      case "WATCH", "RF.WATCH" -> {
        broken = true;
        incomplete = true;
      }
      case "DISCARD" -> {
        if (command.size() > 1 || command.dropped() != null) {
          broken |= open; // As in Redis, the commands after it are still held back.
        } else if (open) {
          clear();
        }
      }
      case "EXEC" -> {
        if (open) {
          endExec(false);
        }
      }
      default -> broken |= open;
    }
  }

  /**
   * Returns the same read, which also tells the watches what it saw. A watched prefix under which a
   * key is created and deleted has its first keys again. That is harmless unless this connection
   * saw the key in between.
   */
  DataCommand.Read noticing(DataCommand.Read read) {
    if (!isWatching()) {
      return read;
    }
    return new DataCommand.Read(
        read.keys(),
        read.showsValues(),
        answers -> {
          for (int i = 0; i < answers.size(); i++) {
            noticeKey(read.keys().get(i), answers.version(i));
          }
          return read.reply().apply(answers);
        });
  }

  /** As {@link #noticing}, for the keys that a listing showed. */
  void noticeListing(Listing page) {
    if (isWatching()) {
      page.items().forEach(item -> noticeKey(item.key(), item.version()));
    }
  }

  private boolean isWatching() {
    return !watchedKeys.isEmpty() || !watchedPrefixes.isEmpty();
  }

  private void noticeKey(Key key, Version seen) {
    Version watched = watchedKeys.get(key);
    sawAChange |= watched != null && !watched.equals(seen);
    sawAChange |=
        !seen.isAbsent()
            && !keysUnderWatchedPrefixes.contains(key)
            && watchedPrefixes.keySet().stream().anyMatch(prefix -> prefix.matches(key));
  }

  /** Hears, before a {@code MULTI} starts, whether an {@code EXEC} has arrived behind it. */
  void expectMulti(boolean withItsEnd) {
    pipelined = open ? pipelined : withItsEnd;
  }

  /** More has arrived behind a {@code MULTI} that is only now being answered. */
  void noticePipeline() {
    pipelined = true;
  }

  CompletableFuture<Resp> multi(Duration timeout) {
    requireClosed("MULTI");
    open = true;
    lostMulti.ruleOut();
    if (pipelined) {
      return CompletableFuture.completedFuture(Resp.Status.OK);
    }
    // After an error, Lettuce would never end this transaction. The mark's beats try again.
    return trail
        .markMulti(context.clock().nanos() + timeout.toNanos())
        .handle((_, _) -> Resp.Status.OK);
  }

  /** Stands for the commands with keys since {@code MULTI}, even those that were turned down. */
  long hash() {
    return hash;
  }

  /** As {@link #hash}, but never 0, with which a mark would concern every transaction. */
  long scope() {
    return hash == 0 ? 1 : hash;
  }

  /** The scope of the mark that it leaves if it fails, and is incomplete. */
  long roughScope() {
    return outline == 0 ? -1 : outline;
  }

  /** Hears of each command with keys since {@code MULTI}, before any check can turn it down. */
  void expectQueued(Command command) {
    hash = Resends.hash(hash, command);
    outline = outline * Integer.MAX_VALUE + command.keyword(0).hashCode();
    incomplete |= command.dropped() != null;
  }

  Resp queue(DataCommand command, long bytes) {
    if (multiFailed) {
      throw new BadCommand("ERR the MULTI before this command was turned down: send DISCARD");
    } else if (queued.size() == MAX_COMMANDS) {
      throw new BadCommand("ERR a transaction has too many commands; the limit is " + MAX_COMMANDS);
    }
    hold(bytes + COMMAND_OVERHEAD_BYTES + (long) KEY_OVERHEAD_BYTES * command.maxKeys());
    queued.add(command);
    return new Resp.Status("QUEUED");
  }

  CompletableFuture<Resp> watch(Command command, Duration timeout) {
    requireClosed("WATCH");
    List<Key> keys = command.keys();
    List<Key> added =
        keys.stream().distinct().filter(key -> !watchedKeys.containsKey(key)).toList();
    if (watchedKeys.size() + added.size() > Limits.MAX_BATCH_KEYS) {
      throw new BadCommand("ERR too many keys are watched; the limit is " + Limits.MAX_BATCH_KEYS);
    }
    hold(added.stream().mapToLong(key -> key.length() + COMMAND_OVERHEAD_BYTES).sum());
    long deadlineNanos = context.clock().nanos() + timeout.toNanos();
    return reads
        .versions(
            keys,
            deadlineNanos,
            (key, version) -> {
              noticeKey(key, version);
              watchedKeys.putIfAbsent(key, version);
            })
        .thenCompose(_ ->
            Probes.stamps(
                context,
                added.stream().filter(key -> Version.ABSENT.equals(watchedKeys.get(key))).toList(),
                deadlineNanos))
        .thenAccept(stamps::putAll)
        .thenCompose(_ -> markWatches(deadlineNanos))
        .handle((_, failure) -> {
          if (failure == null) {
            noticeWatchedAgain(keys);
            return Resp.Status.OK;
          }
          added.forEach(watchedKeys::remove);
          added.forEach(stamps::remove);
          return failWatch(keys, failure);
        });
  }

  /** A client that has read the error, and watches the same again, has started over. */
  private void noticeWatchedAgain(List<Key> keys) {
    if (toldOfFailedWatches) {
      keys.forEach(failedWatches::remove);
    }
  }

  private Resp failWatch(List<Key> keys, Throwable failure) {
    failedWatches.addAll(keys);
    broken |= failedWatches.size() > Limits.MAX_BATCH_KEYS;
    if (broken) {
      incomplete = true;
      failedWatches.clear();
    }
    toldOfFailedWatches = false;
    return Failures.ofRead(failure);
  }

  /**
   * A client that has read the error may have put the connection back into a pool, with no {@code
   * UNWATCH}. A later transaction under other tags is then another user's.
   */
  private boolean restsOnAFailedWatch() {
    Set<Long> tags = failedWatches.stream().map(Key::position).collect(Collectors.toSet());
    return !tags.isEmpty()
        && (!toldOfFailedWatches
            || Stream.concat(
                    watchedKeys.keySet().stream(),
                    queued.stream().flatMap(command -> command.keys().stream()))
                .anyMatch(key -> tags.contains(key.position())));
  }

  /** {@code RF.WATCH prefix} answers with the very keys that must then stay as they are. */
  CompletableFuture<Resp> watchPrefix(Command command, Duration timeout) {
    requireClosed("RF.WATCH");
    Prefix prefix = command.prefix(1);
    boolean isNew = !watchedPrefixes.containsKey(prefix);
    if (isNew && watchedPrefixes.size() == Limits.MAX_BATCH_PREFIXES) {
      throw new BadCommand(
          "ERR too many prefixes are watched; the limit is " + Limits.MAX_BATCH_PREFIXES);
    }
    long deadlineNanos = context.clock().nanos() + timeout.toNanos();
    return context
        .client()
        .listAsync(ListCursor.of(prefix), timeout)
        .thenApply(page -> watch(prefix, page))
        .thenCompose(reply -> markWatches(deadlineNanos).thenApply(_ -> reply))
        .thenApply(reply -> {
          noticeWatchedAgain(List.of(prefix.asKey()));
          return reply;
        })
        .exceptionally(failure -> {
          if (isNew) {
            watchedPrefixes.remove(prefix);
          }
          return failWatch(List.of(prefix.asKey()), failure);
        });
  }

  private CompletableFuture<Void> markWatches(long deadlineNanos) {
    if (olderMarks == null && mayRestOnALostWatch()) {
      return context
          .marks()
          .read(caller, Marks.Kind.WATCH, deadlineNanos)
          .thenCompose(marks -> {
            olderMarks = Set.copyOf(marks.keySet());
            return markWatches(deadlineNanos);
          });
    }
    return trail.markWatches(watches(), deadlineNanos);
  }

  private boolean mayRestOnALostWatch() {
    return mayBeResumed && caller.mayGoOnAfterABreak();
  }

  private Watches watches() {
    return new Watches(Map.copyOf(watchedKeys), Map.copyOf(stamps), Map.copyOf(watchedPrefixes));
  }

  private Resp watch(Prefix prefix, Listing page) {
    Resp keys = DataCommands.keysOf(page);
    if (page.next().isPresent()) {
      return breakWith(
          new Resp.Problem(
              "ERR the prefix has too many keys to watch; the limit is "
                  + Limits.MAX_KEYS_PER_PAGE));
    }
    noticeListing(page);
    Listing earlier = watchedPrefixes.get(prefix);
    if (earlier != null) {
      sawAChange |= !earlier.items().equals(page.items());
    } else if (tryHold(keys.maxBytes() + (long) KEY_OVERHEAD_BYTES * page.items().size())) {
      watchedPrefixes.put(prefix, page);
      keysUnderWatchedPrefixes.addAll(page.keys());
    } else {
      return breakWith(Failures.unavailable("the gateway has no memory left for transactions"));
    }
    return keys;
  }

  Resp unwatch() {
    if (open) {
      return queue(new DataCommand.Answered(Resp.Status.OK), 0);
    }
    clear();
    return Resp.Status.OK;
  }

  Resp discard() {
    requireOpen("DISCARD");
    clear();
    return Resp.Status.OK;
  }

  CompletableFuture<Resp> exec(Conversation from, Duration timeout) {
    requireOpen("EXEC");
    if (broken || restsOnAFailedWatch()) {
      throw new BadCommand("EXECABORT Transaction discarded because of previous errors.");
    }
    requireRights(from);
    CompletableFuture<Resp> reply =
        writes()
            ? from.lastWrites()
                .run(DataCommand.writtenKeys(queued), unchanged -> run(from, unchanged, timeout))
            : run(from, Watches.NONE, timeout);
    return reply.whenComplete((answer, _) -> endExec(answer instanceof Resp.Array));
  }

  private void endExec(boolean applied) {
    if (!applied && (pipelined || writes()) && caller.isLibraryThatMayGoOn()) {
      long scope = incomplete || !failedWatches.isEmpty() ? roughScope() : scope();
      trail.onFailedExec(scope, pipelined);
    }
    clear();
  }

  /** The client has said that it is leaving. */
  void quit() {
    trail.forgetFailure();
    clear();
  }

  private CompletableFuture<Resp> run(Conversation from, Watches unchanged, Duration timeout) {
    Watches own = watches();
    List<DataCommand> commands = List.copyOf(queued);
    BiFunction<Watches, Duration, CompletableFuture<Resp>> run =
        (watches, time) ->
            watches.agreeWith(unchanged)
                ? new Execution(from, commands, watches.plus(unchanged), time).start()
                : CompletableFuture.completedFuture(new Resp.NullArray());
    if (sawAChange) {
      return CompletableFuture.completedFuture(new Resp.NullArray());
    } else if (mayRestOnALostWatch()) {
      return new LostWatches(from, olderMarks, own, commands, timeout, run).start();
    }
    return run.apply(own, timeout);
  }

  /** A library sends a whole transaction again only as a pipeline, and with no watch before it. */
  boolean couldBeResent() {
    return pipelined && !isWatching();
  }

  private void requireRights(Conversation from) {
    watchedKeys.keySet().forEach(key -> from.require(Right.READ, key));
    watchedPrefixes.keySet().forEach(prefix -> from.require(Right.READ, prefix.asKey()));
    for (DataCommand command : queued) {
      Right right = command instanceof DataCommand.Write ? Right.WRITE : Right.READ;
      command.keys().forEach(key -> from.require(right, key));
    }
  }

  void clear() {
    trail.onEnd();
    mayBeResumed = false;
    hash = 0;
    outline = 0;
    incomplete = false;
    forget();
  }

  private void forget() {
    queued.clear();
    watchedKeys.clear();
    stamps.clear();
    failedWatches.clear();
    watchedPrefixes.clear();
    keysUnderWatchedPrefixes.clear();
    memory.release(heldBytes);
    heldBytes = 0;
    open = false;
    broken = false;
    sawAChange = false;
    toldOfFailedWatches = false;
    multiFailed = false;
    openedWithoutLogin = false;
    toldOfNoLogin = false;
  }

  /** Gives its memory back, and has the next {@code EXEC} fail. */
  void shed() {
    if (heldBytes > 0) {
      boolean wasOpen = open;
      forget();
      open = wasOpen;
      broken = true;
      incomplete = true;
    }
  }

  private Resp breakWith(Resp.Problem problem) {
    broken = true;
    incomplete = true;
    return problem;
  }

  private void hold(long bytes) {
    if (!tryHold(bytes)) {
      throw new BadCommand("ERR the gateway has no memory left for transactions");
    }
  }

  private boolean tryHold(long bytes) {
    boolean taken = memory.tryTake(bytes);
    heldBytes += taken ? bytes : 0;
    return taken;
  }

  private void requireOpen(String command) {
    if (!open) {
      // The first attempt's reply may have been lost, and an ERR would say that nothing ran.
      boolean mayHaveRun = command.equals("EXEC") && mayBeResumed && caller.isLibraryThatMayGoOn();
      lostMulti.ruleOut();
      if (mayHaveRun) {
        throw new BadCommand(Failures.unknown(MAY_HAVE_RUN).text());
      }
      throw new BadCommand("ERR " + command + " without MULTI");
    }
  }

  private void requireClosed(String command) {
    if (open) {
      throw new BadCommand("ERR " + command + " inside MULTI is not allowed");
    }
  }
}
