package dev.rangefence.cli.local;

import static dev.rangefence.cli.local.Tour.check;
import static dev.rangefence.cli.local.Tour.say;
import static dev.rangefence.cli.local.Tour.scene;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.front.FrontAdmin;
import java.io.IOException;
import java.util.List;

/** The scenes of {@code demo --front}. Every claim is checked before it is printed. */
record FrontTour(ApplicationDatabase database, RangefenceClient application) {
  private static final Key ACL = Key.of("sql/acl/42");
  private static final int READS = 20_000;

  static void run() throws IOException {
    System.out.println("Starting PostgreSQL, and a cluster in front of it...");
    ClusterSpec spec = ClusterSpec.defaults().withCount(Role.GATEWAY, 0);
    try (ApplicationDatabase database = new ApplicationDatabase();
        LocalCluster cluster = LocalCluster.temporary(database.frontedBy(spec));
        RangefenceClient application = cluster.newClient();
        FrontAdmin admin = new FrontAdmin(database.url())) {
      FrontTour tour = new FrontTour(database, application);
      scene("1. An ordinary table, fronted as it is");
      tour.psql("create table grants(securable int, grantee text, privilege text)");
      tour.psql("insert into grants values (42, 'alice', 'read')");
      say("$ rangefence front add acl --table grants --by securable --columns grantee,privilege");
      admin.add("acl", "grants", List.of("securable"), List.of("grantee", "privilege"));
      cluster.admin().reserveFronted().join();
      database.awaitMemoryOf(cluster);
      tour.readUntilLeased("read");

      scene("2. A plain UPDATE, while the application holds a leased copy");
      tour.psql("update grants set privilege = 'none' where grantee = 'alice'");
      say("The application's next read: %s", tour.read("none"));
      tour.readUntilLeased("none");
    }
    System.out.println("\nThe database and the cluster are gone. The guide is docs/front.md.");
  }

  private void psql(String command) {
    say("$ psql -c \"%s\"", command);
    database.psql(command);
  }

  private String read(String privilege) {
    String rows = application.get(ACL).value().toUtf8();
    check(
        rows.equals("[{\"grantee\":\"alice\",\"privilege\":\"" + privilege + "\"}]"),
        "the application read " + rows);
    return rows;
  }

  private void readUntilLeased(String privilege) {
    long before = application.stats().local();
    String rows = "";
    for (int i = 0; i < READS; i++) {
      rows = read(privilege);
    }
    long local = application.stats().local() - before;
    check(local > 0, "the application got no lease");
    say("%,d reads of %s gave %s, and %,d of them needed no message.", READS, ACL, rows, local);
  }
}
