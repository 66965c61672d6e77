package example;

import com.fasterxml.jackson.databind.JsonNode;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import java.util.Objects;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.util.JsonUtil;

/**
 * Iceberg's JDBC catalog, which asks Rangefence where a table's metadata is. All else is still
 * Iceberg's own SQL, so other programs can go on using a plain {@link JdbcCatalog}.
 */
public final class FrontedCatalog extends JdbcCatalog {
  private final RangefenceClient client;

  /** The caller closes the client, which many catalogs may share. */
  public FrontedCatalog(RangefenceClient client) {
    this.client = client;
  }

  @Override
  protected TableOperations newTableOps(TableIdentifier table) {
    return new FrontedOperations(table);
  }

  /** Each has yet to read the table's row. */
  private TableOperations bySql(TableIdentifier table) {
    return super.newTableOps(table);
  }

  /** Null if there is no such table. */
  private String metadataLocation(TableIdentifier table) {
    Versioned rows;
    try {
      rows = client.get(keyOf(table));
    } catch (ReadException e) {
      if (e.reason() != Reason.UNAVAILABLE && e.reason() != Reason.TIMEOUT) {
        throw e;
      }
      return locationOf(bySql(table).current());
    }
    return rows.found() ? JsonUtil.parse(rows.value().toUtf8(), FrontedCatalog::locationIn) : null;
  }

  private Key keyOf(TableIdentifier table) {
    String namespace = String.join(".", table.namespace().levels());
    return Key.of("sql/iceberg/" + escape(name()) + "/" + escape(namespace) + "/" + table.name());
  }

  private static String escape(String part) {
    return part.replace("%", "%25").replace("/", "%2F");
  }

  /** The key is the primary key, so there is one row. Views have theirs in the same table. */
  private static String locationIn(JsonNode rows) {
    JsonNode row = rows.get(0);
    String type = JsonUtil.getStringOrNull("iceberg_type", row);
    return type == null || type.equals("TABLE")
        ? JsonUtil.getString("metadata_location", row)
        : null;
  }

  private static String locationOf(TableMetadata metadata) {
    return metadata == null ? null : metadata.metadataFileLocation();
  }

  private final class FrontedOperations extends BaseMetastoreTableOperations {
    private final TableIdentifier table;

    FrontedOperations(TableIdentifier table) {
      this.table = table;
    }

    @Override
    protected void doRefresh() {
      String location = metadataLocation(table);
      if (location == null && currentMetadataLocation() != null) {
        throw new NoSuchTableException("Table does not exist any more: %s", table);
      }
      refreshFromMetadataLocation(location);
    }

    /** Iceberg takes only the very object that it has read as a base, and refuses any other. */
    @Override
    public void commit(TableMetadata base, TableMetadata metadata) {
      if (!metadata.equals(base)) {
        TableOperations sql = bySql(table);
        TableMetadata stored = sql.current();
        sql.commit(Objects.equals(locationOf(base), locationOf(stored)) ? stored : base, metadata);
        requestRefresh();
      }
    }

    @Override
    public FileIO io() {
      return bySql(table).io();
    }

    @Override
    protected String tableName() {
      return table.toString();
    }
  }
}
