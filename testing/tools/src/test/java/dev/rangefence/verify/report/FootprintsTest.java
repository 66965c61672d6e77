package dev.rangefence.verify.report;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.verify.report.Footprints.Resource;
import dev.rangefence.verify.report.Footprints.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FootprintsTest {
  @Test
  void oneNodesLeakShowsInItsRolesPeaksAndALogThatIsCutDoesNot() {
    List<Sample> samples = new ArrayList<>();
    for (long minute = 0; minute < 60; minute++) {
      long nanos = MINUTES.toNanos(minute);
      samples.add(new Sample(nanos, "storage", "storage-1", Map.of(Resource.THREADS, minute)));
      samples.add(new Sample(nanos, "storage", "storage-2", Map.of(Resource.THREADS, 10L)));
      samples.add(new Sample(nanos, "storage", "storage-3", Map.of(Resource.DISK_MB, minute % 5)));
    }
    Footprints footprints = new Footprints(samples);

    assertThat(footprints.peaksByRole().get("threads storage")).startsWith(10, 10, 14).endsWith(59);
    assertThat(footprints.peaksByRole().get("disk_mb storage")).containsOnly(4);
    assertThat(footprints.table()).containsPattern("threads storage +10 +10 +14 ");
  }
}
