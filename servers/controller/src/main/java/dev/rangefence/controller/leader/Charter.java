package dev.rangefence.controller.leader;

import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.history.RestorableStore;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Storage's copy of what only the controllers know, from which a recovery restores it (I12).
 *
 * @param stamp a token that was issued after the last change, so a later charter has a higher one
 * @param voters the controllers that wrote it
 * @param clauses as in {@link ControllerState#charter}
 */
public record Charter(Token stamp, List<Address> voters, List<Command> clauses) {
  /** Hidden keys. They lie all over, since storage may lose some groups. */
  public static final List<Key> COPIES =
      IntStream.range(0, 64).mapToObj(i -> GatewayKeys.prefix("charter " + i).asKey()).toList();

  private static final Codec<Charter> CODEC = Codec.of(Charter.class);

  /** A database has one log, and so loses all copies or none. */
  static List<Key> copiesIn(Store store) {
    return store instanceof RestorableStore ? COPIES.subList(0, 1) : COPIES;
  }

  /** Fails unless every storage group answers. No leader before 0.6.0 has stored a charter. */
  public static CompletableFuture<Optional<Charter>> newestIn(Store store) {
    List<CompletableFuture<Optional<Charter>>> copies =
        copiesIn(store).stream().map(copy -> store.read(copy).thenApply(Charter::of)).toList();
    return CompletableFuture.allOf(copies.toArray(CompletableFuture[]::new))
        .thenApply(_ ->
            copies.stream()
                .flatMap(copy -> copy.join().stream())
                .max(Comparator.comparing(Charter::stamp)));
  }

  /** Whether the two differ in no more than their stamps. */
  boolean saysTheSameAs(Charter other) {
    return voters.equals(other.voters) && clauses.equals(other.clauses);
  }

  static Optional<Charter> of(Stored copy) {
    return Optional.ofNullable(copy.value()).map(value -> CODEC.decode(Raw.array(value)));
  }

  Bytes encode() {
    return Bytes.wrap(CODEC.encode(this));
  }
}
