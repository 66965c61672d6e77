package dev.rangefence.bench.groups;

import dev.rangefence.client.Decoder;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** The same check, with a member's groups in one value, and a table's grants in another. */
final class SetsInValues implements Form {
  private final RangefenceClient client;
  private final Decoder<List<String>> sets;

  SetsInValues(RangefenceClient client) {
    this.client = client;
    this.sets = Decoder.of(client, value -> List.of(value.toUtf8().split(",", -1)), 16 << 20);
  }

  @Override
  public void addMembers(Nesting nesting) throws WriteException {
    for (Map.Entry<String, List<String>> member : nesting.memberships().entrySet()) {
      put(groupsOf(member.getKey()), member.getValue());
    }
  }

  @Override
  public void createTable(String table) throws WriteException {
    client.put(tableKey(table), Bytes.utf8(UUID.randomUUID().toString()));
  }

  @Override
  public void setGrant(String table, String group, boolean granted) throws WriteException {
    Key key = grantsOn(client.get(tableKey(table)));
    List<String> groups = new ArrayList<>(sets.get(key).orElse(List.of()));
    groups.remove(group);
    if (granted) {
      groups.add(group);
    }
    put(key, groups);
  }

  @Override
  public boolean mayRead(String user, String table) {
    return client.snapshot(view -> {
      Versioned id = view.get(tableKey(table));
      if (!id.found()) {
        return false;
      }
      Set<String> groups = allGroups(view, user);
      return sets.get(view, grantsOn(id)).orElse(List.of()).stream().anyMatch(groups::contains);
    });
  }

  private Set<String> allGroups(Snapshot view, String user) {
    Set<String> groups = new HashSet<>();
    List<Key> level = List.of(groupsOf(user));
    while (!level.isEmpty()) {
      List<Key> above = new ArrayList<>();
      for (Optional<List<String>> set : sets.getAll(view, level)) {
        for (String group : set.orElse(List.of())) {
          if (groups.add(group)) {
            above.add(groupsOf(group));
          }
        }
      }
      level = above;
    }
    return groups;
  }

  private void put(Key key, List<String> set) throws WriteException {
    client.put(key, Bytes.utf8(String.join(",", set)));
  }

  private static Key groupsOf(String member) {
    return Key.of("{values:" + member + "}/groups");
  }

  private static Key tableKey(String table) {
    return Key.of("{values}/table/sales/" + table);
  }

  private static Key grantsOn(Versioned id) {
    return Key.of("{values}/grants/" + id.value().toUtf8());
  }
}
