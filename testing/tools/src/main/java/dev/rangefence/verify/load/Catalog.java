package dev.rangefence.verify.load;

import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.verify.history.RecordedBatch;
import dev.rangefence.verify.history.Recorder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of a load that needs promise 5: a few schemas, each under a tag, whose tables are
 * created, renamed, dropped and listed. There are so few names that these race all the time.
 */
final class Catalog {
  private static final int SCHEMAS = 6;
  private static final int TABLES = 4;
  private static final int VALUE_BYTES = 60;

  private record Schema(Key key, Prefix prefix, List<Key> tables) {
    static Schema tagged(String tag) {
      String prefix = tag + "/table/";
      List<Key> tables = IntStream.range(0, TABLES).mapToObj(i -> Key.of(prefix + i)).toList();
      return new Schema(Key.of(tag), Prefix.of(prefix), tables);
    }

    List<Key> all() {
      return Stream.concat(Stream.of(key), tables.stream()).toList();
    }
  }

  private final Load load;
  private final List<Schema> schemas;
  private final SplittableRandom random;

  Catalog(Load load, String keyPrefix, SplittableRandom random) {
    this.load = load;
    this.random = random;
    schemas =
        IntStream.range(0, SCHEMAS)
            .mapToObj(i -> Schema.tagged("{" + keyPrefix + "schema-" + i + "}"))
            .toList();
  }

  /** One read: of a schema's keys, of those of two schemas, or of a listing. */
  void browse(RecordedClient sender) {
    Schema schema = anySchema();
    switch (random.nextInt(3)) {
      case 0 -> load.read(sender, schema.all());
      case 1 ->
          load.read(
              sender, Stream.concat(schema.all().stream(), anySchema().all().stream()).toList());
      default -> list(sender, schema);
    }
  }

  /** A read in steps, in which what {@code start} holds decides which schema is listed and read. */
  void follow(RecordedClient sender, Key start) {
    int limit = 1 + random.nextInt(TABLES);
    load.readInSteps(
        sender,
        List.of(start),
        view ->
            view.read(List.of(start))
                .thenCompose(found -> {
                  Schema schema =
                      schemas.get(Math.floorMod(found.getFirst().version().value(), SCHEMAS));
                  return pages(
                          ListCursor.of(schema.prefix).limit(limit),
                          cursor -> view.list(cursor, schema.tables))
                      .thenCompose(_ -> view.read(schema.all()));
                }));
  }

  /** One batch, whose keys are read back at once if it commits. */
  void change(RecordedClient sender) {
    Schema schema = anySchema();
    int index = random.nextInt(TABLES);
    Key table = schema.tables.get(index);
    Key other = schema.tables.get((index + 1 + random.nextInt(TABLES - 1)) % TABLES);
    RecordedBatch batch = sender.newBatch();
    CompletableFuture<RecordedBatch> prepared =
        switch (random.nextInt(8)) {
          case 0 -> ready(batch.put(schema.key, VALUE_BYTES).put(table, VALUE_BYTES).delete(other));
          case 1 -> ready(batch.check(table, Condition.ifPresent()).delete(table).delete(other));
          case 2 -> ready(batch.checkEmpty(schema.prefix, schema.tables).delete(schema.key));
          case 3 -> list(sender, schema).thenApply(pages -> dropEveryTable(batch, schema, pages));
          case 4, 5 -> asItIs(sender, batch, schema.key).thenApply(it -> create(it, table));
          default -> asItIs(sender, batch, other).thenApply(it -> create(it.delete(other), table));
        };
    RecordedClient witness = load.anyClient();
    prepared
        .thenCompose(filled -> load.commit(sender, filled))
        .thenAccept(outcome -> {
          if (outcome instanceof BatchOutcome.Committed) {
            load.read(witness, schema.all());
          }
        });
  }

  private static CompletableFuture<RecordedBatch> ready(RecordedBatch batch) {
    return CompletableFuture.completedFuture(batch);
  }

  /** Reads {@code key}, and makes the batch depend on its staying as it was. */
  private CompletableFuture<RecordedBatch> asItIs(
      RecordedClient sender, RecordedBatch batch, Key key) {
    return load.read(sender, List.of(key))
        .thenApply(found -> batch.check(key, Recorder.conditionOn(found.getFirst())));
  }

  private static RecordedBatch create(RecordedBatch batch, Key table) {
    return batch.check(table, Condition.ifAbsent()).put(table, VALUE_BYTES);
  }

  private static RecordedBatch dropEveryTable(
      RecordedBatch batch, Schema schema, List<Listing> pages) {
    pages.forEach(page -> page.keys().forEach(batch::delete));
    return batch.checkUnchanged(pages, schema.tables).put(schema.key, VALUE_BYTES);
  }

  /** Lists a schema's tables. Each page is an instant of its own. */
  private CompletableFuture<List<Listing>> list(RecordedClient sender, Schema schema) {
    return pages(
        ListCursor.of(schema.prefix).limit(1 + random.nextInt(TABLES)),
        cursor -> load.watchRead(schema.tables, () -> sender.list(cursor, schema.tables)));
  }

  private static CompletableFuture<List<Listing>> pages(
      ListCursor cursor, Function<ListCursor, CompletableFuture<Listing>> fetch) {
    return fetch
        .apply(cursor)
        .thenCompose(page ->
            page.next()
                .map(next -> pages(next, fetch))
                .orElseGet(() -> CompletableFuture.completedFuture(List.of()))
                .thenApply(rest -> Stream.concat(Stream.of(page), rest.stream()).toList()));
  }

  private Schema anySchema() {
    return schemas.get(random.nextInt(SCHEMAS));
  }
}
