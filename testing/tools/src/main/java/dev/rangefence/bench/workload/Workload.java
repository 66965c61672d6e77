package dev.rangefence.bench.workload;

import java.util.Optional;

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
    int clients) {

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
    /** The busy client of {@link FleetTraffic}. */
    APP_SERVER,
    /** The writes that it meets from the rest of its fleet. */
    REST_OF_FLEET
  }

  public static final String NAMES =
      "catalog, contended, permissions, hot-key, crowd, tables, flash, revoke";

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
                  16);
          case "crowd" ->
              new Workload(
                  Shape.CROWD, 100_000, 8_000, 0, 0.6, 0.1, 0.01, 0, false, 0.05, 1, false, 600);
          case "tables" ->
              new Workload(
                  Shape.TABLES, 200_000, 8_000, 1.0, 0.99, 0, 0.01, 0, true, 0, 1, false, 16);
          case "flash" ->
              new Workload(
                  Shape.FLASH, 50_000, 20_000, 1.0, 0.99, 0.1, 0.01, 0, false, 0.05, 1, false, 320);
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
                  320);
          default -> null;
        });
  }

  /** One part of {@link FleetTraffic}, with the objects of the workload catalog. */
  public static Workload ofFleet(Shape part, int objects) {
    return new Workload(part, objects, 20_000, 1.0, 0.99, 0.1, 0.01, 0, false, 0, 1, false, 1);
  }

  /** A query has from one to this many keys. */
  public int maxKeysPerQuery() {
    return shape == Shape.CROWD ? 3 : 15;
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
        clients);
  }

  /** Whether it is meant for a cluster that is cut into as many ranges as a large fleet has. */
  public boolean hasFleetsRanges() {
    return shape == Shape.FLASH || shape == Shape.REVOKE || shape == Shape.APP_SERVER;
  }

  public Workload scaled(
      int objects, int meanBytes, double zipfExponent, double writeShare, double writesPerSecond) {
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
        clients);
  }
}
