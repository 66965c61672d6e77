package dev.rangefence.bench.workload;

import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The shape of a synthetic workload.
 *
 * @param shape how keys are named, and how a query chooses them
 * @param sizeSigma the spread of the log-normal sizes
 * @param missingShare the share of reads that ask for a key that was never written
 * @param writeShare writes as a share of all key operations
 * @param writesPerSecond a fixed write rate that replaces {@code writeShare}, or 0
 * @param writesFollowReads whether the most read keys are also the most written
 * @param deleteShare the share of writes that start a burst of deletes
 * @param deleteBurst how many keys one burst deletes at once
 * @param hotKey whether one more key takes 400 writes and up to 40,000 reads a second
 * @param clients how many clients the workload has by default
 * @param rush the crowd of {@link Shape#ONE_KEY}, which other shapes ignore
 */
public record Workload(
    Shape shape,
    int objects,
    int meanBytes,
    double sizeSigma,
    double zipfExponent,
    double missingShare,
    double writeShare,
    double writesPerSecond,
    boolean writesFollowReads,
    double deleteShare,
    int deleteBurst,
    boolean hotKey,
    int clients,
    Rush rush) {

  /**
   * A crowd on one key.
   *
   * @param queryShare the share of queries that read it
   * @param otherKeys how many more keys each query has
   * @param seconds how long it is until another key takes its place
   */
  public record Rush(double queryShare, double writesPerSecond, int otherKeys, int seconds) {
    public static final Rush USUAL = new Rush(0.95, 400, 0, 5);
  }

  /** The ways in which queries are put together. */
  public enum Shape {
    /** 1 to 15 keys, each drawn by its rank. */
    RANKED,
    /** 1 to 3 keys, drawn by rank or now and then by a sweep. Sizes are log-uniform. */
    CROWD,
    /** Some keys of one table under its tag, and some that many tables share. Values are JSON. */
    TABLES,
    /** As {@link #RANKED}, with a {@link Flash}. */
    FLASH,
    /** As {@link #RANKED}, with the permission objects of {@link Revoke}. */
    REVOKE,
    /** A fixed number of keys, of which the first is mostly that of {@link OneKey}. */
    ONE_KEY,
    /** As {@link #RANKED}, with {@link Giants}. The nth client is an nth as busy as the first. */
    UNEVEN,
    /** The busy client of {@link FleetTraffic}. */
    APP_SERVER,
    /** The writes that it meets from the rest of its fleet. */
    REST_OF_FLEET
  }

  /** Those that the scoreboard runs by default. */
  public static final String USUAL_NAMES =
      "catalog, contended, permissions, hot-key, crowd, tables, flash, revoke";

  public static final String ONE_SERVER = "one-server";
  public static final String NAMES = USUAL_NAMES + ", one-key, uneven, " + ONE_SERVER;

  /** The built-in workload of this name, if there is one. */
  public static Optional<Workload> named(String name) {
    return Optional.ofNullable(
        switch (name) {
          case "catalog" -> catalog(false, false, 16);
          case "contended" -> catalog(true, false, 100);
          case "hot-key" -> catalog(false, true, 16);
          case "permissions" ->
              new Workload(
                  Shape.RANKED,
                  2_000_000,
                  200,
                  0.2,
                  1.2,
                  0.5,
                  0.001,
                  0,
                  false,
                  0.002,
                  200,
                  false,
                  16,
                  Rush.USUAL);
          case "crowd" ->
              new Workload(
                  Shape.CROWD,
                  100_000,
                  8_000,
                  0,
                  0.6,
                  0.1,
                  0.01,
                  0,
                  false,
                  0.05,
                  1,
                  false,
                  600,
                  Rush.USUAL);
          case "tables" ->
              new Workload(
                  Shape.TABLES,
                  200_000,
                  8_000,
                  1.0,
                  0.99,
                  0,
                  0.01,
                  0,
                  true,
                  0,
                  1,
                  false,
                  16,
                  Rush.USUAL);
          case "flash" ->
              new Workload(
                  Shape.FLASH,
                  50_000,
                  20_000,
                  1.0,
                  0.99,
                  0.1,
                  0.01,
                  0,
                  false,
                  0.05,
                  1,
                  false,
                  320,
                  Rush.USUAL);
          case "revoke" ->
              new Workload(
                  Shape.REVOKE,
                  200_000,
                  4_000,
                  1.0,
                  0.99,
                  0.1,
                  0.002,
                  0,
                  false,
                  0.05,
                  1,
                  false,
                  320,
                  Rush.USUAL);
          case "one-key" -> ranked(Shape.ONE_KEY, 3_000, 6_000, 0, 600);
          case "uneven" -> ranked(Shape.UNEVEN, 30_000, 20_000, 0.01, 150);
          case ONE_SERVER -> ranked(Shape.RANKED, 200_000, 20_000, 0.0005, 120);
          default -> null;
        });
  }

  /** One part of {@link FleetTraffic}, with the objects of the workload catalog. */
  public static Workload ofFleet(Shape part, int objects) {
    return new Workload(
        part, objects, 20_000, 1.0, 0.99, 0.1, 0.01, 0, false, 0, 1, false, 1, Rush.USUAL);
  }

  int minKeysPerQuery() {
    return shape == Shape.ONE_KEY ? maxKeysPerQuery() : 1;
  }

  public int maxKeysPerQuery() {
    return switch (shape) {
      case CROWD -> 3;
      case ONE_KEY -> 1 + rush.otherKeys();
      default -> 15;
    };
  }

  /** The part of all operations that this client makes, of so many. */
  double shareOf(int client, int clients) {
    return shape == Shape.UNEVEN
        ? 1.0 / (client + 1) / IntStream.rangeClosed(1, clients).mapToDouble(n -> 1.0 / n).sum()
        : 1.0 / clients;
  }

  private static Workload catalog(boolean writesFollowReads, boolean hotKey, int clients) {
    return new Workload(
        Shape.RANKED,
        200_000,
        20_000,
        1.0,
        0.99,
        0.1,
        0.01,
        0,
        writesFollowReads,
        0.05,
        1,
        hotKey,
        clients,
        Rush.USUAL);
  }

  private static Workload ranked(
      Shape shape, int objects, int meanBytes, double writeShare, int clients) {
    return new Workload(
        shape,
        objects,
        meanBytes,
        1.0,
        0.99,
        0.1,
        writeShare,
        0,
        false,
        0.05,
        1,
        false,
        clients,
        Rush.USUAL);
  }

  /** Whether it is meant for a cluster that is cut into as many ranges as a large fleet has. */
  public boolean hasFleetsRanges() {
    return shape == Shape.FLASH
        || shape == Shape.REVOKE
        || shape == Shape.UNEVEN
        || shape == Shape.APP_SERVER;
  }

  public Workload scaled(
      int objects,
      int meanBytes,
      double zipfExponent,
      double writeShare,
      double writesPerSecond,
      Rush rush) {
    return new Workload(
        shape,
        objects,
        meanBytes,
        sizeSigma,
        zipfExponent,
        missingShare,
        writeShare,
        writesPerSecond,
        writesFollowReads,
        deleteShare,
        deleteBurst,
        hotKey,
        clients,
        rush);
  }
}
