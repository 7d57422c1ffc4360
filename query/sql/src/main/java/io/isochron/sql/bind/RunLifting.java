package io.isochron.sql.bind;

import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.TableRef;
import io.isochron.sql.ManyRuns;
import io.isochron.sql.Planned;
import io.isochron.sql.SessionFunction;
import io.isochron.sql.Tables;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.logical.Conditions;
import io.isochron.sql.statement.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes {@link ManyRuns} of a change's plans, by turning their parameters into columns. */
public final class RunLifting {
  /** Those that no other run can tell from being called in its own turn. */
  private static final Set<String> HARMLESS =
      Stream.concat(
              Stream.of(
                      VolatileFunction.NEXTVAL,
                      VolatileFunction.GEN_RANDOM_UUID,
                      VolatileFunction.RANDOM,
                      VolatileFunction.SYS_NEW_ROW)
                  .map(VolatileFunction::sqlName),
              Stream.of(
                      SessionFunction.NOW,
                      SessionFunction.CURRENT_USER,
                      SessionFunction.SESSION_USER,
                      SessionFunction.CURRENT_SETTING,
                      SessionFunction.CURRENT_DATABASE,
                      SessionFunction.CURRENT_SCHEMA)
                  .map(SessionFunction::sqlName))
          .collect(Collectors.toUnmodifiableSet());

  private final Planned.Change change;
  private final Schema schema;
  private final List<DataType> runTypes;
  private boolean isPossible = true;
  private @Nullable Plan first;
  private @Nullable List<Integer> distinct;
  private ManyRuns.@Nullable Lookup lookup;

  private RunLifting(Planned.Change change) {
    this.change = change;
    schema = change.table().schema();
    runTypes = concat(List.of(DataType.BIGINT), change.parameterTypes());
  }

  /** Null unless it changes at most one row, which it names by key, and reads no other. */
  public static @Nullable ManyRuns of(Planned.Change change) {
    return change.verb() == Statement.Verb.MERGE
            || !change.drawnRows().isEmpty()
            || change.assigned().stream().anyMatch(change.table().schema()::isKey)
            || !change.resolved().values().stream().allMatch(it -> isOwn(it, change))
        ? null
        : new RunLifting(change).lift();
  }

  private static boolean isOwn(Tables.Relation relation, Planned.Change change) {
    return relation.equals(change.table()) || relation instanceof Tables.Type;
  }

  private @Nullable ManyRuns lift() {
    Plan namedKeys = change.namedKeys();
    Plan plan = lift(namedKeys == null ? change.plan() : namedKeys);
    Plan start = first;
    Planned.Arbiters arbiters = change.arbiters();
    Plan merge = arbiters.merge() == null ? null : lift(arbiters.merge());
    if (start == null) {
      start = plan;
      plan = new Plan.SystemView(ManyRuns.GIVEN, plan.types());
      if (merge != null) {
        distinct = places(arbiters.uniques().getFirst().columns());
      } else if (change.verb() == Statement.Verb.UPSERT) {
        distinct = places(schema.keyIds());
      }
    }
    Plan returned = null;
    if (change.conflict() != Planned.Conflict.REFUSE) {
      List<DataType> written = change.columns().stream().map(Column::type).toList();
      Plan nothing =
          new Plan.Project(new Plan.SystemView(Planned.Change.WRITTEN, written), List.of());
      returned = lift(change.returned() == null ? nothing : change.returned());
    }
    Planned.Change rest =
        change.withPlans(plan, merge, returned, namedKeys == null ? null : plan, List.of());
    return isPossible ? new ManyRuns(runTypes, start, distinct, lookup, rest) : null;
  }

  /** Of those of some columns that the statement gives. */
  private List<Integer> places(List<Integer> ids) {
    return ids.stream()
        .map(id -> change.columns().indexOf(schema.column(id)))
        .filter(place -> place >= 0)
        .toList();
  }

