package dev.rangefence.cli.security;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.core.link.Right;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Output;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.node.security.UsersFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Edits a keyring's list of users. Secrets go into files, and are never printed. A change that
 * withdraws anything succeeds only once every node enforces it.
 */
@Command(
    name = "user",
    description = "Add, remove and list the users of a cluster with TLS.",
    subcommands = {
      UserCommand.Add.class,
      UserCommand.Rotate.class,
      UserCommand.Remove.class,
      UserCommand.Confirm.class,
      UserCommand.Show.class
    })
public final class UserCommand {
  abstract static class OnKeyring extends TargetedCommand {
    @Option(
        names = "--keyring",
        paramLabel = "DIR",
        description = "The folder that 'certs' made (default: that of the local cluster).")
    private @Nullable Path folder;

    Keyring keyring() {
      return new Keyring(folder != null ? folder : target.folder().resolve("tls"));
    }
  }

  abstract static class Change extends OnKeyring {
    @Mixin private NodesOption nodes;

    /** Makes the change, and says whether a node that lacks it would admit too much. */
    abstract boolean change() throws IOException;

    @Override
    protected final void run() throws IOException {
      List<URI> asked = nodes.of(keyring());
      if (keyring().alone(this::change)) {
        nodes.requireInForce(keyring(), asked, target);
      } else {
        Path users = keyring().path().resolve("users");
        System.out.println("Nodes on other machines need " + users + " in their --tls folder.");
      }
    }
  }

  @Command(name = "add", description = "Add a user, with a new secret.")
  static final class Add extends Change {
    @Parameters(paramLabel = "NAME", description = "The user's name.")
    private String name;

    @Option(
        names = "--rights",
        required = true,
        split = ",",
        paramLabel = "RIGHT",
        description = "Any of read, write, admin and monitor.")
    private Set<Right> rights;

    @Option(
        names = "--prefix",
        paramLabel = "TEXT",
        description = "Read and write only keys that start with this. It can be repeated.")
    private List<String> prefixes = List.of();

    @Option(
        names = "--replace",
        description =
            "Replace the user, ending its old secret. With no --prefix, it keeps those that it"
                + " has.")
    private boolean replace;

    @Override
    boolean change() throws IOException {
      if (prefixes.contains("")) {
        throw new IllegalArgumentException("an empty --prefix would allow every key");
      }
      UsersFile.User old = keyring().users().get(name);
      System.out.println("--credentials for " + name + ": " + add(old).path());
      return old != null;
    }

    private TlsFolder add(UsersFile.@Nullable User old) throws IOException {
      if (old != null && !replace) {
        throw new CommandFailure(Exit.REFUSED, "the user '" + name + "' exists; see --replace");
      } else if (old != null && prefixes.isEmpty() && !old.prefixes().isEmpty()) {
        System.out.println(name + " keeps its prefixes. To allow every key, remove it first.");
        return keyring().setUser(name, rights, old.prefixes());
      }
      return keyring().setUser(name, rights, prefixes);
    }
  }

  @Command(name = "rotate", description = "Give a user a second secret, or end its first.")
  static final class Rotate extends Change {
    @Parameters(paramLabel = "NAME", description = "The user's name.")
    private String name;

    @Option(names = "--finish", description = "End the old secret, once nobody uses it.")
    private boolean finish;

    @Override
    boolean change() throws IOException {
      UsersFile.User user = keyring().users().get(name);
      if (user == null) {
        throw new CommandFailure(Exit.NO, "there is no user '" + name + "'");
      } else if (finish) {
        keyring().finishRotation(name);
        return true;
      } else if (user.isRotating()) {
        throw new CommandFailure(
            Exit.REFUSED, "'" + name + "' has two secrets already; see --finish");
      }
      TlsFolder credentials = keyring().beginRotation(name, user);
      System.out.println("--credentials for " + name + ": " + credentials.path());
      return false;
    }
  }

  @Command(
      name = "remove",
      description = "Remove a user, also from the connections that it has open.")
  static final class Remove extends Change {
    @Parameters(paramLabel = "NAME", description = "The user's name.")
    private String name;

    @Override
    boolean change() throws IOException {
      if (!keyring().removeUser(name)) {
        throw new CommandFailure(Exit.NO, "there is no user '" + name + "'");
      }
      return true;
    }
  }

  @Command(name = "confirm", description = "Wait until every node enforces the keyring's users.")
  static final class Confirm extends Change {
    @Override
    boolean change() throws IOException {
      keyring().stamp();
      return true;
    }
  }

  @Command(name = "list", description = "List the users and their rights.")
  static final class Show extends OnKeyring {
    @Override
    protected void run() throws IOException {
      Output.Table table = new Output.Table("USER", "RIGHTS", "SECRETS", "PREFIXES");
      keyring()
          .users()
          .forEach((name, user) ->
              table.row(
                  name,
                  user.rightsText(),
                  user.secretHashes().size(),
                  String.join(" ", user.prefixes())));
      table.print();
    }
  }
}
