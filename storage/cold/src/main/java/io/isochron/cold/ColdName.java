package io.isochron.cold;

import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a cold file's name says of it. Clusters that share a store never touch each other's. */
public record ColdName(UUID cluster, int table, long epoch) {
  private static final Pattern FORM =
      Pattern.compile(
          "t(\\d{1,9})_e(\\d{1,18})_s\\d+_\\p{XDigit}{16}\\.(?:parquet|list|probe)(\\.part)?");

  private static final Pattern ORIGIN =
      Pattern.compile("_(\\p{XDigit}{4})(\\p{XDigit})\\p{XDigit}{11}\\.parquet$");

  /** The bits of a name that are drawn for each file. */
  private static final int OWN_BITS = 44;

  /**
   * What wrote a file, which tells a lost listing's files from strays. In format 1 it is random.
   *
   * @param move drawn for each move; 16 bits of it count
   * @param attempt how often the file's piece had been asked for before; up to 15 count
   */
  public record Origin(int move, int attempt) {
    public static Origin of(String name) {
      Matcher parts = ORIGIN.matcher(name);
      return parts.find()
          ? new Origin(Integer.parseInt(parts.group(1), 16), Integer.parseInt(parts.group(2), 16))
          : new Origin(0, 0);
    }
  }

  /** How the names of all a cluster's files begin. */
  public static String prefix(UUID cluster) {
    return cluster + "_";
  }

  /** Empty if this is not one of the cluster's cold files. */
  public static Optional<ColdName> parse(UUID cluster, String name) {
    if (!name.startsWith(prefix(cluster))) {
      return Optional.empty();
    }
    Matcher parts = FORM.matcher(name.substring(prefix(cluster).length()));
    return parts.matches()
        ? Optional.of(
            new ColdName(cluster, Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2))))
        : Optional.empty();
  }

  /** The shard in the name of one of this table's and epoch's Parquet files, if it is one. */
  public OptionalInt shardOf(String name) {
    Matcher parts =
        Pattern.compile(Pattern.quote(prefix()) + "s(\\d{1,9})_\\w+\\.parquet").matcher(name);
    return parts.matches() ? OptionalInt.of(Integer.parseInt(parts.group(1))) : OptionalInt.empty();
  }

  /** How the names of this table's and epoch's files begin. */
  public String prefix() {
    return tablePrefix() + "e" + epoch + "_";
  }

  /** How the names of all this table's files begin. */
  public String tablePrefix() {
    return prefix(cluster) + "t" + table + "_";
  }

  /** A new name for a listing. */
  public String listing(RandomGenerator random) {
    return next(0, random).replace(".parquet", ".list");
  }

  /** A new name. It is random, since a request to export may be carried out twice. */
  public String next(int shard, RandomGenerator random) {
    return name(shard, random.nextLong());
  }

  /** The same for a file of a move. */
  public String next(int shard, Origin origin, RandomGenerator random) {
    long first = (long) origin.move() << 4 | Math.min(origin.attempt(), 0xf);
    return name(shard, first << OWN_BITS | random.nextLong(1L << OWN_BITS));
  }

  private String name(int shard, long bits) {
    return prefix() + "s" + shard + "_" + HexFormat.of().toHexDigits(bits) + ".parquet";
  }

  /**
   * A new name for an empty file that only shows who sees the store. It is swept as a move's are.
   */
  public String probe(RandomGenerator random) {
    return next(0, random).replace(".parquet", ".probe");
  }

  public static boolean isProbe(String name) {
    return name.contains(".probe");
  }

  /** How the names begin by which a cluster marks a store as its own. */
  public static String markPrefix(UUID cluster) {
    return ".owner_" + cluster + "_";
  }
}
