package example;

import static dev.rangefence.client.Condition.ifAbsent;
import static dev.rangefence.client.Condition.ifPresent;
import static dev.rangefence.client.Condition.ifVersion;

import dev.rangefence.client.Batch;
import dev.rangefence.client.ConflictException;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
 * {CATALOG}/dropped/ID           a note that a dropped table may still have grants
 * {USER}/group/GROUP
 * {USER}/left                    the group that the user last left
 * {group:GROUP}/group/PARENT     a group is a member of other groups, as a user is
 * {group:GROUP}/left
 * </pre>
 *
 * <p>A change returns false, having done nothing, if what it needs was not so or a rival changed it
 * first. It throws if it was refused, or if its outcome is unknown.
 */
public final class Catalog {
  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,128}");

  /** The most that one step of a snapshot may ask for. */
  private static final int STEP = 1024;

  private static final int FEW_GRANTS = 100;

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
   * Drops a table with any number of grants. One small batch takes its name away, which is the only
   * way to its grants, and bars new ones. What follows only frees space.
   */
  public boolean dropTable(String schema, String table) throws WriteException {
    Key key = tableKey(schema, table);
    Versioned found = client.get(key);
    if (!found.found()) {
      return false;
    }
    String id = found.value().toUtf8();
    Batch drop =
        new Batch()
            .check(key, ifVersion(found.version()))
            .delete(key)
            .put(under(dropped(), id), Bytes.EMPTY);
    if (!commit(drop)) {
      return false;
    }
    sweep(id);
    return true;
  }

  /**
   * Deletes the grants that interrupted drops have left. Call it at start-up and now and then. Any
   * number of processes may do so at once.
   */
  public void sweep() throws WriteException {
    List<String> ids = client.snapshot(view -> namesUnder(view, List.of(dropped())));
    for (String id : ids) {
      sweep(id);
    }
  }

  private void sweep(String id) throws WriteException {
    Prefix grants = grantsOn(id);
    for (Listing page = client.list(grants); !page.items().isEmpty(); page = client.list(grants)) {
      Batch batch = new Batch();
      page.keys().forEach(batch::delete);
      client.commit(batch);
    }
    client.commit(new Batch().delete(under(dropped(), id)));
  }

  /** The names of a schema's tables, in order and as of one instant. */
  public List<String> listTables(String schema) {
    return client.snapshot(view -> namesUnder(view, List.of(tablesOf(schema))));
  }

  public boolean grant(String schema, String table, String group) throws WriteException {
    Key key = tableKey(schema, table);
    Versioned id = client.get(key);
    return id.found()
        && commit(
            new Batch().check(key, ifVersion(id.version())).put(grantKey(id, group), Bytes.EMPTY));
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

  public boolean join(String user, String group) throws WriteException {
    return add(userTag(user), group);
  }

  public void leave(String user, String group) throws WriteException {
    remove(userTag(user), group);
  }

  /** Gives the members of {@code group} all that {@code parent} may do. Cycles do no harm. */
  public boolean nest(String group, String parent) throws WriteException {
    return add(groupTag(checked(group)), parent);
  }

  public void unnest(String group, String parent) throws WriteException {
    remove(groupTag(checked(group)), parent);
  }

  /**
   * Whether, at one instant during this call, the user was in a group that had a grant, directly or
   * through other groups. A snapshot's size allows for about 4,000 groups.
   */
  public boolean mayRead(String user, String schema, String table) {
    Key key = tableKey(schema, table);
    String member = userTag(user);
    return client.snapshot(view -> {
      Versioned id = view.get(key);
      return id.found() && anyHas(view, allGroups(view, member), grantsOn(id.value().toUtf8()));
    });
  }

  /** Most tables have few grants, so one short page has them all. Otherwise it asks by group. */
  private static boolean anyHas(Snapshot view, Set<String> groups, Prefix grants) {
    Listing page = view.list(ListCursor.of(grants).limit(FEW_GRANTS));
    if (page.next().isEmpty()) {
      return page.items().stream().anyMatch(grant -> groups.contains(nameOf(grant.key())));
    }
    List<Key> keys = groups.stream().map(group -> under(grants, group)).toList();
    for (int from = 0; from < keys.size(); from += STEP) {
      if (view.getAll(step(keys, from)).stream().anyMatch(Versioned::found)) {
        return true;
      }
    }
    return false;
  }

  /** Lists a whole level of nesting at a time, so each level takes one round trip at most. */
  private static Set<String> allGroups(Snapshot view, String member) {
    Set<String> groups = new HashSet<>();
    List<Prefix> level = List.of(groupsOf(member));
    while (!level.isEmpty()) {
      List<Prefix> above = new ArrayList<>();
      for (String group : namesUnder(view, level)) {
        if (groups.add(group)) {
          above.add(groupsOf(groupTag(group)));
        }
      }
      level = above;
    }
    return groups;
  }

  private boolean add(String member, String group) throws WriteException {
    Key left = lastLeft(member);
    return commit(
        new Batch()
            .check(left, ifVersion(client.get(left).version()))
            .put(under(groupsOf(member), group), Bytes.EMPTY));
  }

  /** As with a revocation, an addition that is still on its way meets a conflict. */
  private void remove(String member, String group) throws WriteException {
    client.commit(
        new Batch()
            .put(lastLeft(member), Bytes.utf8(group))
            .delete(under(groupsOf(member), group)));
  }

  private boolean commit(Batch batch) throws WriteException {
    try {
      client.commit(batch);
      return true;
    } catch (ConflictException e) {
      return false;
    }
  }

  private static List<String> namesUnder(Snapshot view, List<Prefix> prefixes) {
    List<String> names = new ArrayList<>();
    List<ListCursor> pages = new ArrayList<>();
    prefixes.forEach(prefix -> pages.add(ListCursor.of(prefix)));
    for (int done = 0; done < pages.size(); ) {
      for (Listing page : view.listAll(step(pages, done))) {
        for (Listing.Item item : page.items()) {
          names.add(nameOf(item.key()));
        }
        page.next().ifPresent(pages::add);
        done++;
      }
    }
    return names;
  }

  private static <T> List<T> step(List<T> all, int from) {
    return all.subList(from, Math.min(all.size(), from + STEP));
  }

  private static String nameOf(Key key) {
    String text = key.toUtf8();
    return text.substring(text.lastIndexOf('/') + 1);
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

  private Prefix dropped() {
    return Prefix.of(tag + "/dropped/");
  }

  private Prefix grantsOn(String id) {
    return Prefix.of(tag + "/grant/" + id + "/");
  }

  private Key grantKey(Versioned id, String group) {
    return under(grantsOn(id.value().toUtf8()), group);
  }

  private static String userTag(String user) {
    return "{" + checked(user) + "}";
  }

  /** No user's name has a colon, so no user can be taken for a group. */
  private static String groupTag(String group) {
    return "{group:" + group + "}";
  }

  private static Prefix groupsOf(String member) {
    return Prefix.of(member + "/group/");
  }

  private static Key lastLeft(String member) {
    return Key.of(member + "/left");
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
