package dev.rangefence.controller.state;

import dev.rangefence.core.link.ClusterId;
import org.jspecify.annotations.Nullable;

/**
 * How the controllers stand with storage, which is their witness (I4).
 *
 * @param cluster null until the cluster is founded, and in data from before there were ids
 * @param storageIsNew the cluster was founded on storage that held nothing, and that has not yet
 *     been used. Only then may placement make empty tablets.
 * @param vouchedTerm the Raft term of the latest leader for which storage has vouched
 * @param halt why no lease is granted or renewed, if none is
 */
public record WitnessState(
    @Nullable ClusterId cluster, boolean storageIsNew, long vouchedTerm, @Nullable Halt halt) {
  public static final WitnessState NONE = new WitnessState(null, false, 0, null);
}
