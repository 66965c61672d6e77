package dev.rangefence.raft.admission;

import dev.rangefence.raft.Member;

/**
 * Shows a peer a mark, and asks for its {@link Testimony}.
 *
 * @param wantsProof asks a leader to commit a new entry before it answers
 */
public record Inquiry(Member from, long lineage, Mark mark, boolean wantsProof) {}
