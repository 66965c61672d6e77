package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import java.nio.ByteBuffer;

/**
 * A value where it lies in the client's memory, which is used again for other values. Its bytes can
 * only be copied out, and only on the reader's thread until the reader returns. Other use throws.
 */
public final class LentValue {
  private final ByteBuffer view;
  private final Thread borrower = Thread.currentThread();
  private boolean returned;

  private LentValue(ByteBuffer view) {
    this.view = view;
  }

  /** Shows {@code view} to {@code reader} for the length of one call, as a client does. */
  public static void lend(ValueReader reader, int index, long version, ByteBuffer view) {
    LentValue value = new LentValue(view);
    try {
      reader.foundInPlace(index, new Version(version), value);
    } finally {
      value.returned = true;
    }
  }

  /** In bytes. */
  public int length() {
    return view.remaining();
  }

  /** Puts the value at the position of {@code target}, and moves that on. */
  public void copyTo(ByteBuffer target) {
    if (returned || !borrower.equals(Thread.currentThread())) {
      throw new IllegalStateException("a lent value may be used only inside the call that got it");
    }
    int at = target.position();
    target.put(at, view, view.position(), length()).position(at + length());
  }

  /** Returns a copy, which may be kept. */
  public Bytes copy() {
    byte[] bytes = new byte[length()];
    copyTo(ByteBuffer.wrap(bytes));
    return Bytes.wrap(bytes);
  }
}
