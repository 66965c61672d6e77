package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an {@link Inquiry}.
 *
 * @param yours the furthest mark that the asker has shown this peer
 * @param known where this peer believes the others to be
 * @param proof an entry that this peer, as leader, created and applied after the inquiry arrived
 */
public record Testimony(
    long lineage,
    Standing standing,
    Mark yours,
    View view,
    List<Member> known,
    @Nullable LogPosition proof) {}
