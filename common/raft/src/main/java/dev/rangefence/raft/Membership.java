package dev.rangefence.raft;

import dev.rangefence.core.Address;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Who is in a group. The learners are on their way in or out: one may still be needed to end its
 * own removal.
 */
public record Membership(List<Member> voters, List<Member> learners) {
  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  /** The voter or learner at {@code address}. */
  public Optional<Member> at(Address address) {
    return Stream.concat(voters.stream(), learners.stream())
        .filter(member -> member.address().equals(address))
        .findFirst();
  }

  public boolean hasVoter(String name) {
    return voters.stream().anyMatch(member -> member.name().equals(name));
  }
}
