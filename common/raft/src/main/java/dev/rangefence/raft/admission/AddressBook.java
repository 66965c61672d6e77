package dev.rangefence.raft.admission;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Where a replica's peers are. A peer that is heard decides its own address. What others say counts
 * only while it is silent, so a stale hint or a second process of that name cannot divert its
 * traffic. No safety rests on any of this. One loop changes it, and any thread may look.
 */
public final class AddressBook {
  private static final long PRESENCE_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  /** How a peer was just now, from least to most. */
  public enum Presence {
    SILENT,
    STARTING,
    ADMITTED
  }

  /** A peer as one replica knows it. */
  public record Contact(Member member, Presence presence) {}

  private record Sighting(Member member, Presence presence, long atNanos) {}

  private final Member self;
  private final Clock clock;
  private final Map<String, Sighting> peers = new ConcurrentSkipListMap<>();

  AddressBook(Member self, Clock clock) {
    this.self = self;
    this.clock = clock;
  }

  public Optional<Member> find(String name) {
    return name.equals(self.name())
        ? Optional.of(self)
        : Optional.ofNullable(peers.get(name)).map(Sighting::member);
  }

  /** Takes a hint. */
  public void suggest(Member member) {
    saw(member, Presence.SILENT);
  }

  /** Takes another replica's contacts as hints: those that it hears, and voters unknown here. */
  void suggestAll(List<Contact> contacts, List<String> voters) {
    for (Contact contact : contacts) {
      String name = contact.member().name();
      if (contact.presence() != Presence.SILENT
          || (voters.contains(name) && find(name).isEmpty())) {
        suggest(contact.member());
      }
    }
  }

  void saw(Member member, Presence presence) {
    Sighting known = peers.get(member.name());
    if (!member.name().equals(self.name())
        && (known == null || presence.compareTo(presenceOf(known)) >= 0)) {
      peers.put(member.name(), new Sighting(member, presence, clock.nanos()));
    }
  }

  /** Whoever was at {@code address} is silent until it is seen again. */
  void doubt(Address address) {
    peers.replaceAll((_, known) ->
        known.member().address().equals(address)
            ? new Sighting(known.member(), Presence.SILENT, known.atNanos())
            : known);
  }

  /** Forgets those who are not among {@code voters}, and whom nobody has heard for a while. */
  void forgetAllBut(Collection<String> voters) {
    peers
        .values()
        .removeIf(known ->
            !voters.contains(known.member().name())
                && clock.nanos() - known.atNanos() > MEMORY_NANOS);
  }

  List<Member> members() {
    return peers.values().stream().map(Sighting::member).toList();
  }

  List<Contact> contacts() {
    return peers.values().stream().map(it -> new Contact(it.member(), presenceOf(it))).toList();
  }

  private Presence presenceOf(Sighting known) {
    return clock.nanos() - known.atNanos() < PRESENCE_NANOS ? known.presence() : Presence.SILENT;
  }
}
