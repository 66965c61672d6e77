package dev.rangefence.verify.load;

/**
 * The size of a load. A query reads one to eight keys.
 *
 * @param valueBytes the size of one value in ten; the others are small, to spare the disk
 */
public record Traffic(
    int clients, int keys, int queriesPerSecond, int writesPerSecond, int valueBytes) {
  public static final Traffic USUAL = new Traffic(4, 4096, 1000, 200, 20_000);

  public Traffic {
    if (clients < 1 || keys < KeySpace.MIN_KEYS || queriesPerSecond < 0 || writesPerSecond < 0) {
      throw new IllegalArgumentException(
          "a load needs a client, " + KeySpace.MIN_KEYS + " keys, and rates that are not negative");
    }
  }

  public Traffic withRates(int queriesPerSecond, int writesPerSecond) {
    return new Traffic(clients, keys, queriesPerSecond, writesPerSecond, valueBytes);
  }

  public Traffic withKeys(int keys) {
    return new Traffic(clients, keys, queriesPerSecond, writesPerSecond, valueBytes);
  }
}
