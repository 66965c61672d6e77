package dev.rangefence.control;

import dev.rangefence.core.Address;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Guesses which controller leads. It follows hints, and otherwise tries each address in turn. One
 * thread only.
 */
public final class ControllerFinder {
  /** Followers go on naming a paused leader until they have elected another. */
  private static final int TURNS_TO_SHUN = 20;

  private final List<Address> seeds;
  private List<Address> known;
  private Address current;
  private @Nullable Address shunned;
  private int shunnedTurns;

  public ControllerFinder(List<Address> seeds) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("no address to find the controllers by");
    }
    this.seeds = List.copyOf(seeds);
    this.known = this.seeds;
    this.current = this.seeds.getFirst();
  }

  /** The address to try now. */
  public Address current() {
    return current;
  }

  /** How many addresses there are to try. */
  public int count() {
    return known.size();
  }

  /** Takes note of who the controllers are, so that replaced ones can be followed. */
  public void learn(List<Address> controllers) {
    Set<Address> all = new LinkedHashSet<>(controllers);
    all.addAll(seeds);
    known = new ArrayList<>(all);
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
    if (current.equals(shunned) && known.size() > 2) {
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
    return known.get((known.indexOf(address) + 1) % known.size());
  }
}
