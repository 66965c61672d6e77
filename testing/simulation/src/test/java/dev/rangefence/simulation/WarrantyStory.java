package dev.rangefence.simulation;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The stories of {@link SnapshotStoriesTest} that rest on a warranty, for a mutant's loader. */
public final class WarrantyStory {
  private WarrantyStory() {}

  public static @Nullable String failureOf(String story) throws IOException {
    SnapshotStoriesTest stories = new SnapshotStoriesTest();
    stories.giveTheKeysTwoOwners();
    try {
      stories.raceUnderAWarranty(story.equals("move"));
      return null;
    } catch (AssertionError failure) {
      return failure.getMessage();
    } finally {
      stories.end();
    }
  }
}
