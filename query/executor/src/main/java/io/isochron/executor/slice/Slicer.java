package io.isochron.executor.slice;

import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.Accumulators;
import io.isochron.executor.function.Casts;
import io.isochron.executor.operator.JoinCondition;
import io.isochron.executor.order.Statistics;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the cheapest {@link Cut} of a plan that {@link Portability#allowsSlices}. */
public final class Slicer {
  /** Engine nodes make up to about this many times {@link #fewRows} groups. */
  private static final int NODE_GROUPS = 8;

  private final Statistics statistics;
  private final int fewRows;
  private final int gateways;
  private final Map<Pipeline, Double> rows = new HashMap<>();
  private final Map<Map.Entry<Pipeline, Expr>, Boolean> isVaried = new HashMap<>();

  /**
   * A slicer for one plan.
   *
   * @param fewRows the most rows, or values of a key, that are not worth dealing out
   */
  public Slicer(Statistics statistics, int fewRows, int gateways) {
    this.statistics = statistics;
    this.fewRows = fewRows;
    this.gateways = gateways;
  }

  /** The best cut, if any is worth making. */
  public Optional<Cut> choose(Plan plan) {
    return anyhow(plan).filter(it -> it.rows() > fewRows && it.slicesFor(gateways) > 1);
  }

  private Optional<Cut> anyhow(Plan plan) {
    Pipeline table = Pipeline.of(plan);
    if (table != null) {
      return byShards(table);
    }
    return switch (plan) {
      case Plan.Filter it -> anyhow(it.input()).map(cut -> under(plan, cut));
      case Plan.Project it -> anyhow(it.input()).map(cut -> under(plan, cut));
      case Plan.Reorderable it -> anyhow(it.input()).map(cut -> under(plan, cut));
      case Plan.Aggregate it when !isGroupedOnNodes(it) ->
          byAnyOf(it.input(), it.keys()).map(cut -> under(plan, cut));
      case Plan.Window it -> byAnyOf(it.input(), it.partition()).map(cut -> under(plan, cut));
      case Plan.SetOperation it -> byAnyOf(plan, ExprTrees.columns(it.types()));
      case Plan.Join it -> anyhow(it);
      default -> Optional.empty();
    };
  }

  /** The engine nodes share such a grouping already, and slices would only repeat its scan. */
  private boolean isGroupedOnNodes(Plan.Aggregate group) {
    Pipeline table = Pipeline.of(group.input());
    return table != null
        && group.calls().stream().allMatch(Accumulators::isMergeable)
        && (group.keys().isEmpty()
            || statistics.distinctValues(table, group.keys()) < NODE_GROUPS * fewRows);
  }

  private Optional<Cut> anyhow(Plan.Join join) {
    JoinCondition keys = JoinCondition.of(join);
    List<Optional<Cut>> ways = new ArrayList<>();
    ways.add(ofLeftAlone(join, anyhow(join.left())));
    ways.add(ofRightAlone(join, anyhow(join.right())));
    for (int i = 0; i < keys.leftKeys().size(); i++) {
      Expr left = keys.leftKeys().get(i);
      Expr right = keys.rightKeys().get(i);
      for (boolean asKey : left.type().equals(right.type()) ? methods(left) : List.<Boolean>of()) {
        ways.add(joined(join, by(join.left(), left, asKey), by(join.right(), right, asKey)));
      }
    }
    return cheapest(ways.stream());
  }

  private Optional<Cut> byAnyOf(Plan plan, List<Expr> keys) {
    return cheapest(
        keys.stream().flatMap(key -> methods(key).stream().map(asKey -> by(plan, key, asKey))));
  }

  /** A plain hash is quicker, so it comes first. Not every text can be encoded as a key. */
  private static List<Boolean> methods(Expr key) {
    DataType type = key.type();
    return !ValueOrder.isLoose(type) && (!type.holdsBytes() || type.equals(DataType.UUID))
        ? List.of(false, true)
        : List.of(false);
  }

  /** The cut that gives each slice the rows whose key is in its buckets. */
  private Optional<Cut> by(Plan plan, Expr key, boolean asKey) {
    if (!(Casts.widened(key) instanceof Expr.Input column)) {
      return Optional.empty();
    }
    Pipeline table = Pipeline.of(plan);
    if (table != null) {
      return by(table, key, asKey);
    }
    Function<List<Expr>, Expr> over =
        columns -> ExprTrees.mapInputs(key, _ -> columns.get(column.index()));
    return switch (plan) {
      case Plan.Filter it -> by(it.input(), key, asKey).map(cut -> under(plan, cut));
      case Plan.Reorderable it -> by(it.input(), key, asKey).map(cut -> under(plan, cut));
      case Plan.Project it ->
          by(it.input(), over.apply(it.columns()), asKey).map(cut -> under(plan, cut));
      case Plan.Aggregate it when column.index() < it.keys().size() ->
          by(it.input(), over.apply(it.keys()), asKey).map(cut -> under(plan, cut));
      case Plan.SetOperation it ->
          both(
              by(it.left(), key, asKey),
              by(it.right(), key, asKey),
              (left, right) -> new Plan.SetOperation(it.operator(), it.all(), left, right));
      case Plan.Join it -> byColumn(it, column.index(), key, asKey);
      default -> Optional.empty();
    };
  }

  private Optional<Cut> by(Pipeline table, Expr key, boolean asKey) {
    if (!(Casts.widened(table.inline(key)) instanceof Expr.Input column)) {
      return Optional.empty();
    }
    if (asKey
        && column.type().equals(key.type())
        && table.sharesShard(List.of(key), table, List.of(key))) {
      return byShards(table);
    }
    if (!isVaried(table, key)) {
      return Optional.empty();
    }
    Function<Cut.Buckets, Plan> slice =
        it -> table.filter(new Expr.InBuckets(key, asKey, it.from(), it.to())).toPlan();
    return Optional.of(new Cut(slice, 0, rows(table), 0));
  }

  private Optional<Cut> byColumn(Plan.Join join, int column, Expr key, boolean asKey) {
    JoinCondition keys = JoinCondition.of(join);
    int width = join.left().types().size();
    if (column < width) {
      Optional<Cut> left =
          join.kind().keepsUnmatchedRight() ? Optional.empty() : by(join.left(), key, asKey);
      Optional<Cut> right =
          partner(key, keys.leftKeys(), keys.rightKeys())
              .flatMap(it -> by(join.right(), it, asKey));
      return cheapest(Stream.of(ofLeftAlone(join, left), joined(join, left, right)));
    }
    Expr own = ExprTrees.shift(key, -width);
    Optional<Cut> right =
        join.kind().keepsUnmatchedLeft() ? Optional.empty() : by(join.right(), own, asKey);
    Optional<Cut> left =
        partner(own, keys.rightKeys(), keys.leftKeys()).flatMap(it -> by(join.left(), it, asKey));
    return cheapest(Stream.of(ofRightAlone(join, right), joined(join, left, right)));
  }

  /** What a join's condition makes equal to a key of one side. */
  private static Optional<Expr> partner(Expr key, List<Expr> own, List<Expr> other) {
    return own.contains(key)
        ? Optional.of(other.get(own.indexOf(key))).filter(it -> it.type().equals(key.type()))
        : Optional.empty();
  }

  private Optional<Cut> ofLeftAlone(Plan.Join join, Optional<Cut> left) {
    return join.kind().keepsUnmatchedRight()
        ? Optional.empty()
        : joined(join, left, whole(join.right()));
  }

  private Optional<Cut> ofRightAlone(Plan.Join join, Optional<Cut> right) {
    return join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.RIGHT
        ? joined(join, whole(join.left()), right)
        : Optional.empty();
  }

  private Optional<Cut> byShards(Pipeline table) {
    int each = table.shardCount() / Expr.InBuckets.COUNT;
    Function<Cut.Buckets, Plan> slice =
        it -> table.inShards(each * it.from(), each * it.to()).toPlan();
    return each == 0 ? Optional.empty() : Optional.of(new Cut(slice, rows(table), 0, 0));
  }

  private Optional<Cut> whole(Plan plan) {
    return Optional.of(new Cut(_ -> plan, 0, 0, rowsUnder(plan)));
  }

  private double rowsUnder(Plan plan) {
    Pipeline table = Pipeline.of(plan);
    return table != null
        ? rows(table)
        : switch (plan) {
          case Plan.SameColumns it -> rowsUnder(it.input());
          case Plan.Project it -> rowsUnder(it.input());
          case Plan.Aggregate it -> rowsUnder(it.input());
          case Plan.Join it -> rowsUnder(it.left()) + rowsUnder(it.right());
          case Plan.SetOperation it -> rowsUnder(it.left()) + rowsUnder(it.right());
          default -> throw new IllegalArgumentException("no sliced join has " + plan);
        };
  }

  private double rows(Pipeline table) {
    return rows.computeIfAbsent(table, statistics::rows);
  }

  private boolean isVaried(Pipeline table, Expr key) {
    return rows(table) >= fewRows
        && isVaried.computeIfAbsent(
            Map.entry(table, key), _ -> statistics.distinctValues(table, List.of(key)) >= fewRows);
  }

  private Optional<Cut> cheapest(Stream<Optional<Cut>> ways) {
    return ways.flatMap(Optional::stream).min(Comparator.comparingDouble(it -> it.time(gateways)));
  }

  private static Optional<Cut> joined(Plan.Join join, Optional<Cut> left, Optional<Cut> right) {
    return both(
        left, right, (one, other) -> new Plan.Join(join.kind(), one, other, join.condition()));
  }

  private static Optional<Cut> both(
      Optional<Cut> left, Optional<Cut> right, BinaryOperator<Plan> parent) {
    return left.flatMap(one -> right.map(other -> one.beside(other, parent)));
  }

  /** The cut of a plan whose one input has been cut. */
  private static Cut under(Plan parent, Cut cut) {
    return cut.under(
        input ->
            switch (parent) {
              case Plan.Filter it -> new Plan.Filter(input, it.condition());
              case Plan.Project it -> new Plan.Project(input, it.columns());
              case Plan.Reorderable _ -> new Plan.Reorderable(input);
              case Plan.Aggregate it -> new Plan.Aggregate(input, it.keys(), it.calls());
              case Plan.Window it -> new Plan.Window(input, it.partition(), it.order(), it.calls());
              default -> throw new IllegalArgumentException(parent + " has not one input");
            });
  }
}
