package dev.rangefence.raft;

import java.util.List;

/**
 * Who is in a group. The learners are on their way in or out: one may still be needed to end its
 * own removal.
 */
public record Membership(List<Member> voters, List<Member> learners) {
  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  public boolean hasVoter(String name) {
    return voters.stream().anyMatch(member -> member.name().equals(name));
  }
}
