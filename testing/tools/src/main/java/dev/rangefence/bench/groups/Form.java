package dev.rangefence.bench.groups;

import dev.rangefence.client.WriteException;
import java.sql.SQLException;

/** One way to store memberships and grants, and to check them as of one instant. */
interface Form {
  void addMembers(Nesting nesting) throws WriteException, SQLException;

  void createTable(String table) throws WriteException, SQLException;

  void setGrant(String table, String group, boolean granted) throws WriteException, SQLException;

  boolean mayRead(String user, String table) throws SQLException;
}
