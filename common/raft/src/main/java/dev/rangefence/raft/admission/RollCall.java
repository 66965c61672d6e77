package dev.rangefence.raft.admission;

import dev.rangefence.core.Address;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Witnesses.Occasion;
import dev.rangefence.raft.admission.AddressBook.Contact;
import dev.rangefence.raft.admission.AddressBook.Presence;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What one round of reports shows. This is all of admission's counting.
 *
 * <p>The voters are those of the longest log. That log has every entry from before its
 * configuration, and any later entry needed a majority of these voters. During a swap that may be
 * either of two sets of voters, so each count must be enough in both.
 */
final class RollCall {
  private final Report own;
  private final List<Report> all;
  private final Map<String, Report> byName = new TreeMap<>();
  private final List<String> voters;
  private final List<List<String>> halves;
  private final List<Report> strangers;

  RollCall(Report own, List<Report> answers) {
    this.own = own;
    Predicate<Report> kin = it -> it.lineage() == 0 || it.lineage() == own.lineage();
    strangers = answers.stream().filter(kin.negate()).toList();
    all = Stream.concat(Stream.of(own), answers.stream().filter(kin)).toList();
    all.forEach(it -> byName.merge(it.name(), it, (a, b) -> bootOf(a) >= bootOf(b) ? a : b));
    byName.put(own.name(), own);
    List<String> listed =
        states()
            .filter(state -> !state.voters().isEmpty())
            .max(Comparator.comparing(ReplicaState::last))
            .map(ReplicaState::voters)
            .orElse(List.of());
    voters = listed.stream().distinct().toList();
    halves = halvesOf(listed);
  }

  /** Whether a replica of another lineage answered. */
  boolean hasStrangers() {
    return !strangers.isEmpty();
  }

  /** Whether that lineage has replaced this replica's. */
  boolean hasSuccessors() {
    return successors().findAny().isPresent();
  }

  Optional<Report> leadingSuccessor() {
    return successors().filter(RollCall::leads).findFirst();
  }

  /**
   * Where another process has a better right to this name, if anyone hears one: it is admitted, or
   * it is starting with a later boot.
   */
  Optional<Address> rival() {
    Presence enough = isSuperseded(own) ? Presence.STARTING : Presence.ADMITTED;
    Stream<Member> direct = all.stream().filter(it -> it.state().admitted()).map(Report::from);
    return Stream.concat(direct, all.stream().flatMap(it -> contactsOf(it, enough)))
        .filter(member -> member.name().equals(own.name()))
        .map(Member::address)
        .findFirst();
  }

  /** The peer that says that it leads, in the highest term. */
  Optional<Report> leader() {
    return byName.values().stream()
        .filter(RollCall::leads)
        .max(Comparator.comparingLong(it -> it.state().term()));
  }

  /**
   * Whether this replica's term has leapt past all of theirs, so that it would depose any leader.
   */
  boolean hasOutrunItsPeers() {
    return peers().allMatch(it -> Boot.isLeap(it.state().term(), own.state().term()));
  }

  /** Whether the admitted voters are a majority, and one of them has the longest log. */
  boolean peersCanElect() {
    List<Report> admitted =
        peers().filter(it -> voters.contains(it.name()) && it.state().admitted()).toList();
    return isMajority(admitted.stream().map(Report::name).toList(), halves)
        && admitted.stream().anyMatch(it -> it.state().last().equals(longestLog()));
  }

  /** Whether {@code leader} and the admitted voters that it hears are a majority. */
  boolean canCommitWithoutThisReplica(Report leader) {
    List<String> heard =
        Stream.concat(Stream.of(leader.from()), contactsOf(leader, Presence.ADMITTED))
            .map(Member::name)
            .filter(name -> !name.equals(own.name()))
            .toList();
    return isMajority(heard, halvesOf(leader.state().voters()));
  }

  /** Whether a peer is on its way in without a leader, and has the highest term. */
  boolean peerIsBidding() {
    return peers()
        .filter(it -> !it.state().admitted() && bootOf(it) != 0)
        .anyMatch(it -> bootOf(it) == it.state().term() && bootOf(it) == highestTerm());
  }

  /** Whom some peer follows. */
  Optional<String> followed() {
    return states().flatMap(state -> Stream.ofNullable(state.leader())).findFirst();
  }

  LogPoint longestLog() {
    return states().map(ReplicaState::last).reduce(LogPoint.START, LogPoint::max);
  }

