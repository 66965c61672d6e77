package dev.rangefence.core.time;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;

/** Switches and time stamps in a file that all processes of an experiment share. Never shipped. */
public final class Lab {
  public static final int SEND = 1, REPLY = 2, APPLY = 4, LAST = 8, INTAKE = 16, DIRECT = 32;
  public static final boolean LOCKS = System.getenv("LAB_LOCKS") != null;
  private static final ByteBuffer SHARED = map().order(ByteOrder.LITTLE_ENDIAN);

  private Lab() {}

  private static ByteBuffer map() {
    String path = System.getenv("LAB_FILE");
    if (path == null) {
      return ByteBuffer.allocate(4096);
    }
    try (RandomAccessFile file = new RandomAccessFile(path, "rw")) {
      return file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, 4096);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static boolean on(int flag) {
    return (SHARED.getLong(0) & flag) != 0;
  }

  public static long setting(int number, long usual) {
    long set = SHARED.getLong(8 * number);
    return set == 0 ? usual : set;
  }

  public static void stamp(int step) {
    if (on(1024)) {
      SHARED.putLong(128 + 64 * step, System.nanoTime());
    }
  }

  public static long stampOf(int step) {
    return SHARED.getLong(128 + 64 * step);
  }

  public static void visit(int flag, Loop loop, Runnable task) {
    if (!on(flag)
        || !loop.tryVisit(
            () -> {
              task.run();
              return true;
            })) {
      loop.execute(task);
    }
  }
}
