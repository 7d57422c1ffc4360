package io.isochron.executor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.GroupSummary;
import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A least and a greatest value are right after any additions and subtractions, or are not given.
 */
class GroupSummaryTest {
  private static final List<AggregateCall> CALLS =
      Stream.of("min", "max")
          .map(
              name ->
                  Functions.aggregate(
                      name, List.of(new Expr.Input(0, DataType.BIGINT)), false, Expr.Literal.TRUE))
          .toList();

  private int derived;
  private int exhausted;

  @Test
  void shardsAndTheirTotalFollowTheirRows() {
    IntStream.range(0, 300).forEach(this::run);
    assertThat(exhausted).isPositive().isLessThan(derived / 4);
  }

  private void run(int seed) {
    Random random = new Random(seed);
    int range = 2 + random.nextInt(200);
    List<List<Long>> shards = Stream.<List<Long>>generate(ArrayList::new).limit(3).toList();
    List<Rows> summaries = new ArrayList<>(Collections.nCopies(3, of(List.of())));
    Rows total = of(List.of());
    for (int step = 0; step < 60; step++) {
      GroupSummary nextTotal = new GroupSummary(List.of(), CALLS);
      nextTotal.addSummary(total);
      for (int shard = random.nextInt(3); shard < 3; shard++) {
        List<Long> values = shards.get(shard);
        Collections.shuffle(values, random);
        List<Long> gone = values.subList(0, random.nextInt(values.size() + 1));
        List<Long> added = random.longs(random.nextInt(30), 0, range).boxed().toList();
        GroupSummary next = new GroupSummary(List.of(), CALLS);
        next.addSummary(summaries.get(shard));
        next.subtractRows(rows(gone));
        next.addRows(rows(added));
        gone.clear();
        values.addAll(added);
        nextTotal.subtractSummary(summaries.set(shard, checked(next, values, seed)));
        nextTotal.addSummary(summaries.get(shard));
      }
      total = checked(nextTotal, shards.stream().flatMap(List::stream).toList(), seed);
    }
  }

  private Rows checked(GroupSummary summary, List<Long> values, int seed) {
    Rows rows = summary.finish();
    if (rows == null) {
      exhausted++;
      return of(values);
    }
    derived++;
    Groups groups = new Groups(List.of(), CALLS);
    groups.merge(rows);
    Rows results = requireNonNull(groups.inKeyOrder(new Memory(1 << 20)).next());
    assertThat(
            Stream.of(results.columns())
                .filter(it -> !it.isNull(0))
                .map(it -> ((LongVector) it).get(0)))
        .as("seed %d", seed)
        .isEqualTo(
            values.isEmpty()
                ? List.of()
                : List.of(Collections.min(values), Collections.max(values)));
    return rows;
  }

  private static Rows of(List<Long> values) {
    GroupSummary summary = new GroupSummary(List.of(), CALLS);
    summary.addRows(rows(values));
    return requireNonNull(summary.finish());
  }

  private static Rows rows(List<Long> values) {
    return new Rows(
            values.size(),
            new LongVector(values.stream().mapToLong(it -> it).toArray(), values.size()))
        .pick(0, 0);
  }
}
