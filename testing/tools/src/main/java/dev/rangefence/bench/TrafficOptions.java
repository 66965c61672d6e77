package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;
import static java.util.Objects.requireNonNullElse;

import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.TraceTraffic;
import dev.rangefence.bench.workload.TrafficSpec;
import dev.rangefence.bench.workload.Workload;
import dev.rangefence.client.Copies;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that scale a workload and its clients. */
final class TrafficOptions {
  private static final int MAX_OBJECTS = 500_000_000;
  private static final int MAX_MEAN_BYTES = 500_000;
  private static final int MAX_CLIENTS = 2_000;
  private static final int MAX_OTHER_KEYS = 100;

  @Option(
      names = "--objects",
      paramLabel = "N",
      description = "How many objects. Default: the workload's.")
  @Nullable Integer objects;

  @Option(
      names = "--value-bytes",
      paramLabel = "N",
      description = "Their mean size. Default: the workload's.")
  @Nullable Integer meanBytes;

  @Option(
      names = "--values",
      paramLabel = "DIR",
      description = "Use the files in this folder as the values. Default: generated ones.")
  @Nullable Path values;

  @Option(
      names = "--zipf",
      paramLabel = "S",
      description = "The skew of reads and writes. Default: the workload's.")
  @Nullable Double zipfExponent;

  @Option(
      names = "--write-share",
      paramLabel = "SHARE",
      description = "Writes as a share of key operations. Default: the workload's.")
  @Nullable Double writeShare;

  @Option(
      names = "--writes-per-second",
      paramLabel = "N",
      description = "A fixed write rate instead of a share.")
  @Nullable Double writesPerSecond;

  @Option(
      names = "--hot-writes",
      paramLabel = "N",
      description = "In one-key: the key's writes a second. Default: 400.")
  @Nullable Double hotWrites;

  @Option(
      names = "--hot-share",
      paramLabel = "SHARE",
      description = "In one-key: the share of queries that read it. Default: 0.95.")
  @Nullable Double hotShare;

  @Option(
      names = "--hot-with",
      paramLabel = "N",
      description = "In one-key: the other keys in each query. Default: 0.")
  @Nullable Integer hotWith;

  @Option(
      names = "--hot-seconds",
      paramLabel = "N",
      description = "In one-key: the time until another key takes its place. Default: 5.")
  @Nullable Integer hotSeconds;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Clients, each with its own connections. Default: the workload's.")
  @Nullable Integer clients;

  @Option(
      names = "--copies",
      paramLabel = "KIND",
      description =
          "How Rangefence's clients use copies: none, revalidate, lease or both (the default).")
  Copies copies = Copies.BOTH;

  @Option(
      names = "--copy-share",
      paramLabel = "SHARE",
      description =
          "Room for copies in each client, as a share of the data. Default: ${DEFAULT-VALUE}.")
  double copyShare = 0.005;

  /** The traffic of a built-in workload, or else of the trace file with this name. */
  TrafficSpec resolve(String name, Share share) {
    require(copyShare >= 0, "--copy-share cannot be negative");
    require(values == null || meanBytes == null, "--values sets the sizes, so omit --value-bytes");
    require(
        Stream.of(hotWrites, hotShare, hotWith, hotSeconds).allMatch(Objects::isNull)
            || "one-key".equals(name),
        "--hot-writes, --hot-share, --hot-with and --hot-seconds are for the workload one-key");
    TrafficSpec spec =
        Workload.named(name)
            .map(usual ->
                new TrafficSpec(
                    scale(usual),
                    null,
                    values,
                    requireNonNullElse(clients, usual.clients()),
                    share,
                    0))
            .orElseGet(() -> trace(name, share));
    require(
        spec.clients() >= 1 && spec.clients() <= MAX_CLIENTS,
        "there must be 1 to " + MAX_CLIENTS + " clients");
    return spec;
  }

  private Workload scale(Workload usual) {
    Workload scaled =
        usual.scaled(
            requireNonNullElse(objects, usual.objects()),
            requireNonNullElse(meanBytes, usual.meanBytes()),
            requireNonNullElse(zipfExponent, usual.zipfExponent()),
            requireNonNullElse(writeShare, usual.writeShare()),
            requireNonNullElse(writesPerSecond, usual.writesPerSecond()),
            rush(usual.rush()));
    require(
        scaled.objects() >= 1 && scaled.objects() <= MAX_OBJECTS,
        "--objects must be 1 to " + MAX_OBJECTS);
    require(
        scaled.meanBytes() >= 1 && scaled.meanBytes() <= MAX_MEAN_BYTES,
        "--value-bytes must be 1 to " + MAX_MEAN_BYTES);
    require(scaled.zipfExponent() > 0, "--zipf must be above 0");
    require(
        scaled.writeShare() >= 0 && scaled.writeShare() < 1,
        "--write-share must be at least 0 and below 1");
    require(scaled.writesPerSecond() >= 0, "--writes-per-second cannot be negative");
    return scaled;
  }

  private Workload.Rush rush(Workload.Rush usual) {
    var rush =
        new Workload.Rush(
            requireNonNullElse(hotShare, usual.queryShare()),
            requireNonNullElse(hotWrites, usual.writesPerSecond()),
            requireNonNullElse(hotWith, usual.otherKeys()),
            requireNonNullElse(hotSeconds, usual.seconds()));
    require(rush.queryShare() >= 0 && rush.queryShare() <= 1, "--hot-share must be 0 to 1");
    require(rush.writesPerSecond() >= 0, "--hot-writes cannot be negative");
    require(
        rush.otherKeys() >= 0 && rush.otherKeys() <= MAX_OTHER_KEYS,
        "--hot-with must be 0 to " + MAX_OTHER_KEYS);
    require(rush.seconds() >= 2, "--hot-seconds must be at least 2");
    return rush;
  }

  private TrafficSpec trace(String name, Share share) {
    Path file = Path.of(name).toAbsolutePath();
    require(
        Files.isRegularFile(file),
        "'" + name + "' is neither a trace file nor one of " + Workload.NAMES);
    require(
        Stream.of(objects, meanBytes, zipfExponent, writeShare, writesPerSecond, clients)
            .allMatch(Objects::isNull),
        "a trace sets its own objects, sizes, writes and clients");
    require(share.generators() == 1, "a trace is replayed by one generator");
    return new TrafficSpec(null, file, values, new TraceTraffic(file, 0).clients(), share, 0);
  }
}
