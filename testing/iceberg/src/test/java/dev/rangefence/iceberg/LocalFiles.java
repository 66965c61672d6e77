package dev.rangefence.iceberg;

import org.apache.iceberg.TestTables;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** Stands in for Hadoop's file system. One of Iceberg's tests expects its words for a lost file. */
public final class LocalFiles extends TestTables.LocalFileIO {
  @Override
  public InputFile newInputFile(String path) {
    return new Input(super.newInputFile(path));
  }

  private record Input(InputFile file) implements InputFile {
    @Override
    public SeekableInputStream newStream() {
      if (!exists()) {
        throw new NotFoundException("Failed to open input stream for file: %s", location());
      }
      return file.newStream();
    }

    @Override
    public long getLength() {
      return file.getLength();
    }

    @Override
    public String location() {
      return file.location();
    }

    @Override
    public boolean exists() {
      return file.exists();
    }
  }
}
