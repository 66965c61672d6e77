package dev.rangefence.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Right;
import dev.rangefence.net.Login;
import dev.rangefence.node.security.UsersFile.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileAccountsTest {
  private Path file;
  private FileAccounts accounts;
  private Set<Right> open;

  @BeforeEach
  void adaLogsIn(@TempDir Path folder) throws IOException {
    file = folder.resolve("users");
    UsersFile.write(file, Map.of("ada", User.of(Set.of(Right.READ, Right.WRITE), "first")));
    accounts = new FileAccounts(file);
    open = accounts.rightsOf(new Login("ada", "first"));
  }

  @Test
  void onlyTheRightSecretGivesRights() {
    assertThat(open).containsExactlyInAnyOrder(Right.READ, Right.WRITE);
    assertThat(accounts.rightsOf(new Login("ada", "second"))).isEmpty();
    assertThat(accounts.rightsOf(new Login("bob", "first"))).isEmpty();
  }

  @Test
  void aNewSecretEndsTheOldOnesConnections() throws IOException {
    UsersFile.write(file, Map.of("ada", User.of(Set.of(Right.ADMIN), "second")));
    accounts.reload();
    assertThat(open).isEmpty();
    assertThat(accounts.rightsOf(new Login("ada", "second"))).containsExactly(Right.ADMIN);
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
