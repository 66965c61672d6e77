package dev.rangefence.raft.admission;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.core.Address;
import dev.rangefence.raft.Member;
import dev.rangefence.testkit.Races;
import org.junit.jupiter.api.Test;

/** The peer loop changes addresses while the replicators look them up. */
final class AddressBookRacesTest {
  @Test
  void aKnownPeerIsFoundThroughoutAChangeOfItsAddress() {
    Member self = new Member("self", Address.loopback(1));
    Member before = new Member("peer", Address.loopback(2));
    Member after = new Member("peer", Address.loopback(3));
    Races.explore(() -> {
      AddressBook book = Races.shared(new AddressBook(self, new Races.HeldLoop()));
      book.suggest(before);
      Races.run(
          () -> {
            book.doubt(before.address());
            book.suggest(after);
          },
          () -> require(book.find("peer").isPresent(), "the peer has an address"));
    });
  }
}
