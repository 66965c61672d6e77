package dev.rangefence.control;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.KnownControllers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Guesses which controller leads. It follows hints, and otherwise tries each address in turn. One
 * thread only.
 */
public final class ControllerFinder {
  /** Followers go on naming a paused leader until they have elected another. */
  private static final int TURNS_TO_SHUN = 20;

  private final List<Address> seeds;
  private final KnownControllers known;
  private Address current;
  private @Nullable Address shunned;
  private int shunnedTurns;

  public ControllerFinder(KnownControllers known, List<Address> seeds) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("no address to find the controllers by");
    }
    this.seeds = List.copyOf(seeds);
    this.known = known;
    this.current = this.seeds.getFirst();
  }

  /** The list that this finder goes by, for its caller to feed. */
  public KnownControllers known() {
    return known;
  }

  /** The address to try now. */
  public Address current() {
    return current;
  }

  /** How many addresses there are to try. */
  public int count() {
    return known.and(seeds).size();
  }

  /** {@code tried} is down or does not lead. It may have named a {@code leader}. */
  public void missed(Address tried, @Nullable Address leader) {
    if (!tried.equals(current)) {
      return;
    }
    if (--shunnedTurns <= 0) {
      shunned = null;
    }
    if (leader != null && !leader.equals(tried) && !leader.equals(shunned)) {
      current = leader;
      return;
    }
    current = after(tried);
    if (current.equals(shunned) && count() > 2) {
      current = after(current);
    }
  }

  /** {@code tried} kept us waiting, and would again, so it is left out for a while. */
  public void silent(Address tried) {
    shunned = tried;
    shunnedTurns = TURNS_TO_SHUN;
    missed(tried, null);
  }

  private Address after(Address address) {
    List<Address> all = known.and(seeds);
    return all.get((all.indexOf(address) + 1) % all.size());
  }
}
