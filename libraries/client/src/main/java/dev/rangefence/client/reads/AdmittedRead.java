package dev.rangefence.client.reads;

import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read, as {@link Admission} sees it. */
abstract class AdmittedRead<T> extends Operation<T> {
  private final Admission admission;

  /** Null unless it has been held back for overload. */
  Admission.@Nullable Ticket ticket;

  /** Whether some key of it was no hit. */
  boolean missed;

  /** Whether it has waited for want of any server. */
  boolean metOutage;

  AdmittedRead(Admission admission, long deadlineNanos, int keys) {
    super(deadlineNanos, (long) keys * BASE_WEIGHT_BYTES);
    this.admission = admission;
  }

  /** The servers that it would ask now, perhaps with repeats. */
  abstract List<Connection> servers();

  final int keys() {
    return (int) (weightBytes / BASE_WEIGHT_BYTES);
  }

  final boolean hasPermit() {
    return ticket != null && ticket.hasPermit();
  }

  @Override
  public final void onOutage() {
    metOutage = true;
  }

  @Override
  protected final boolean wasHeldUpByOverload() {
    return ticket != null && ticket.isToBlame();
  }

  @Override
  protected final void onLeave(boolean answered) {
    admission.ended(this, answered);
  }
}
