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
    return prefix(cluster) + "t" + table + "_e" + epoch + "_";
  }

  /** A new name for a listing. */
  public String listing(RandomGenerator random) {
    return next(0, random).replace(".parquet", ".list");
  }

  /** A new name. It is random, since a request to export may be carried out twice. */
  public String next(int shard, RandomGenerator random) {
    return prefix()
        + "s"
        + shard
        + "_"
        + HexFormat.of().toHexDigits(random.nextLong())
        + ".parquet";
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
