package dev.rangefence.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsFolderTest {
  /** It asks for the reason directly, since root may read every file. */
  @Test
  void onlyAMissingFileIsBlamedOnTheFoldersName(@TempDir Path path) throws IOException {
    TlsFolder folder = new TlsFolder(path);
    assertThat(folder.whyUnreadable(folder.key(), "a node")).contains("name the folder");

    Files.createFile(folder.key());
    assertThat(folder.whyUnreadable(folder.key(), "a node")).contains("may not read", "owner");
  }
}
