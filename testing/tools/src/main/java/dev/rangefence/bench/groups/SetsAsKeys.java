package dev.rangefence.bench.groups;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import example.Catalog;
import java.util.List;
import java.util.Map;

/** The example catalog, which is written as docs/modelling.md advises. */
final class SetsAsKeys implements Form {
  private static final String SCHEMA = "sales";

  private final Catalog catalog;

  SetsAsKeys(RangefenceClient client) {
    catalog = new Catalog(client, "shop");
  }

  @Override
  public void addMembers(Nesting nesting) throws WriteException {
    for (Map.Entry<String, List<String>> member : nesting.memberships().entrySet()) {
      for (String group : member.getValue()) {
        if (member.getKey().equals(nesting.user())) {
          catalog.join(member.getKey(), group);
        } else {
          catalog.nest(member.getKey(), group);
        }
      }
    }
  }

  @Override
  public void createTable(String table) throws WriteException {
    catalog.createSchema(SCHEMA);
    catalog.createTable(SCHEMA, table);
  }

  @Override
  public void setGrant(String table, String group, boolean granted) throws WriteException {
    if (granted) {
      catalog.grant(SCHEMA, table, group);
    } else {
      catalog.revoke(SCHEMA, table, group);
    }
  }

  @Override
  public boolean mayRead(String user, String table) {
    return catalog.mayRead(user, SCHEMA, table);
  }
}
