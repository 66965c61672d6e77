package dev.rangefence.controller.state;

import dev.rangefence.controller.state.ControllerState.Image;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Sighting.Instance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Runs a {@link ControllerState} as a replicated state machine, in memory. */
public final class ControllerMachine implements StateMachine<Command, Long> {
  private static final String SNAPSHOT_FILE = "ledger";
  private static final String ANNEX_FILE = "annex";

  /** On disk, the tag is the version of the format. */
  sealed interface Stored {}

  @Tag(1)
  record Version1(ImageOfFormat1 image) implements Stored {}

  @Tag(2)
  record Version2(Image image, Instance database, WitnessState witnessState) implements Stored {}

  /** Formats 1 to 6 are only read, or are parts of later ones. */
  @Tag(3)
  record Version3(Version2 rest, Doubts.Image doubts, List<DrainedProcess> drained)
      implements Stored {}

  /** That of a closed cluster. */
  @Tag(4)
  record Version4(Version3 rest) implements Stored {}

  @Tag(5)
  record Version5(Version3 rest, boolean closed, ClusterVersion version) implements Stored {}

  /** That of a cluster which fronts tables. */
  @Tag(6)
  record Version6(Version5 rest) implements Stored {}

  @Tag(7)
  record Version7(Version5 rest, boolean fronts, List<CommitLevel> endedAdmissions)
      implements Stored {}

  /** Written once the cluster's version is 0.6. */
  @Tag(8)
  record Version8(Version7 rest, Token birth) implements Stored {}

  /** A snapshot's second file, which those from before 0.4.1 lack. */
  sealed interface Annex {}

  /**
   * @param checksum of the first file as it was meant, since Raft sums only what was written
   */
  @Tag(1)
  record Annex1(int checksum, ServerNotes.Image notes) implements Annex {}

  private static final Codec<Annex> ANNEX = Codec.of(Annex.class);
  private static final Codec<Stored> STORED = Codec.of(Stored.class);
  private static final Codec<Command> COMMANDS = Codec.of(Command.class);

  /** Hears of leaderTerm, and of each command while the state is exactly as that left it. */
  public interface Observer {
    void onLead();

    void onApplied(Effects effects);

    void onStepDown();
  }

  private final Observer observer;
  private volatile ControllerState state = new ControllerState(Image.EMPTY);

  public ControllerMachine(Observer observer) {
    this.observer = observer;
  }

  /** The current state. It is never replaced while this replica leads. */
  public ControllerState state() {
    return state;
  }

  @Override
  public Codec<Command> codec() {
    return COMMANDS;
  }

  /** The state is small whatever users store, and a full disk is cured only by more commands. */
  @Override
  public boolean needsRoom(Command command) {
    return false;
  }

  @Override
  public void open(Path folder) {
    state = new ControllerState(Image.EMPTY);
  }

  @Override
  public List<Long> apply(List<Entry<Command>> entries) {
    List<Long> results = new ArrayList<>(entries.size());
    for (Entry<Command> entry : entries) {
      Effects effects = state.apply(entry.command());
      results.add(effects.result);
      observer.onApplied(effects);
    }
    return results;
  }

  @Override
  public SnapshotWriter snapshot() {
    Stored stored = stored();
    ServerNotes.Image notes = state.notes().image();
    SnapshotWriter departures = state.notes().departuresWriter();
    return folder -> {
      departures.writeTo(folder);
      byte[] bytes = STORED.encode(stored);
      Files.write(folder.resolve(ANNEX_FILE), ANNEX.encode(new Annex1(checksum(bytes), notes)));
      Files.write(folder.resolve(SNAPSHOT_FILE), bytes);
    };
  }

  /** In the newest format that every controller of the cluster can read (I10). */
  private Stored stored() {
    Version2 rest = new Version2(state.image(), state.database(), state.witnessState());
    Version3 whole = new Version3(rest, state.doubts().image(), state.drainedProcesses());
    Version5 versioned = new Version5(whole, state.closed(), state.version());
    Version7 ofV05 = new Version7(versioned, state.fronts(), state.endedAdmissions().levels());
    return state.version().isAtLeast(ClusterVersion.V0_6)
        ? new Version8(ofV05, state.birth())
        : ofV05;
  }

  private static int checksum(byte[] bytes) {
    CRC32C sum = new CRC32C();
    sum.update(bytes);
    return (int) sum.getValue();
  }

  @Override
  public void restore(Path folder) throws IOException {
    byte[] bytes = Files.readAllBytes(folder.resolve(SNAPSHOT_FILE));
    ServerNotes.Image notes = new ServerNotes.Image(List.of(), List.of());
    Path annexFile = folder.resolve(ANNEX_FILE);
    if (Files.exists(annexFile)
        && ANNEX.decode(Files.readAllBytes(annexFile)) instanceof Annex1 annex) {
      if (annex.checksum() != checksum(bytes)) {
        throw new IOException("the snapshot in " + folder + " is damaged");
      }
      notes = annex.notes();
    }
    state = decode(bytes);
    state.notes().restore(notes);
    state.notes().restoreDepartures(folder);
  }

  private static ControllerState decode(byte[] bytes) {
    return switch (STORED.decode(bytes)) {
      case Version1(ImageOfFormat1 image) -> new ControllerState(image.convert());
      case Version2 stored -> restored(stored, Doubts.Image.NONE, List.of());
      case Version3(Version2 rest, Doubts.Image doubts, List<DrainedProcess> drained) ->
          restored(rest, doubts, drained);
      case Version4(Version3 whole) -> restored(new Version5(whole, true, ClusterVersion.V0_3));
      case Version5 stored -> restored(stored);
      case Version6(Version5 rest) -> restored(new Version7(rest, true, List.of()));
      case Version7 stored -> restored(stored);
      case Version8(Version7 rest, Token birth) -> {
        ControllerState restored = restored(rest);
        restored.restoreBirth(birth);
        yield restored;
      }
    };
  }

  private static ControllerState restored(Version7 stored) {
    ControllerState restored = restored(stored.rest());
    if (stored.fronts()) {
      restored.apply(new Command.ReserveFronted());
    }
    stored.endedAdmissions().forEach(restored.endedAdmissions()::add);
    return restored;
  }

  private static ControllerState restored(Version5 stored) {
    Version3 whole = stored.rest();
    ControllerState restored = restored(whole.rest(), whole.doubts(), whole.drained());
    restored.apply(new Command.SetClosed(stored.closed()));
    restored.apply(new Command.RaiseVersion(stored.version()));
    return restored;
  }

  private static ControllerState restored(
      Version2 stored, Doubts.Image doubts, List<DrainedProcess> drained) {
    return new ControllerState(
        stored.image(), stored.database(), stored.witnessState(), doubts, drained);
  }

  @Override
  public void onLead() {
    observer.onLead();
  }

  @Override
  public void onStepDown() {
    observer.onStepDown();
  }
}
