package dev.rangefence.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.link.Role;
import dev.rangefence.front.FrontAdmin;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import example.FrontedCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.CatalogTests;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Iceberg's tests of a catalog, and a few of our own. They all use the same few names, so each
 * finds in the cache whatever the one before has failed to drop.
 */
class IcebergCatalogIT extends CatalogTests<JdbcCatalog> {
  private static final String NAME = "main%2F";
  private static final TableIdentifier ORDERS = TableIdentifier.of("a/b%", "c", "orders/%2F");

  @TempDir private static Path warehouse;
  private static ApplicationDatabase database;
  private static LocalCluster cluster;
  private static RangefenceClient client;

  private final List<JdbcCatalog> opened = new ArrayList<>();
  private JdbcCatalog catalog;

  @BeforeAll
  static void frontIcebergsTable() throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    database = new ApplicationDatabase();
    try (JdbcCatalog makesItsTables = new JdbcCatalog()) {
      makesItsTables.initialize(NAME, properties());
    }
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withCount(Role.CONTROLLER, 1)
            .withCount(Role.STORAGE, 1)
            .withCount(Role.GATEWAY, 0)
            .withCount(Role.CACHE, 2);
    cluster = LocalCluster.temporary(database.frontedBy(spec));
    cluster.admin().reserveFronted().join();
    try (FrontAdmin admin = new FrontAdmin(database.url())) {
      admin.add(
          "iceberg",
          "iceberg_tables",
          List.of("catalog_name", "table_namespace", "table_name"),
          List.of("metadata_location", "iceberg_type"));
    }
    database.awaitMemoryOf(cluster);
    client = cluster.newClient();
  }

  @AfterAll
  static void stop() throws IOException {
    try (ApplicationDatabase _ = database;
        LocalCluster _ = cluster;
        RangefenceClient _ = client) {
      // Any of them is null if the start failed.
    }
  }

  /** Iceberg's tests expect these defaults and overrides. */
  private static Map<String, String> properties() {
    return Map.of(
        "uri", database.primaryUrl(),
        "warehouse", warehouse.toString(),
        "io-impl", LocalFiles.class.getName(),
        "jdbc.schema-version", "V1",
        "table-default.default-key1", "catalog-default-key1",
        "table-default.default-key2", "catalog-default-key2",
        "table-default.override-key3", "catalog-default-key3",
        "table-override.override-key3", "catalog-override-key3",
        "table-override.override-key4", "catalog-override-key4");
  }

  @BeforeEach
  void openAnEmptyCatalog() {
    database.psql("delete from iceberg_tables; delete from iceberg_namespace_properties");
    catalog = initCatalog(NAME, Map.of());
  }

  @AfterEach
  void closeCatalogs() {
    opened.forEach(JdbcCatalog::close);
  }

  @Override
  protected JdbcCatalog catalog() {
    return catalog;
  }

  @Override
  protected JdbcCatalog initCatalog(String name, Map<String, String> more) {
    return open(new FrontedCatalog(client), name, more);
  }

  private JdbcCatalog open(JdbcCatalog made, String name, Map<String, String> more) {
    Map<String, String> all = new HashMap<>(properties());
    all.putAll(more);
    made.initialize(name, all);
    opened.add(made);
    return made;
  }

  // These three are as in Iceberg's tests of the plain JdbcCatalog.

  @Override
  protected boolean supportsNamesWithDot() {
    return false;
  }

  @Override
  protected boolean supportsNestedNamespaces() {
    return true;
  }

  @Override
  protected boolean supportsEmptyNamespace() {
    return true;
  }

  @Test
  void aPlainCatalogsCommitsAreSeenAtOnce() {
    JdbcCatalog plain = open(new JdbcCatalog(), NAME, Map.of());
    assertThat(catalog.tableExists(ORDERS)).isFalse();
    plain.createTable(ORDERS, SCHEMA);
    for (String owner : List.of("ada", "bob", "cy")) {
      plain.loadTable(ORDERS).updateProperties().set("owner", owner).commit();
      for (int read = 0; read < 20; read++) {
        assertThat(catalog.loadTable(ORDERS).properties()).containsEntry("owner", owner);
      }
    }
    plain.dropTable(ORDERS);
    assertThat(catalog.tableExists(ORDERS)).isFalse();
  }

  @Test
  void aTableIsLoadedWithNoSqlOfTheCatalogsOwn() {
    catalog.createTable(ORDERS, SCHEMA);
    database.psql("create role stranger login");
    String asStranger = database.primaryUrl().replace("user=rangefence", "user=stranger");
    JdbcCatalog mayNotSelect = initCatalog(NAME, Map.of("uri", asStranger));

    assertThat(mayNotSelect.loadTable(ORDERS).schema().sameSchema(TABLE_SCHEMA)).isTrue();
  }

  @Test
  void aViewIsNoTable() {
    catalog.createNamespace(ORDERS.namespace());
    catalog
        .buildView(ORDERS)
        .withSchema(SCHEMA)
        .withDefaultNamespace(Namespace.empty())
        .withQuery("spark", "select 1")
        .create();

    assertThat(catalog.tableExists(ORDERS)).isFalse();
  }

  @Test
  void tablesAreLoadedBySqlWhileNoCacheServerAnswers() {
    catalog.createTable(ORDERS, SCHEMA);
    try (ReservedPorts unused = ReservedPorts.any(1);
        RangefenceClient cutOff = RangefenceClient.builder("127.0.0.1:" + unused.port(0)).build()) {
      assertThat(open(new FrontedCatalog(cutOff), NAME, Map.of()).tableExists(ORDERS)).isTrue();
    }
  }
}
