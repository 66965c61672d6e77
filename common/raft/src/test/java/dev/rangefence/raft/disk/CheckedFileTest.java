package dev.rangefence.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.codec.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckedFileTest {
  private Path path;
  private CheckedFile<String> file;

  @BeforeEach
  void write(@TempDir Path folder) throws IOException {
    path = folder.resolve("file");
    file = new CheckedFile<>(path, Codec.of(String.class));
    file.write("value");
  }

  @Test
  void aDraftThatACrashLeftChangesNothing() throws IOException {
    Files.writeString(path.resolveSibling("file.new"), "unfinished, and longer than the next");
    assertThat(file.read()).contains("value");
    file.write("next");
    assertThat(file.read()).contains("next");
  }

  @Test
  void anyChangedByteOrLostEndIsDamage() throws IOException {
    byte[] good = Files.readAllBytes(path);
    for (int i = 0; i < good.length; i++) {
      byte[] bad = good.clone();
      bad[i] ^= 1;
      Files.write(path, bad);
      assertThatThrownBy(file::read).isInstanceOf(DamagedException.class);
      Files.write(path, Arrays.copyOf(good, i));
      assertThatThrownBy(file::read).isInstanceOf(DamagedException.class);
    }
  }

  /** Damage leads to the replica being discarded, which another release's files must not. */
  @Test
  void anotherFormatIsRefusedAndNotTakenForDamage() throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path)).putInt(4, 1);
    CRC32C crc = new CRC32C();
    crc.update(bytes.array(), 4, bytes.capacity() - 4);
    Files.write(path, bytes.putInt(0, (int) crc.getValue()).array());

    assertThatThrownBy(file::read)
        .isNotInstanceOf(DamagedException.class)
        .hasMessageContaining("has disk format 1, but this release reads only format 2");
  }
}
