package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Confirmation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.node.DataFolder;
import dev.rangefence.storage.DisputeFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Makes a cluster that gives up acknowledged writes another cluster (G16). Nothing that is left
 * knows how far the lost disks had come, so no term can be chosen above theirs. But they keep the
 * old id, and every handshake turns that away.
 */
@Command(
    name = "relabel",
    description = "Give stopped storage nodes a new cluster id, to shut lost disks out for good.")
public final class RelabelCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      arity = "1..*",
      description = "The data folders of this machine's storage nodes.")
  private List<Path> folders;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The id that this command printed on the first machine (default: a new one).")
  private @Nullable String given;

  @Mixin private Confirmation confirmation;

  @Override
  public Integer call() throws IOException {
    ClusterId id =
        given == null
            ? ClusterId.draw(new SecureRandom(), System.currentTimeMillis())
            : ClusterId.parse(given);
    Map<Path, DataFolder> occupied = new LinkedHashMap<>();
    try {
      for (Path folder : folders) {
        occupied.computeIfAbsent(folder.toRealPath(), DataFolder::occupyForTool);
      }
      if (folders.stream().map(DataFolder::clusterIdOf).allMatch(Optional.of(id)::equals)) {
        throw new CommandFailure(
            Exit.REFUSED,
            "nothing was changed, since the id is %s already. It must be a new one, which this command draws without --id"
                .formatted(id));
      }
      confirmation.require(
          """
          These folders will belong to the cluster %s. No key in them changes.
          Every disk and every copy that keeps the old id is refused from then on, with the writes that only it has.
          Never relabel a disk that has been away: it could undo later writes.\
          """
              .formatted(id));
      for (DataFolder folder : occupied.values()) {
        folder.store(id);
        DisputeFile.clear(folder.contents());
      }
    } finally {
      occupied.values().forEach(DataFolder::close);
    }
    System.out.println("relabelled. On the other machines, add --id " + id);
    return Exit.DONE;
  }
}
