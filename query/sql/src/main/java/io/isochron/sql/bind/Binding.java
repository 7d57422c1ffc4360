package io.isochron.sql.bind;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.StoredExpression;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.sql.Tables;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.UserTypes;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.logical.Workspace;
import io.isochron.sql.statement.Footprint;
import io.isochron.sql.syntax.Syntax;
import java.time.ZoneId;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt to bind a statement: what it has looked up, and what it has found out. */
public final class Binding {
  /** How deep the operators of a statement can lie. The executor recurses as deep. */
  private static final int MAX_DEPTH = 300;

  private final Workspace workspace;
  private final ColumnUses uses = new ColumnUses();
  private final Tables tables;
  private final Map<Tables.Reference, Tables.Relation> resolved = new LinkedHashMap<>();
  private final ParameterTypes parameters;
  private final Set<VolatileFunction> called = EnumSet.noneOf(VolatileFunction.class);
  private int depth;
  private int volatileCalls;
  private long expandedBytes;
  private @Nullable String view;
  private ZoneId zone;
  private boolean zoneInDoubt;
  private @Nullable UserTypes ownTypes;
  private Map<String, NamePlaces> placesByView = Map.of();

  /** What every part of a change sees: the queries of its WITH clause. */
  Scope changeScope = Scope.EMPTY;

  /** The period at which the materialized view that is being bound is read, if it names one. */
  TableBinder.@Nullable When whenOfView;

  public Binding(Tables tables, ParameterTypes parameters, ZoneId zone) {
    this.tables = tables;
    workspace = new Workspace(tables::checkCancelled);
    this.parameters = parameters;
    this.zone = zone;
  }

  ParameterTypes parameters() {
    return parameters;
  }

  /** A quoted string, in the time zone of whoever wrote the text that is being bound. */
  Expr string(String text) {
    return Exprs.untyped(text, zone, zoneInDoubt);
  }

  Workspace workspace() {
    return workspace;
  }

  public ColumnUses uses() {
    return uses;
  }

  Tables.Relation resolve(Tables.Reference reference) {
    return resolved.computeIfAbsent(reference, tables::resolve);
  }

  DataType type(List<String> path) {
    return ownTypes != null
        ? ownTypes.find(path)
        : ((Tables.Type) resolve(Tables.Reference.type(path, view))).type();
  }

  Map<Tables.Reference, Tables.Relation> resolved() {
    return Collections.unmodifiableMap(resolved);
  }

  /** Binds something that lies one level deeper. */
  <T> T nested(Supplier<T> binder) {
    if (++depth > MAX_DEPTH) {
      throw SqlState.TOO_COMPLEX.error(
          "a statement can have at most " + MAX_DEPTH + " operators inside each other");
    }
    T bound = binder.get();
    depth--;
    return bound;
  }

  /** The view whose query is being bound, or null. */
  @Nullable String view() {
    return view;
  }

  /** Asks for the places of the names in one view's own query. */
  void notePlaces(String ofView, NamePlaces places) {
    placesByView = Map.of(ofView, places);
  }

  /** Where to note the places of names in the text that is being bound, if anyone has asked. */
  Optional<NamePlaces> places() {
    return Optional.ofNullable(view).map(placesByView::get);
  }

  Syntax parse(Tokens tokens) {
    return new Syntax(tokens.knowing(this::type), tables::checkCancelled);
  }

  /** Counts one more use of a view, before its text is parsed. */
  void expand(Tables.View used) {
    expandedBytes += Footprint.of(used.query());
    tables.expandTo(expandedBytes);
  }

  /** Gives each call of a volatile function a number of its own. */
  int countVolatileCall(VolatileFunction function) {
    called.add(function);
    return volatileCalls++;
  }

  /** Whether anything that has been bound so far calls one of some functions. */
  boolean callsAny(Set<VolatileFunction> functions) {
    return !Collections.disjoint(called, functions);
  }

  int volatileCalls() {
    return volatileCalls;
  }

  /** Has the names of types mean these, and not what they mean in the catalog. */
  Binding knowing(UserTypes types) {
    ownTypes = types;
    return this;
  }

  /**
   * Binds an expression of a table's, in the time zone and with the types that its writer meant.
   */
  <T> T inStored(StoredExpression stored, Supplier<T> binder) {
    ZoneId outer = zone;
    zone = ZoneId.of(stored.zone());
    ownTypes = path -> requireNonNull(stored.types().get(String.join(".", path)));
    try {
      return binder.get();
    } finally {
      zone = outer;
      ownTypes = null;
    }
  }

  <T> T inView(Tables.View inner, Supplier<T> binder) {
    String outer = view;
    ZoneId outerZone = zone;
    boolean outerDoubt = zoneInDoubt;
    view = inner.name();
    zoneInDoubt = inner.zone() == null;
    zone = requireNonNullElse(inner.zone(), zone);
    try {
      return binder.get();
    } finally {
      view = outer;
      zone = outerZone;
      zoneInDoubt = outerDoubt;
    }
  }

  /** The plan of the whole statement. */
  Plan plan(Relation relation) {
    if (parameters.anyInferred()) {
      Nodes.visitExpressions(relation.node(), parameters::check);
      relation.values().forEach(parameters::check);
      workspace.visitSubqueries(parameters::check);
    }
    return workspace.plan(relation);
  }

  List<DataType> parameterTypes() {
    return parameters.all();
  }
}