  private Plan lift(Plan plan) {
    return switch (plan) {
      case Plan.Values values when values.rows().size() == 1 ->
          project(given(ManyRuns.GIVEN, List.of()), 0, values.rows().getFirst());
      case Plan.SystemView(String name, List<DataType> types, _)
          when name.equals(Planned.Change.WRITTEN) || name.equals(Planned.Arbiters.MET) ->
          given(name, types);
      case Plan.Project(Plan input, List<Expr> columns) ->
          project(lift(input), input.types().size(), columns);
      // An INSERT's query may read one row and write another, which a later run reads.
      case Plan.Filter(Plan.TableScan scan, Expr condition)
          when change.verb() == Statement.Verb.UPDATE || change.verb() == Statement.Verb.DELETE ->
          new Plan.Filter(byKey(scan, condition), lift(condition, scan.types().size()));
      case Plan.Filter(Plan input, Expr condition) ->
          new Plan.Filter(lift(input), lift(condition, input.types().size()));
      case Plan.Join(Plan.JoinKind kind, Plan left, Plan.TableScan scan, Expr condition)
          when kind == Plan.JoinKind.LEFT
              && change.conflict() == Planned.Conflict.UPDATE
              && change.arbiters().key() ->
          besideRowOfKey(left, scan, condition);
      default -> impossible(plan);
    };
  }

  private Plan project(Plan lifted, int width, List<Expr> columns) {
    List<Expr> ofRun = ExprTrees.map(ExprTrees.columns(runTypes), it -> ExprTrees.shift(it, width));
    return new Plan.Project(lifted, concat(ExprTrees.map(columns, it -> lift(it, width)), ofRun));
  }

  /** For an input that had so many columns of its own. */
  private Expr lift(Expr expr, int width) {
    if (expr instanceof Expr.Parameter(int index, DataType type)) {
      return new Expr.Input(width + 1 + index, type);
    }
    isPossible &=
        !(expr instanceof Expr.Subquery
            || expr instanceof Expr.SessionCall call && !HARMLESS.contains(call.name()));
    return ExprTrees.mapOperands(expr, it -> lift(it, width));
  }

  /** A scan of which a condition wants one key's row at most. */
  private Plan byKey(Plan.TableScan scan, Expr condition) {
    List<Expr> pins =
        Exprs.conjuncts(condition).stream()
            .filter(it -> Conditions.pin(it).filter(pin -> isKey(scan, pin.column())).isPresent())
            .toList();
    List<List<Expr>> keys =
        pins.isEmpty() ? null : KeyValues.of(new Plan.Filter(scan, Exprs.and(pins)));
    if (keys == null) {
      return impossible(scan);
    }
    int width = schema.keyIds().size();
    Plan found =
        lookUp(
            KeyValues.plan(keys, schema), IntStream.range(0, width).boxed().toList(), scan, false);
    return project(
        found,
        width + scan.types().size(),
        ExprTrees.map(ExprTrees.columns(scan.types()), it -> ExprTrees.shift(it, width)));
  }

  private boolean isKey(Plan.TableScan scan, Expr.Input column) {
    return scan.columns().get(column.index()) instanceof ScanColumn.Stored stored
        && schema.keyIds().contains(stored.id());
  }

  /** The join of ON CONFLICT DO UPDATE. */
  private Plan besideRowOfKey(Plan left, Plan.TableScan scan, Expr condition) {
    int width = left.types().size();
    Map<Integer, Integer> places = new HashMap<>();
    for (Expr part : Exprs.conjuncts(condition)) {
      isPossible &=
          part instanceof Expr.Compare(Comparison how, Expr.Input offered, Expr.Input held)
              && how == Comparison.EQUAL
              && offered.index() < width
              && held.index() >= width
              && offered.type().equals(held.type())
              && scan.columns().get(held.index() - width) instanceof ScanColumn.Stored stored
              && places.put(stored.id(), offered.index()) == null;
    }
    isPossible &= places.keySet().equals(Set.copyOf(schema.keyIds()));
    return lookUp(
        left, schema.keyIds().stream().map(id -> places.getOrDefault(id, 0)).toList(), scan, true);
  }

  private Plan lookUp(Plan keys, List<Integer> places, Plan.TableScan scan, boolean keepsAbsent) {
    first = lift(keys);
    isPossible &= lookup == null && scan.table().period() == TableRef.Period.CURRENT;
    distinct = places;
    lookup = new ManyRuns.Lookup(scan, keepsAbsent);
    return given(ManyRuns.GIVEN, concat(keys.types(), scan.types()));
  }

  private Plan impossible(Plan plan) {
    isPossible = false;
    return given(ManyRuns.GIVEN, plan.types());
  }

  private Plan given(String view, List<DataType> types) {
    return new Plan.SystemView(view, concat(types, runTypes));
  }

  private static <T> List<T> concat(List<T> some, List<T> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
