package io.isochron.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.coordinator.read.SummaryReads;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.rows.RowCursor;
import io.isochron.nodeapi.Families;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What CHECK TABLE makes of each engine's counts and checksums, shard by shard. */
final class TableCheck {
  private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(128);

  /** The rows of a shard or a table, summed up. */
  record Totals(long rows, BigInteger checksum) {
    static final Totals EMPTY = new Totals(0, BigInteger.ZERO);

    Totals plus(Totals other) {
      return new Totals(rows + other.rows, checksum.add(other.checksum).mod(MODULUS));
    }
  }

  private final Map<String, Map<Integer, Totals>> engines = new LinkedHashMap<>();
  private final List<SummaryReads.Fault> faults = new ArrayList<>();

  /** For each disputed shard, the engines that can speak for their families. */
  private final Map<Integer, List<String>> voters = new HashMap<>();

  private final int shardCount;

  TableCheck(int shardCount) {
    this.shardCount = shardCount;
  }

  /** Reads an engine's answer to {@code Checksums.ofShards}. */
  static Map<Integer, Totals> byShard(RowCursor shards) {
    Map<Integer, Totals> totals = new HashMap<>();
    shards.drain(
        rows -> {
          for (int row = 0; row < rows.count(); row++) {
            String checksum = new String(((BytesVector) rows.column(2)).get(row), UTF_8);
            totals.put(
                (int) ((LongVector) rows.column(0)).get(row),
                new Totals(((LongVector) rows.column(1)).get(row), new BigInteger(checksum, 16)));
          }
        });
    return totals;
  }

  void add(String engine, Map<Integer, Totals> totals) {
    engines.put(engine, totals);
  }

  void add(SummaryReads.Fault fault) {
    faults.add(fault);
  }

  /** Once all have answered. A new copy may only repeat the other family that it was built from. */
  void limitVotes(BiPredicate<String, Integer> hasVote) {
    for (int shard : disputed()) {
      voters.put(shard, engines.keySet().stream().filter(it -> hasVote.test(it, shard)).toList());
    }
  }

  /**
   * A row for each engine. It agrees if, on every shard, it is with the majority, and its summaries
   * of materialized views follow from its rows.
   */
  List<List<@Nullable Object>> rows(long delta) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    engines.forEach(
        (engine, shards) -> {
          Totals sum = shards.values().stream().reduce(Totals.EMPTY, Totals::plus);
          boolean agrees =
              IntStream.range(0, shardCount).allMatch(shard -> majority(shard).contains(engine))
                  && faults.stream().noneMatch(it -> it.node().role().equals(engine));
          rows.add(Cells.row(engine, delta, sum.rows, "%032x".formatted(sum.checksum), agrees));
        });
    return rows;
  }

  /** The shards on which the engines differ. */
  List<Integer> disputed() {
    return IntStream.range(0, shardCount).filter(shard -> camps(shard).size() > 1).boxed().toList();
  }

  /** Names the shards on which the engines differ, and who is the odd one out; null if none. */
  @Nullable IsochronException warning(String table) {
    Map<String, List<Integer>> findings = new LinkedHashMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      List<String> majority = majority(shard);
      List<String> odd = engines.keySet().stream().filter(it -> !majority.contains(it)).toList();
      if (!odd.isEmpty()) {
        String finding =
            majority.isEmpty()
                ? "no majority among " + camps(shard)
                : "odd one out: " + String.join(", ", odd);
        findings.computeIfAbsent(finding, _ -> new ArrayList<>()).add(shard);
      }
    }
    for (SummaryReads.Fault fault : faults) {
      findings.put(
          "%s had wrong summaries of \"%s\", and makes them again"
              .formatted(fault.node().name(), fault.view()),
          fault.shards());
    }
    if (findings.isEmpty()) {
      return null;
    }
    StringJoiner all = new StringJoiner("; ");
    findings.forEach((finding, shards) -> all.add("shards " + shards + ", " + finding));
    return SqlState.DAMAGED
        .error("the engines disagree on \"%s\": %s".formatted(table, all))
        .with(
            IsochronException.Field.HINT,
            "Engines that share storage code are one vote. An odd one out is rebuilt; check again. With no majority nothing is repaired: compare the rows under SET engine, and see docs/audit.md.");
  }

  /**
   * The engines that agree on a shard and span more families than any others, with and without
   * those that have no vote, or none.
   */
  private List<String> majority(int shard) {
    List<String> believed = Families.believed(camps(shard), engine -> engine);
    List<String> voting = voters.get(shard);
    if (voting == null) {
      return believed;
    }
    List<List<String>> votes =
        camps(shard).stream().map(it -> it.stream().filter(voting::contains).toList()).toList();
    return Collections.disjoint(believed, Families.believed(votes, engine -> engine))
        ? List.of()
        : believed;
  }

  private Collection<List<String>> camps(int shard) {
    Map<Totals, List<String>> camps = new LinkedHashMap<>();
    engines.forEach(
        (engine, shards) ->
            camps
                .computeIfAbsent(shards.getOrDefault(shard, Totals.EMPTY), _ -> new ArrayList<>())
                .add(engine));
    return camps.values();
  }
}
