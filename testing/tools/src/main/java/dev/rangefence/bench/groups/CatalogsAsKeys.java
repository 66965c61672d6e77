package dev.rangefence.bench.groups;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BulkWriter;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * The realm as docs/modelling.md advises, with a key for each member of a set.
 *
 * <pre>
 * {cCATALOG}/name/PARENT/NAME   the entity's id
 * {cCATALOG}/ent/ID             its properties
 * {cCATALOG}/grant/ID/GRANTEE
 * {cCATALOG}/by/GRANTEE/ID
 * {pMEMBER}/in/GROUP
 * </pre>
 */
record CatalogsAsKeys(RangefenceClient client, List<Long> serverPids) implements Catalogs {
  private static final int KEYS_PER_BATCH = 500;

  private record Table(List<Listing> grants, Versioned properties) {}

  void fill(Realm realm) throws WriteException {
    Map<Key, Bytes> byCatalog = new HashMap<>();
    for (Realm.Entity entity : realm.entities()) {
      String tag = "{c" + entity.catalog() + "}";
      byCatalog.put(
          Key.of(tag + "/name/" + entity.parent() + "/" + entity.name()),
          Bytes.utf8(Integer.toString(entity.id())));
      byCatalog.put(Key.of(tag + "/ent/" + entity.id()), Bytes.utf8(entity.properties()));
    }
    for (Realm.Grant grant : realm.grants()) {
      String tag = "{c" + grant.catalog() + "}";
      byCatalog.put(
          Key.of(tag + "/grant/" + grant.securable() + "/" + grant.grantee()), Bytes.EMPTY);
      byCatalog.put(Key.of(tag + "/by/" + grant.grantee() + "/" + grant.securable()), Bytes.EMPTY);
    }
    for (List<Key> ofOneTag :
        byCatalog.keySet().stream().collect(Collectors.groupingBy(Key::position)).values()) {
      for (List<Key> keys :
          ofOneTag.stream().gather(Gatherers.windowFixed(KEYS_PER_BATCH)).toList()) {
        Batch batch = new Batch();
        keys.forEach(key -> batch.put(key, Objects.requireNonNull(byCatalog.get(key))));
        client.commit(batch);
      }
    }
    try (BulkWriter writer = BulkWriter.of(client)) {
      realm.memberships().forEach(membership -> writer.put(keyOf(membership), Bytes.EMPTY));
    }
  }

  private static Key keyOf(Realm.Membership membership) {
    return Key.of("{p" + membership.member() + "}/in/" + membership.group());
  }

  @Override
  public void set(Realm.Membership membership, boolean holds) throws WriteException {
    if (holds) {
      client.put(keyOf(membership), Bytes.EMPTY);
    } else {
      client.delete(keyOf(membership));
    }
  }

  @Override
  public Optional<String> load(int caller, Realm.Question question) {
    return client.snapshot(view -> {
      CompletableFuture<Table> finding = find(view, question);
      Set<String> principals = principals(view, question.user());
      Table table = finding.join();
      List<String> grantees = new ArrayList<>();
      table.grants().forEach(page -> grantees.addAll(page.names()));
      return Collections.disjoint(principals, grantees)
          ? Optional.empty()
          : Optional.of(table.properties().value().toUtf8());
    });
  }

  private static CompletableFuture<Table> find(Snapshot view, Realm.Question question) {
    return idOf(view, "0", "0", question.catalog())
        .thenCompose(catalog ->
            idOf(view, catalog, catalog, question.namespace())
                .thenCompose(space ->
                    idOf(view, catalog, space, question.table())
                        .thenCompose(table -> read(view, catalog, space, table))));
  }

  private static CompletableFuture<String> idOf(
      Snapshot view, String catalog, String parent, String name) {
    return view.getAsync(Key.of("{c" + catalog + "}/name/" + parent + "/" + name))
        .thenApply(id -> id.value().toUtf8());
  }

  private static CompletableFuture<Table> read(
      Snapshot view, String catalog, String space, String table) {
    String grants = "{c" + catalog + "}/grant/";
    return view.listAllAsync(
            List.of(under(grants + catalog), under(grants + space), under(grants + table)))
        .thenCombine(view.getAsync(Key.of("{c" + catalog + "}/ent/" + table)), Table::new);
  }

  /** The user and all its groups, in one step for each level. */
  private static Set<String> principals(Snapshot view, int user) {
    List<String> level = List.of(Integer.toString(user));
    Set<String> seen = new HashSet<>(level);
    while (!level.isEmpty()) {
      List<ListCursor> cursors =
          level.stream().map(member -> under("{p" + member + "}/in")).toList();
      List<String> above = new ArrayList<>();
      view.listAll(cursors).forEach(groups -> above.addAll(groups.names()));
      above.removeIf(group -> !seen.add(group));
      level = above;
    }
    return seen;
  }

  @Override
  public Set<String> visibleTo(int user) {
    return client.snapshot(view -> {
      List<ListCursor> granted = new ArrayList<>();
      for (String principal : principals(view, user)) {
        for (int catalog = 1; catalog <= Realm.CATALOGS; catalog++) {
          granted.add(under("{c" + catalog + "}/by/" + principal));
        }
      }
      Set<String> tables = new HashSet<>();
      Set<String> parents = new HashSet<>();
      for (List<ListCursor> level = granted; !level.isEmpty(); ) {
        List<Listing> pages = view.listAll(level);
        List<ListCursor> below = new ArrayList<>();
        for (int i = 0; i < pages.size(); i++) {
          String tag = level.get(i).prefix().asKey().toUtf8().split("/", 2)[0];
          for (String id : idsIn(level.get(i), pages.get(i))) {
            if (Integer.parseInt(id) >= Realm.TABLE_IDS) {
              tables.add(id);
            } else if (parents.add(id)) {
              below.add(under(tag + "/name/" + id).withValues());
            }
          }
        }
        level = below;
      }
      return tables;
    });
  }

  private static List<String> idsIn(ListCursor cursor, Listing page) {
    return cursor.bringsValues()
        ? page.values().stream().map(id -> id.value().toUtf8()).toList()
        : page.names();
  }

  private static ListCursor under(String folder) {
    return ListCursor.of(Prefix.of(folder + "/"));
  }
}
