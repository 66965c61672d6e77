package dev.rangefence.bench.workload;

import dev.rangefence.core.internal.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Another traffic, in which the keys take turns to have the files of a folder as their values. */
final class FileTraffic implements Traffic {
  private static final long MAX_FOLDER_BYTES = 256 << 20;

  private final Traffic usual;
  private final List<byte[]> files = new ArrayList<>();

  FileTraffic(Traffic usual, Path folder) {
    this.usual = usual;
    if (!Files.isDirectory(folder)) {
      throw new IllegalArgumentException(folder + " is not a folder");
    }
    try (Stream<Path> all = Files.walk(folder)) {
      long bytes = 0;
      for (Path file : all.filter(Files::isRegularFile).sorted().toList()) {
        long size = Files.size(file);
        bytes += size;
        if (size > Limits.MAX_VALUE_BYTES || bytes > MAX_FOLDER_BYTES) {
          throw new IllegalArgumentException(
              file + " is too much: a value has at most 16 MiB, and the folder 256 MiB");
        } else if (size > 0) {
          files.add(Files.readAllBytes(file));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (files.isEmpty()) {
      throw new IllegalArgumentException(folder + " has no file to take values from");
    }
  }

  @Override
  public byte[] content(int key) {
    return files.get(key % files.size());
  }

  @Override
  public int loadedBytes(int key) {
    return usual.loadedBytes(key) == 0 ? 0 : content(key).length;
  }

  @Override
  public Iterator<Operation> inSpell(int client, double queriesPerSecond) {
    return usual.inSpell(client, queriesPerSecond);
  }

  @Override
  public int keys() {
    return usual.keys();
  }

  @Override
  public int writableKeys() {
    return usual.writableKeys();
  }

  @Override
  public boolean permanent(int key) {
    return usual.permanent(key);
  }

  @Override
  public byte[] name(int key) {
    return usual.name(key);
  }

  @Override
  public Iterator<Operation> operations(
      int client, double queriesPerSecond, double queriesSoFar, int fromSecond) {
    return usual.operations(client, queriesPerSecond, queriesSoFar, fromSecond);
  }
}
