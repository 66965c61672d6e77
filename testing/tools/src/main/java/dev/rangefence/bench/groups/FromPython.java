package dev.rangefence.bench.groups;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.core.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import org.apache.commons.io.IOUtils;

/**
 * Checks by the Python client through a gateway, each compared with the SQL query's answer.
 *
 * @param seconds the length of each run. The first only warms the gateway up.
 */
record FromPython(
    String gateway,
    String database,
    String sql,
    List<Integer> users,
    List<List<String>> paths,
    List<Double> seconds) {
  static FromPython of(
      Address gateway, CatalogsInSql sql, List<Realm.Question> hot, List<Double> seconds) {
    return new FromPython(
        gateway.toString(),
        sql.url(),
        CatalogsInSql.LOAD,
        hot.stream().map(Realm.Question::user).distinct().toList(),
        hot.stream().map(it -> List.of(it.catalog(), it.namespace(), it.table())).toList(),
        seconds);
  }

  List<GroupsCommand.Row> run(String python) throws IOException, InterruptedException {
    ObjectMapper json = new ObjectMapper();
    String script = IOUtils.resourceToString("/dev/rangefence/bench/groups/check.py", UTF_8);
    Process process =
        new ProcessBuilder(python, "-c", script, json.writeValueAsString(this))
            .redirectError(Redirect.INHERIT)
            .start();
    byte[] rows = process.getInputStream().readAllBytes();
    if (process.waitFor() != 0) {
      throw new IOException(python + " failed. It needs the packages rangefence and psycopg2");
    }
    return List.of(json.readValue(rows, GroupsCommand.Row[].class));
  }
}
