package example;

import static dev.rangefence.client.Condition.ifAbsent;
import static dev.rangefence.client.Condition.ifPresent;
import static dev.rangefence.client.Condition.ifVersion;
import static example.Names.checked;

import dev.rangefence.client.Batch;
import dev.rangefence.client.ConflictException;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Schemas, their tables, and the {@link Groups} that may read each table. It keeps no state of its
 * own, so any number of processes can serve one catalog.
 *
 * <pre>
 * {CATALOG}/schema/SCHEMA
 * {CATALOG}/table/SCHEMA/TABLE   the table's id, which a rename keeps
 * {CATALOG}/grant/ID/GROUP
 * {CATALOG}/by/GROUP/ID          the same grants, by group
 * {CATALOG}/dropped/ID           a dropped table, until its grants have gone too
 * </pre>
 *
 * <p>A change returns false, having done nothing, if what it needs was not so or a rival changed it
 * first. It throws if it was refused, or if its outcome is unknown.
 */
public final class Catalog {
  /** Each has two keys. */
  private static final int GRANTS_PER_BATCH = 500;

  private final RangefenceClient client;
  private final String tag;

  public Catalog(RangefenceClient client, String name) {
    this.client = client;
    this.tag = "{" + checked(name) + "}";
  }

  public boolean createSchema(String schema) throws WriteException {
    Key key = schemaKey(schema);
    return commit(new Batch().check(key, ifAbsent()).put(key, Bytes.EMPTY));
  }

  /** Drops a schema only if it has no table. */
  public boolean dropSchema(String schema) throws WriteException {
    Key key = schemaKey(schema);
    return commit(new Batch().check(key, ifPresent()).checkEmpty(tablesOf(schema)).delete(key));
  }

  /** A fresh id keeps the table from inheriting anything from an earlier one of its name. */
  public boolean createTable(String schema, String table) throws WriteException {
    Key key = tableKey(schema, table);
    return commit(
        new Batch()
            .check(schemaKey(schema), ifPresent())
            .check(key, ifAbsent())
            .put(key, Bytes.utf8(UUID.randomUUID().toString())));
  }

  public boolean renameTable(String schema, String from, String to) throws WriteException {
    Key oldKey = tableKey(schema, from);
    Key newKey = tableKey(schema, to);
    Versioned id = client.get(oldKey);
    return id.found()
        && commit(
            new Batch()
                .check(oldKey, ifVersion(id.version()))
                .check(newKey, ifAbsent())
                .delete(oldKey)
                .put(newKey, id.value()));
  }

  /**
   * Drops a table, and then its grants, which may be too many for one batch. They count for nothing
   * once the table has gone, and no new one can be made.
   */
  public boolean dropTable(String schema, String table) throws WriteException {
    Key key = tableKey(schema, table);
    Versioned id = client.get(key);
    if (!id.found()
        || !commit(
            new Batch()
                .check(key, ifVersion(id.version()))
                .delete(key)
                .put(droppedKey(id), Bytes.EMPTY))) {
      return false;
    }
    ListCursor some = ListCursor.of(grantsOn(id)).limit(GRANTS_PER_BATCH);
    for (List<String> groups = client.listPage(some).names();
        !groups.isEmpty();
        groups = client.listPage(some).names()) {
      Batch batch = new Batch();
      groups.forEach(group -> batch.delete(grantKey(id, group)).delete(indexKey(id, group)));
      client.commit(batch);
    }
    client.delete(droppedKey(id));
    return true;
  }

  /** The names of a schema's tables, in order and as of one instant. */
  public List<String> listTables(String schema) {
    return client.snapshot(view -> Names.in(view, List.of(tablesOf(schema))));
  }

  /** Whoever decides on a grant reads this first. Each revocation changes it. */
  public Version tableVersion(String schema, String table) {
    return client.get(tableKey(schema, table)).version();
  }

  /**
   * Takes the {@link #tableVersion} that the decision rests on, so that no delay or repeat of this
   * call can undo a revocation. A version that was read here could be the revocation's own.
   */
  public boolean grant(String schema, String table, String group, Version seen)
      throws WriteException {
    Key key = tableKey(schema, table);
    Versioned id = client.get(key);
    return id.found()
        && id.version().equals(seen)
        && commit(
            new Batch()
                .check(key, ifVersion(seen))
                .put(grantKey(id, group), Bytes.EMPTY)
                .put(indexKey(id, group), Bytes.EMPTY));
  }

  /** It writes the table again, so that a grant that is still on its way meets a conflict. */
  public boolean revoke(String schema, String table, String group) throws WriteException {
    Key key = tableKey(schema, table);
    Versioned id = client.get(key);
    return id.found()
        && commit(
            new Batch()
                .check(key, ifVersion(id.version()))
                .put(key, id.value())
                .delete(grantKey(id, group))
                .delete(indexKey(id, group)));
  }

  /** Whether, at one instant during this call, the user was in a group that had a grant. */
  public boolean mayRead(String user, String schema, String table) {
    Key key = tableKey(schema, table);
    return client.snapshot(view -> {
      // These travel beside the groups, and are at hand when they are asked for again.
      view.getAsync(key).thenCompose(id -> view.listAsync(grantsOn(id)));
      Set<String> groups = Groups.above(view, user);
      Versioned id = view.get(key);
      return id.found()
          && Names.in(view, List.of(grantsOn(id))).stream().anyMatch(groups::contains);
    });
  }

  /** The ids of all the tables that the user may read, as of one instant. */
  public Set<String> readableBy(String user) {
    return client.snapshot(view -> {
      List<Prefix> grants = Groups.above(view, user).stream().map(this::grantsTo).toList();
      Set<String> ids = new HashSet<>(Names.in(view, grants));
      Names.in(view, List.of(dropped())).forEach(ids::remove);
      return Set.copyOf(ids);
    });
  }

  private boolean commit(Batch batch) throws WriteException {
    return commit(client, batch);
  }

  static boolean commit(RangefenceClient client, Batch batch) throws WriteException {
    try {
      client.commit(batch);
      return true;
    } catch (ConflictException e) {
      return false;
    }
  }

  private Key schemaKey(String schema) {
    return Key.of(tag + "/schema/" + checked(schema));
  }

  private Prefix tablesOf(String schema) {
    return Prefix.of(tag + "/table/" + checked(schema) + "/");
  }

  private Key tableKey(String schema, String table) {
    return Names.keyOf(tablesOf(schema), table);
  }

  private Prefix dropped() {
    return Prefix.of(tag + "/dropped/");
  }

  private Key droppedKey(Versioned id) {
    return Names.keyOf(dropped(), id.value().toUtf8());
  }

  private Prefix grantsOn(Versioned id) {
    return Prefix.of(tag + "/grant/" + id.value().toUtf8() + "/");
  }

  private Key grantKey(Versioned id, String group) {
    return Names.keyOf(grantsOn(id), group);
  }

  private Prefix grantsTo(String group) {
    return Prefix.of(tag + "/by/" + checked(group) + "/");
  }

  private Key indexKey(Versioned id, String group) {
    return Names.keyOf(grantsTo(group), id.value().toUtf8());
  }
}
