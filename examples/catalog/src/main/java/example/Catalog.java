package example;

import static dev.rangefence.client.Condition.ifAbsent;
import static dev.rangefence.client.Condition.ifPresent;
import static dev.rangefence.client.Condition.ifVersion;

import dev.rangefence.client.Batch;
import dev.rangefence.client.ConflictException;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Schemas, their tables, and the groups that may read each table. It keeps no state of its own, so
 * any number of processes can serve one catalog.
 *
 * <pre>
 * {CATALOG}/schema/SCHEMA
 * {CATALOG}/table/SCHEMA/TABLE   the table's id, which a rename keeps
 * {CATALOG}/grant/ID/GROUP
 * {USER}/group/GROUP
 * {USER}/left                    the group that the user last left
 * </pre>
 *
 * <p>A change returns false, having done nothing, if what it needs was not so or a rival changed it
 * first. It throws if it was refused, or if its outcome is unknown.
 */
public final class Catalog {
  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,128}");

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
   * Drops a table, and then its grants, which may be too many for one batch. Nothing leads to them
   * once the table has gone, and no new one can be made.
   */
  public boolean dropTable(String schema, String table) throws WriteException {
    Key key = tableKey(schema, table);
    Versioned id = client.get(key);
    if (!id.found() || !commit(new Batch().check(key, ifVersion(id.version())).delete(key))) {
      return false;
    }
    for (List<Key> grants = client.list(grantsOn(id)).keys();
        !grants.isEmpty();
        grants = client.list(grantsOn(id)).keys()) {
      Batch batch = new Batch();
      grants.forEach(batch::delete);
      client.commit(batch);
    }
    return true;
  }

  /** The names of a schema's tables, in order and as of one instant. */
  public List<String> listTables(String schema) {
    return client.snapshot(view -> namesUnder(view, tablesOf(schema)));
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
        && commit(new Batch().check(key, ifVersion(seen)).put(grantKey(id, group), Bytes.EMPTY));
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
                .delete(grantKey(id, group)));
  }

  /** Whoever decides on a join reads this first. Each leave changes it. */
  public Version userVersion(String user) {
    return client.get(lastLeft(user)).version();
  }

  /** Takes the {@link #userVersion} that the decision rests on, as a grant does. */
  public boolean join(String user, String group, Version seen) throws WriteException {
    return commit(
        new Batch()
            .check(lastLeft(user), ifVersion(seen))
            .put(under(groupsOf(user), group), Bytes.EMPTY));
  }

  /** As with a revocation, a join that is still on its way meets a conflict. */
  public void leave(String user, String group) throws WriteException {
    client.commit(
        new Batch().put(lastLeft(user), Bytes.utf8(group)).delete(under(groupsOf(user), group)));
  }

  /** Whether, at one instant during this call, the user was in a group that had a grant. */
  public boolean mayRead(String user, String schema, String table) {
    return client.snapshot(view -> {
      Versioned id = view.get(tableKey(schema, table));
      if (!id.found()) {
        return false;
      }
      List<String> groups = namesUnder(view, groupsOf(user));
      List<Key> grants = groups.stream().map(group -> grantKey(id, group)).toList();
      return view.getAll(grants).stream().anyMatch(Versioned::found);
    });
  }

  private boolean commit(Batch batch) throws WriteException {
    try {
      client.commit(batch);
      return true;
    } catch (ConflictException e) {
      return false;
    }
  }

  private static List<String> namesUnder(Snapshot view, Prefix prefix) {
    Listing page = view.list(prefix);
    List<Key> keys = new ArrayList<>(page.keys());
    while (page.next().isPresent()) {
      page = view.list(page.next().get());
      keys.addAll(page.keys());
    }
    return keys.stream().map(key -> key.toUtf8().substring(prefix.asKey().length())).toList();
  }

  private Key schemaKey(String schema) {
    return Key.of(tag + "/schema/" + checked(schema));
  }

  private Prefix tablesOf(String schema) {
    return Prefix.of(tag + "/table/" + checked(schema) + "/");
  }

  private Key tableKey(String schema, String table) {
    return under(tablesOf(schema), table);
  }

  private Prefix grantsOn(Versioned id) {
    return Prefix.of(tag + "/grant/" + id.value().toUtf8() + "/");
  }

  private Key grantKey(Versioned id, String group) {
    return under(grantsOn(id), group);
  }

  private static Prefix groupsOf(String user) {
    return Prefix.of("{" + checked(user) + "}/group/");
  }

  private static Key lastLeft(String user) {
    return Key.of("{" + checked(user) + "}/left");
  }

  private static Key under(Prefix prefix, String name) {
    return Key.of(prefix.asKey().toUtf8() + checked(name));
  }

  /** A name with a slash or a brace could reach another object's keys. */
  private static String checked(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("a name is 1 to 128 letters, digits, '_', '.' or '-'");
    }
    return name;
  }
}
