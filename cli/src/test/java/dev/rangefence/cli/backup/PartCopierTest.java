package dev.rangefence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cli.backup.Manifest.Layer;
import dev.rangefence.cli.backup.Manifest.Part;
import dev.rangefence.cli.data.Progress;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.backup.ClusterView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartCopierTest {
  private static final List<Key> KEYS =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> Key.of("key-" + i))
          .filter(key -> Manifest.PARTS.getFirst().contains(key.position()))
          .limit(3000)
          .sorted()
          .toList();

  private static final ClusterView.Ticket VIEW = new ClusterView.Ticket(7, List.of());

  private final Random random = new Random(1);
  private final NavigableMap<Key, Stored> storage = new TreeMap<>();
  private BackupFolder folder;
  private Part part = Part.EMPTY;
  private long version;
  private int fetched;

  /** Gives pages and values in pieces of any size. */
  private final PartCopier.Source source =
      new PartCopier.Source() {
        @Override
        public Page keys(Cursor cursor) {
          if (!Manifest.PARTS.getFirst().contains(cursor.interval().first())) {
            throw new IllegalStateException("only the first part answers");
          }
          List<Page.Entry> entries =
              (cursor.after() == null ? storage : storage.tailMap(cursor.after(), false))
                  .entrySet().stream()
                      .limit(1 + random.nextInt(Page.MAX_ENTRIES))
                      .map(it -> new Page.Entry(it.getKey(), it.getValue().version(), Bytes.EMPTY))
                      .toList();
          return new Page(entries, entries.isEmpty() ? null : cursor.past(entries.getLast().key()));
        }

        @Override
        public List<Stored> values(List<Key> keys) {
          List<Key> some = keys.subList(0, 1 + random.nextInt(keys.size()));
          fetched += some.size();
          return some.stream().map(storage::get).toList();
        }
      };

  @BeforeEach
  void makeTheFolder(@TempDir Path path) throws IOException {
    folder = new BackupFolder(path);
    folder.saveDraft(1, Manifest.empty("cluster"));
    KEYS.forEach(this::put);
    copy();
  }

  @Test
  void anyRunOfChangesReadsBackAndTheLayersStayFew() throws IOException {
    for (int round = 0; round < 150; round++) {
      int from = random.nextInt(KEYS.size());
      int count = round < 70 ? 3 : random.nextInt(2000);
      int deletes = random.nextInt(4);
      KEYS.stream()
          .skip(from)
          .limit(count)
          .forEach(key -> {
            if (random.nextInt(3) < deletes) {
              storage.remove(key);
            } else {
              put(key);
            }
          });
      copy();
      assertThat(part.layers()).hasSizeLessThanOrEqualTo(64);
    }
  }

  @Test
  void onlyWhatChangedIsFetched() throws IOException {
    put(KEYS.get(7));
    storage.remove(KEYS.get(9));
    assertThat(copy()).isEqualTo(1);
    assertThat(copy()).isZero();
    assertThat(part.layers()).hasSize(2);
  }

  @Test
  void aDamagedLayerIsNotBuiltOn() throws IOException {
    Layer layer = part.layers().getFirst();
    Path keys = folder.resolve(layer.keys().file());
    Files.write(keys, new byte[(int) layer.keys().bytes()]);
    assertThat(copy()).isEqualTo(KEYS.size());

    Files.delete(folder.resolve(part.layers().getFirst().values().file()));
    assertThat(copy()).isEqualTo(KEYS.size());
  }

  @Test
  void aLayerWhoseValuesHaveRottedIsNotBuiltOn() throws IOException {
    Path values = folder.resolve(part.layers().getFirst().values().file());
    byte[] bytes = Files.readAllBytes(values);
    bytes[0] ^= 1;
    Files.write(values, bytes);
    Draft first = new Draft(folder, "cluster");
    first.replace(0, part);
    first.finish("");

    Draft next = new Draft(folder, "cluster");
    assertThat(next.part(0)).isEqualTo(part);
    next.dropDamagedParts();
    part = next.part(0);
    assertThat(copy()).isEqualTo(KEYS.size());
  }

  @Test
  void eachAttemptFirstDeletesTheLayersThatNoDraftNames() throws IOException {
    Draft draft = new Draft(folder, "cluster");
    draft.replace(0, part);
    put(KEYS.getFirst());
    copy();
    draft.begin();

    assertThat(folder.resolve(part.layers().getFirst().values().file())).exists();
    assertThat(folder.resolve(part.layers().getLast().values().file())).doesNotExist();
  }

  @Test
  void theNextRunKeepsWhatAStoppedRunsHelperHadCopied() throws IOException {
    folder.offerView(1, VIEW);
    folder.savePart(1, VIEW.id(), 0, part);

    assertThat(new Draft(folder, "another cluster").part(0)).isEqualTo(Part.EMPTY);
    assertThatTheNextRunFetchesNothing();
  }

  @Test
  void theNextRunKeepsWhatAStoppedRunHadJustCopiedItself() throws IOException {
    Draft draft = new Draft(folder, "cluster");
    draft.begin();
    try (ViewCopy copy = new ViewCopy(folder, 1, VIEW, source)) {
      assertThatThrownBy(() -> copy.lead(draft)).hasMessage("only the first part answers");
    }

    assertThatTheNextRunFetchesNothing();
  }

  private void assertThatTheNextRunFetchesNothing() throws IOException {
    Draft next = new Draft(folder, "cluster");
    next.dropDamagedParts();
    next.begin();
    part = next.part(0);
    assertThat(copy()).isZero();
  }

  @Test
  void aHelperThatHasLostItsLockEmptiesNoFinishedFile() throws IOException {
    String chosen = folder.newLayerName(1, 0);
    put(KEYS.getFirst());
    copy();

    new LayerWriter(folder, chosen).close();
    assertThat(copy()).isZero();
  }

  @Test
  void aLeaderThatHasLostItsLockDeletesNone() throws IOException {
    Draft cutOff = new Draft(folder, "cluster");
    Draft next = new Draft(folder, "cluster");
    next.replace(0, part);
    next.finish("later");

    assertThatThrownBy(() -> cutOff.finish("earlier")).hasMessageContaining("has finished");
    assertThatThrownBy(cutOff::begin).hasMessageContaining("has finished");
    assertThat(copy()).isZero();
  }

  @Test
  void aLeaderThatHasLostItsLockDeletesNothingWhileItsSuccessorIsAtWork() throws IOException {
    Draft cutOff = new Draft(folder, "cluster");
    Draft next = new Draft(folder, "cluster");
    next.replace(0, part);

    assertThatThrownBy(cutOff::begin).hasMessageContaining("taken over");
    assertThatThrownBy(() -> cutOff.finish("earlier")).hasMessageContaining("taken over");
    next.finish("later");
    assertThat(copy()).isZero();
  }

  @Test
  void aLeaderThatHasLostItsLockCannotRenameAManifestThatItHadReady() throws IOException {
    Path layer = folder.resolve(part.layers().getFirst().keys().file());
    Path ready = Files.createFile(layer.resolveSibling("manifest.json.1.new"));

    assertThat(new Draft(folder, "cluster").number).isEqualTo(1);

    assertThat(ready).doesNotExist();
  }

  @Test
  void aLeaderThatHasLostItsLockDeletesNothingThatItsSuccessorFindsInTheDraft() throws IOException {
    Draft cutOff = new Draft(folder, "cluster");
    cutOff.replace(0, part);
    cutOff.begin();

    cutOff.folder.deleteLeftovers(1, Manifest.empty("cluster"));

    assertThatTheNextRunFetchesNothing();
  }

  /** A process holds the part's lock. If it wakes, it does so during the leader's first read. */
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedHelperHoldsNoBackupUp(boolean wakes) throws IOException {
    Draft draft = new Draft(folder, "cluster");
    PartCopier.Source whole =
        new PartCopier.Source() {
          @Override
          public Page keys(Cursor cursor) {
            if (!Manifest.PARTS.getFirst().contains(cursor.interval().first())) {
              return new Page(List.of(), null);
            } else if (wakes) {
              Uncheck.run(() -> folder.savePart(1, VIEW.id(), 0, part));
            }
            return source.keys(cursor);
          }

          @Override
          public List<Stored> values(List<Key> keys) {
            return source.values(keys);
          }
        };
    fetched = 0;
    String hold =
        "import fcntl, sys; f = open(sys.argv[1], 'w'); fcntl.lockf(f, fcntl.LOCK_EX, 1);"
            + " input('held\\n')";
    Process helper = new ProcessBuilder("python3", "-c", hold, folder + "/parts.lock").start();
    try (ViewCopy copy = new ViewCopy(folder, 1, VIEW, whole)) {
      assertThat(helper.inputReader().readLine()).isEqualTo("held");

      copy.lead(draft);
    } finally {
      helper.destroy();
    }

    assertThat(fetched).isEqualTo(wakes ? 0 : KEYS.size());
    part = draft.finish("now").parts().getFirst();
    assertThat(copy()).isZero();
  }

  private void put(Key key) {
    version++;
    byte[] value = new byte[random.nextInt(20)];
    random.nextBytes(value);
    storage.put(key, new Stored(new Version(version), Bytes.wrap(value)));
  }

  /** Checks the copy against storage, and returns how many values it took. */
  private int copy() throws IOException {
    fetched = 0;
    part = new PartCopier(source, folder, 1, 0, new Progress("copied", 0)).copyOver(part);
    NavigableMap<Key, Stored> saved = new TreeMap<>();
    try (PartReader reader = new PartReader(folder, part.layers())) {
      for (PartReader.Entry entry = reader.next(); entry != null; entry = reader.next()) {
        saved.put(entry.key(), new Stored(entry.version(), reader.valueOf(entry)));
      }
    }
    assertThat(saved).isEqualTo(storage);
    assertThat(part.keys()).isEqualTo(storage.size());
    return fetched;
  }
}