  /** Whether a peer's log ends in a term that this replica's {@code ancestry} has leapt over. */
  boolean hasDivergedFrom(Ancestry ancestry) {
    return peers().anyMatch(it -> ancestry.bypassesTermOf(it.state().last()));
  }

  long highestTerm() {
    return states().mapToLong(ReplicaState::term).max().orElseThrow();
  }

  List<Address> peerAddresses() {
    return all.stream().skip(1).map(it -> it.from().address()).distinct().toList();
  }

  boolean isVoter() {
    return voters.contains(own.name());
  }

  /**
   * The voter that draws the lineage: the first of those with the longest log, since an empty disk
   * knows of no former one. Every voter has answered by then, and no log can grow.
   */
  String founder() {
    return voters.stream()
        .filter(name ->
            byName.containsKey(name) && byName.get(name).state().last().equals(longestLog()))
        .min(Comparator.naturalOrder())
        .orElseGet(() -> Collections.min(voters));
  }

  List<String> silentVoters() {
    return voters.stream().filter(name -> !byName.containsKey(name)).toList();
  }

  /** Whether no answer that is still to come could matter. A sole voter may yet hear of others. */
  boolean isComplete() {
    return voters.size() > 1 && silentVoters().isEmpty();
  }

  List<String> votersWhoseDisksAre(DiskState state) {
    return voters.stream()
        .filter(name -> byName.containsKey(name) && diskOf(byName.get(name)) == state)
        .toList();
  }

  /**
   * Why the witnesses are asked, if these reports are enough to do without a leader. A majority
   * must answer, so that no earlier leader can go on. And the intact disks among them must meet
   * every majority, so that the longest log has all that was committed, short of a hidden rollback.
   * Before there are intact disks, it takes every voter. So it does for a disk that has moved to
   * count, since its original could make a majority with the silent ones, unheard by any witness.
   */
  Optional<Occasion> occasion() {
    List<String> doubtful = new ArrayList<>(voters);
    doubtful.removeAll(votersWhoseDisksAre(DiskState.INTACT));
    if (silentVoters().isEmpty()) {
      doubtful.removeAll(votersWhoseDisksAre(DiskState.MOVED));
    }
    boolean unanimous = silentVoters().isEmpty() && votersWhoseDisksAre(DiskState.BEHIND).isEmpty();
    boolean met = halves.stream().noneMatch(half -> isMajority(doubtful, List.of(half)));
    if (!isVoter() || !isMajority(byName.keySet(), halves) || !(unanimous || met)) {
      return Optional.empty();
    } else if (unanimous && longestLog().equals(LogPoint.START)) {
      return Optional.of(Occasion.FOUNDING);
    }
    return Optional.of(
        doubtful.isEmpty() && voters.size() > 1
            ? Occasion.EVERY_VOTER_ANSWERED
            : Occasion.UNVOUCHED);
  }

  private static List<List<String>> halvesOf(List<String> listed) {
    int middle = listed.size() / 2;
    return listed.stream().distinct().count() == listed.size()
        ? List.of(listed)
        : List.of(listed.subList(0, middle), listed.subList(middle, listed.size()));
  }

  private static boolean isMajority(Collection<String> names, List<List<String>> ofEach) {
    return ofEach.stream()
        .allMatch(half -> 2 * half.stream().filter(names::contains).count() > half.size());
  }

  private DiskState diskOf(Report peer) {
    return isSuperseded(peer) ? DiskState.BEHIND : peer.disk();
  }

  /** The peer itself may not know yet. */
  private boolean isSuperseded(Report peer) {
    return all.stream().anyMatch(it -> Boot.numberOf(peer.name(), it.boots()) > bootOf(peer));
  }

  private Stream<Report> successors() {
    return strangers.stream()
        .filter(it -> Lineage.areRelated(it.lineage(), own.lineage()))
        .filter(it -> Boot.isLeap(own.state().term(), it.state().term()));
  }

  private Stream<Report> peers() {
    return byName.values().stream().filter(it -> !it.name().equals(own.name()));
  }

  private Stream<ReplicaState> states() {
    return byName.values().stream().map(Report::state);
  }

  private static Stream<Member> contactsOf(Report report, Presence least) {
    return report.contacts().stream()
        .filter(contact -> contact.presence().compareTo(least) >= 0)
        .map(Contact::member);
  }

  private static boolean leads(Report report) {
    return report.name().equals(report.state().leader()) && report.state().admitted();
  }

  private static long bootOf(Report report) {
    return Boot.numberOf(report.name(), report.boots());
  }
}
