package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.sql.Tables;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.logical.Workspace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt to bind a statement: what it has looked up, and what it has found out. */
public final class Binding {
  /** How deep the operators of a statement can lie. The executor recurses as deep. */
  private static final int MAX_DEPTH = 300;

  private final Workspace workspace = new Workspace();
  private final ColumnUses uses = new ColumnUses();
  private final Tables tables;
  private final Map<Tables.Reference, Tables.Relation> resolved = new LinkedHashMap<>();
  private final Set<Integer> reads = new TreeSet<>();
  private final List<@Nullable DataType> declared;
  private final List<@Nullable DataType> inferred;
  private int depth;
  private @Nullable String view;

  public Binding(Tables tables, List<? extends @Nullable DataType> declared) {
    this.tables = tables;
    this.declared = new ArrayList<>();
    for (DataType type : declared) {
      this.declared.add(type == null ? null : type.unlimited());
    }
    inferred = new ArrayList<>(this.declared);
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

  Map<Tables.Reference, Tables.Relation> resolved() {
    return Collections.unmodifiableMap(resolved);
  }

  void noteRead(int table) {
    reads.add(table);
  }

  Set<Integer> reads() {
    return Set.copyOf(reads);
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

  <T> T inView(String name, Supplier<T> binder) {
    String outer = view;
    view = name;
    try {
      return binder.get();
    } finally {
      view = outer;
    }
  }

  Expr parameter(int index) {
    while (declared.size() <= index) {
      declared.add(null);
      inferred.add(null);
    }
    DataType type = declared.get(index);
    return type == null
        ? new Expr.Untyped(new Expr.Parameter(index, DataType.TEXT))
        : new Expr.Parameter(index, type);
  }

  /** The plan of the whole statement, from which the types of its parameters are learnt. */
  Plan plan(Relation relation) {
    if (!typesAreDeclared()) {
      Nodes.visitExpressions(relation.node(), this::inferTypes);
      relation.values().forEach(this::inferTypes);
      workspace.visitSubqueries(this::inferTypes);
    }
    return workspace.plan(relation);
  }

  /** A parameter's first use decides, except that text, the type of last resort, gives way. */
  void inferTypes(Expr expr) {
    if (expr instanceof Expr.Parameter(int index, DataType type)) {
      DataType earlier = inferred.get(index);
      if (earlier == null || earlier.equals(DataType.TEXT)) {
        inferred.set(index, type);
      }
    } else if (!(expr instanceof Expr.Literal)) {
      ExprTrees.operands(expr).forEach(this::inferTypes);
    }
  }

  /** If not, the plan may give one parameter several types, and must be made again. */
  public boolean typesAreDeclared() {
    return !declared.contains(null);
  }

  List<DataType> parameterTypes() {
    List<DataType> types = new ArrayList<>();
    for (DataType type : inferred) {
      types.add(type == null ? DataType.TEXT : type);
    }
    return List.copyOf(types);
  }
}
