package dev.rangefence.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import dev.rangefence.core.link.Right;
import dev.rangefence.net.Login;
import dev.rangefence.net.internal.UsersFence;
import dev.rangefence.node.security.UsersFile.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileAccountsTest {
  private final UsersFence fence = new UsersFence();
  private Path file;
  private FileAccounts accounts;
  private Set<Right> open;

  @BeforeEach
  void adaLogsIn(@TempDir Path folder) throws IOException {
    file = folder.resolve("users");
    write(1, Map.of("ada", User.of(Set.of(Right.READ, Right.WRITE), "first")));
    accounts = new FileAccounts(file, fence);
    open = accounts.rightsOf(new Login("ada", "first"));
  }

  private void write(long serial, Map<String, User> users) throws IOException {
    UsersFile.write(file, new UsersFile.Listed(serial, 0, new TreeMap<>(users)));
  }

  @Test
  void anOutdatedListAdmitsNobodyUntilItIsReplaced() throws IOException {
    List<Set<Right>> seen = new ArrayList<>();
    accounts.onChange(() -> seen.add(Set.copyOf(open)));
    fence.raiseFloor(2);
    assertThat(seen).containsExactly(Set.of());
    assertThat(accounts.rightsOf(new Login("ada", "first"))).isEmpty();
    assertThat(fence.problem().orElseThrow()).contains("serial 1", "requires 2");

    write(2, Map.of("ada", User.of(Set.of(Right.WRITE), "first")));
    accounts.reload();
    assertThat(open).containsExactly(Right.WRITE);
    assertThat(fence.problem()).isEmpty();
  }

  @Test
  void anOlderFileThatIsCopiedBackNeverGrants() throws IOException {
    write(2, Map.of());
    accounts.reload();
    fence.raiseFloor(2);
    List<Right> seen = new ArrayList<>();
    accounts.onChange(() -> seen.addAll(open));

    write(1, Map.of("ada", User.of(Set.of(Right.READ), "first")));
    accounts.reload();

    assertThat(seen).isEmpty();
    assertThat(open).isEmpty();
  }

  @Test
  void aRestartKeepsTheFloor(@TempDir Path data) throws IOException {
    accounts.keepFloorIn(data);
    fence.raiseFloor(2);
    assertThat(accounts.keptFloor()).isZero();
    accounts.keepFloor();

    FileAccounts restarted = new FileAccounts(file, new UsersFence());
    restarted.keepFloorIn(data);

    assertThat(restarted.rightsOf(new Login("ada", "first"))).isEmpty();
  }

  @Test
  void anEditByHandKeepsTheSerialAndLosesTheStamp() throws IOException {
    assertThat(UsersFile.isStamped(file)).isTrue();
    Files.writeString(file, Files.readString(file).replace("read,write", "read"));

    assertThat(UsersFile.read(file).serial()).isOne();
    assertThat(UsersFile.isStamped(file)).isFalse();
  }

  @Test
  void onlyTheRightSecretGivesRights() {
    assertThat(open).containsExactlyInAnyOrder(Right.READ, Right.WRITE);
    assertThat(accounts.rightsOf(new Login("ada", "second"))).isEmpty();
    assertThat(accounts.rightsOf(new Login("bob", "first"))).isEmpty();
  }

  @Test
  void aNewSecretEndsTheOldOnesConnections() throws IOException {
    write(1, Map.of("ada", User.of(Set.of(Right.ADMIN), "second")));
    accounts.reload();
    assertThat(open).isEmpty();
    assertThat(accounts.rightsOf(new Login("ada", "second"))).containsExactly(Right.ADMIN);
  }

  @Test
  void aListenerHearsOfAChangeAfterItHoldsAndBeforeItIsReported() throws IOException {
    String before = accounts.fingerprint();
    List<Object> seen = new ArrayList<>();
    accounts.onChange(() -> seen.addAll(List.of(Set.copyOf(open), accounts.fingerprint())));
    write(1, Map.of("ada", User.of(Set.of(Right.WRITE), "first")));
    accounts.reload();
    accounts.reload();
    assertThat(seen).containsExactly(Set.of(Right.WRITE), before);
  }

  /** Each line is given with H for the hash of ada's secret. */
  private void edit(String... lines) throws IOException {
    String body = String.join("\n", lines).replace("H", UsersFile.hash("first"));
    Files.writeString(file, "rangefence-users 1\n" + body + "\n# end\n");
    accounts.reload();
  }

  private List<String> keysOf(String user) {
    Login login = new Login(user, "first");
    return Stream.of("sales/1", "sales/eu/1", "hr/1", "no", "#1")
        .filter(
            key -> !accounts.rightsOf(login).isEmpty() && accounts.keysOf(login).test(Key.of(key)))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {" # no longer hr/", "\t#hr/", "\u00a0# hr/ ", " #"})
  void aCommentGrantsNothing(String comment) throws IOException {
    edit("  # ada read H hr/", "ada read H sales/" + comment);

    assertThat(keysOf("ada")).containsExactly("sales/1", "sales/eu/1");
    assertThat(accounts.problem()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ada read H # no longer hr/",
        "ada read H sales/# no longer hr/",
        "ada read H sales/ // no longer hr/",
        "ada read H sales/ ; no longer hr/",
        "ada read H sales/ (no longer hr/ )",
        "ada read H sales/, hr/",
        "ada read H 100% hr/",
        "ada read write H hr/",
        "ada read H sales/\nada read H hr/",
        "ada read H sales/\n ada read H"
      })
  void whatCouldBeReadInTwoWaysIsNamedAndGrantsNothing(String lines) throws IOException {
    edit("ada read H sales/");
    edit(lines);

    assertThat(keysOf("ada")).isSubsetOf("sales/1", "sales/eu/1");
    String line = ", line " + (1 + lines.lines().count()) + ": ";
    assertThat(accounts.problem()).get().asString().contains(line);
    assertThatThrownBy(() -> UsersFile.read(file)).hasMessageContaining(line);
  }

  @Test
  void aFileWithAMistakeStillWithdrawsWhatItWithdraws() throws IOException {
    edit("ada read,write H", "bob read H", "cy read H", "dee read H hr/");
    edit("ada read,write H", "ada read H sales/eu/ hr/", "cy read H", "dee read H", "eve read H");

    assertThat(open).containsExactly(Right.READ);
    assertThat(keysOf("ada")).containsExactly("sales/eu/1", "hr/1");
    assertThat(keysOf("bob")).isEmpty();
    assertThat(keysOf("cy")).hasSize(5);
    assertThat(keysOf("dee")).containsExactly("hr/1");
    assertThat(keysOf("eve")).isEmpty();

    edit("eve read H");
    assertThat(keysOf("eve")).hasSize(5);
    assertThat(accounts.problem()).isEmpty();
  }

  @Test
  void aVeryLongLineHoldsUpNoRevocation() throws IOException {
    edit("bob " + "read,".repeat(100_000) + "read H" + ",H".repeat(20_000));

    assertThat(open).isEmpty();
    assertThat(keysOf("bob")).hasSize(5);
  }

  @Test
  void aCommentInAnotherEncodingHoldsUpNoRevocation() throws IOException {
    Files.writeString(file, "rangefence-users 1\n# ada est allée\n# end\n", ISO_8859_1);
    accounts.reload();

    assertThat(open).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"# managed\n%s", "%s# ada has left", "---\n%s", "%sbob read H"})
  void aLineBeforeTheHeaderOrAfterTheEndHoldsUpNoRevocation(String around) throws IOException {
    String text = around.replace("%s", "rangefence-users 1\n# end\n");
    Files.writeString(file, text.replace("H", UsersFile.hash("first")));
    accounts.reload();

    assertThat(open).isEmpty();
    assertThat(keysOf("bob")).isEmpty();
    assertThat(accounts.problem().isEmpty()).isEqualTo(around.contains("#"));
  }

  @Test
  void aUserWhoComesBackHasItsRightsOnOpenConnectionsAgain() throws IOException {
    edit("bob read H");
    assertThat(open).isEmpty();
    assertThat(keysOf("ada")).isEmpty();

    edit("ada read H");
    assertThat(open).containsExactly(Right.READ);
  }

  @Test
  void anyPrefixIsReadAsItWasWritten() throws IOException {
    List<String> prefixes = List.of("#1", "a #b", "// c", "100%", "{d},e;(f)", "\"g+h'", "/*é");
    write(1, Map.of("ada", User.of(Set.of(Right.READ), "first").within(prefixes)));

    assertThat(UsersFile.read(file).users().get("ada").prefixes()).isEqualTo(prefixes);
  }

  @Test
  void aFileThatIsHalfCopiedLocksNobodyOut() throws IOException {
    String whole = Files.readString(file);
    for (int length = 0; length < whole.length(); length++) {
      Files.writeString(file, whole.substring(0, length));
      accounts.reload();
      assertThat(open).as("after %d characters", length).hasSize(2);
    }
  }
}
