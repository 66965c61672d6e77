package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Batch;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import example.Catalog;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What docs/modelling.md advises, through the example catalog, on a cluster that it shares. */
abstract class CatalogTests {
  /** Three pages, so that a drop takes five batches: the table, each page, and the note. */
  private static final int GRANTS = 2500;

  private final String name = UUID.randomUUID().toString();
  private final String ada = "ada-" + name;
  @AutoClose private final RangefenceClient client;
  @AutoClose private final RangefenceClient other;
  private final Catalog catalog;

  CatalogTests(LocalCluster cluster) {
    client = cluster.newClient();
    other = cluster.newClient();
    catalog = new Catalog(client, name);
  }

  @BeforeEach
  void createTable() throws WriteException {
    assertThat(catalog.createSchema("s") && catalog.createTable("s", "t")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aDropperThatDiesLeavesNothingToReadAndAnyoneCanFinish(int batches) throws WriteException {
    grantToMany(GRANTS);
    catalog.join(ada, "g999"); // The last that a sweep comes to.
    assertThat(catalog.mayRead(ada, "s", "t")).isTrue();

    assertThatThrownBy(() -> new Catalog(dyingAfter(batches), name).dropTable("s", "t"))
        .isInstanceOf(Death.class);

    assertThat(count("grant")).isEqualTo(Math.max(0, GRANTS - 1000 * (batches - 1)));
    assertThat(catalog.mayRead(ada, "s", "t")).isFalse();
    assertThat(catalog.listTables("s")).isEmpty();
    assertThat(catalog.createTable("s", "t")).isTrue();
    assertThat(catalog.mayRead(ada, "s", "t")).as("the name inherits nothing").isFalse();
    assertThat(catalog.grant("s", "t", "g999")).isTrue();

    catalog.sweep();

    assertThat(count("dropped")).isZero();
    assertThat(count("grant")).as("the new table's grant").isOne();
    assertThat(catalog.mayRead(ada, "s", "t")).isTrue();
  }

  @Test
  void aLargeDropIsOneInstantToReadersAndLeavesNoGrantOfARival() throws Exception {
    grantToMany(8 * GRANTS);
    String bob = "bob-" + name;
    catalog.join(ada, "g0");
    catalog.join(bob, "g9999");
    Catalog rival = new Catalog(other, name);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<Boolean> dropped = threads.submit(() -> catalog.dropTable("s", "t"));
      Future<?> grants =
          threads.submit(() -> {
            for (int i = 0; !dropped.isDone(); i++) {
              rival.grant("s", "t", "a" + i);
              rival.sweep();
            }
            return null;
          });
      do {
        if (!rival.mayRead(ada, "s", "t")) {
          assertThat(rival.mayRead(bob, "s", "t")).isFalse();
          assertThat(rival.listTables("s")).isEmpty();
        }
      } while (!dropped.isDone());
      assertThat(dropped.get()).isTrue();
      grants.get();
    }

    assertThat(count("grant") + count("dropped")).isZero();
    assertThat(rival.mayRead(bob, "s", "t")).isFalse();
  }

  @Test
  void aGrantReachesThroughNestedGroupsUntilOneLinkIsCut() throws WriteException {
    List<String> chain = List.of("team-" + name, "unit-" + name, "firm-" + name);
    Catalog reader = new Catalog(other, name);
    catalog.join(ada, chain.get(0));
    catalog.nest(chain.get(0), chain.get(1));
    catalog.nest(chain.get(2), chain.get(0)); // Closes a cycle, once the next link is there.
    catalog.grant("s", "t", chain.get(2));
    for (int round = 0; round < 5; round++) {
      catalog.nest(chain.get(1), chain.get(2));
      for (int i = 0; i < 50; i++) { // Often enough for the reader to take leases.
        assertThat(reader.mayRead(ada, "s", "t")).isTrue();
      }
      assertThat(reader.mayRead(chain.get(0), "s", "t")).as("a user of a group's name").isFalse();
      catalog.unnest(chain.get(1), chain.get(2));
      for (int i = 0; i < 50; i++) {
        assertThat(reader.mayRead(ada, "s", "t")).isFalse();
      }
    }
  }

  @Test
  void aCheckReadsMoreGroupsThanOnePageOrStepHolds() throws WriteException {
    grantToMany(500);
    put(1500, "{" + ada + "}/group/" + name + "-");
    assertThat(catalog.mayRead(ada, "s", "t")).isFalse();
    catalog.nest(name + "-999", "top-" + name);
    catalog.grant("s", "t", "top-" + name);

    assertThat(catalog.mayRead(ada, "s", "t")).isTrue();
  }

  private void grantToMany(int groups) throws WriteException {
    String id = client.get(Key.of("{" + name + "}/table/s/t")).value().toUtf8();
    put(groups, "{" + name + "}/grant/" + id + "/g");
  }

  private void put(int keys, String prefix) throws WriteException {
    for (int from = 0; from < keys; from += 500) {
      Batch batch = new Batch();
      for (int i = from; i < from + 500; i++) {
        batch.put(Key.of(prefix + i), Bytes.EMPTY);
      }
      client.commit(batch);
    }
  }

  private int count(String kind) {
    Listing page = client.list(ListCursor.of(Prefix.of("{" + name + "}/" + kind + "/")));
    int keys = page.keys().size();
    while (page.next().isPresent()) {
      page = client.list(page.next().get());
      keys += page.keys().size();
    }
    return keys;
  }

  /** A client whose caller never hears that its last batch has committed. */
  private RangefenceClient dyingAfter(int batches) {
    AtomicInteger left = new AtomicInteger(batches);
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result;
          try {
            result = method.invoke(other, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
          if (method.getName().equals("commit") && left.decrementAndGet() == 0) {
            throw new Death();
          }
          return result;
        };
    return (RangefenceClient)
        Proxy.newProxyInstance(
            RangefenceClient.class.getClassLoader(),
            new Class<?>[] {RangefenceClient.class},
            handler);
  }

  private static final class Death extends RuntimeException {}
}
