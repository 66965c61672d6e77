package dev.rangefence.core.internal;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/**
 * A transport that can hand native memory to the kernel where it lies. A codec sees only its buffer,
 * so the borrower is found through the thread.
 */
public abstract class Borrower {
  /** Less is quicker to copy. */
  public static final int MIN_BYTES = 2 << 10;

  private static final FastThreadLocal<@Nullable Borrower> OF_THREAD = new FastThreadLocal<>();

  /** Appends some native memory to a buffer. */
  public interface Copier {
    void copy(long address, int length, ByteBuf out);
  }

  /**
   * Does what {@code copier} would, or has the memory sent in that place of {@code out}. It must stay
   * as it is until the link's {@code send} returns.
   */
  public static void lendOrCopy(long address, int length, ByteBuf out, Copier copier) {
    Borrower borrower = length < MIN_BYTES ? null : OF_THREAD.getIfExists();
    if (borrower == null || !borrower.borrow(address, length, out, copier)) {
      copier.copy(address, length, out);
    }
  }

  /** Makes this the calling thread's borrower. */
  protected final void enlist() {
    OF_THREAD.set(this);
  }

  protected abstract boolean borrow(long address, int length, ByteBuf out, Copier copier);
}
