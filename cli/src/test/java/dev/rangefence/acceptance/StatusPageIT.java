package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The status page, in headless Chromium. It leaves a screenshot in {@code target}. */
class StatusPageIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  @AutoClose("quit")
  private final ChromeDriver browser = startBrowser();

  @Test
  void thePageFollowsTheClusterAndShowsKeysAsText() throws IOException {
    try (LocalCluster cluster =
            LocalCluster.temporary(ClusterSpec.defaults().withCount(Role.GATEWAY, 0));
        RangefenceClient client = cluster.clientBuilder().copies(Copies.NONE).build()) {
      browser.get(cluster.node("controller-3").http("/").toString());
      awaitText("liveness", "Live"::equals);
      // A node that is slow to answer for the first time leaves a gap in that view.
      Eventually.passes(() -> {
        assertThat(text("servers")).contains("cache-1", "cache-2", "cache-3");
        assertThat(text("storage")).contains("storage-3");
        assertThat(text("controllers")).contains(cluster.node("controller-2").address() + " up");
        assertThat(text("totals")).contains("1,024 ranges");
      });

      try (CheckedLoad _ = new CheckedLoad(cluster);
          Churner _ = Churner.start(cluster.access(), 500, 1, _ -> {})) {
        List<Key> hot = Collections.nCopies(200, Key.of(MARKUP));
        var timer =
            cluster.access().loop().every(Duration.ofMillis(10), () -> client.getAllAsync(hot));
        awaitText("hot-keys", text -> text.contains(MARKUP));
        awaitText("hit-rate", text -> text.matches("(9\\d|100)\\.\\d%"));
        awaitText("move-rate", text -> text.matches("[1-9].*"));
        awaitText("read-latency", text -> text.endsWith("s"));
        awaitText("write-latency", text -> text.endsWith("s"));
        assertThat(browser.findElements(By.tagName("img"))).isEmpty();
        Files.write(Path.of("target/status-page.png"), browser.getScreenshotAs(OutputType.BYTES));
        timer.cancel();
      }

      cluster.node("cache-2").kill();
      awaitText("servers", text -> !text.contains("cache-2"));
      cluster.node("storage-1").kill();
      awaitText("problems", text -> text.contains("cannot lose another node"));
      cluster.node("controller-3").kill();
      awaitText("liveness", text -> text.startsWith("Not live"));
    }
  }

  private String text(String id) {
    return browser.findElement(By.id(id)).getText();
  }

  private void awaitText(String id, Predicate<String> wanted) {
    assertThat(Waiting.until(Duration.ofMinutes(1), () -> wanted.test(text(id))))
        .as(() -> id + " shows: " + text(id))
        .isTrue();
  }

  private static ChromeDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Installed.program("chromium").toFile())
            .addArguments(
                "--headless",
                "--window-size=1250,1050",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      // Chromium refuses to run as root with its sandbox on.
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(Installed.program("chromedriver").toFile())
            .build(),
        options);
  }
}
