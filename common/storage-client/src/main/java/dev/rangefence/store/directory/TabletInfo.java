package dev.rangefence.store.directory;

/**
 * One group's account of a tablet.
 *
 * @param bytes the size of its keys and values, which a split under load leaves slightly off
 * @param guardFragments how many intervals its guards are cut into
 */
public record TabletInfo(TabletRoute route, TabletPhase phase, long bytes, int guardFragments) {
  /** Tablets are named by their bounds. */
  public String name() {
    return route.bounds().toString();
  }
}
