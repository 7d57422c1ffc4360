package io.isochron.sql.statement;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint.Action;
import io.isochron.core.schema.Constraint.Timing;
import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Tokens;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads constraints, and the clauses of ALTER TABLE that are about them. */
final class ConstraintClauses {
  private static final Set<String> OF_A_TABLE =
      Keywords.of("constraint primary unique check foreign");

  private final Tokens tokens;

  ConstraintClauses(Tokens tokens) {
    this.tokens = tokens;
  }

  /** Whether a constraint comes next, where a column could too. */
  boolean comesNext() {
    if (tokens.at("like") || tokens.at("exclude", "using") || tokens.at("exclude", "(")) {
      throw tokens.unsupported(tokens.peek().text().toUpperCase(Locale.ROOT) + " in a table");
    }
    return tokens.peek().isAny(OF_A_TABLE);
  }

  /** Reads {@code CONSTRAINT name}, if that comes next. */
  @Nullable String name() {
    return tokens.accept("constraint") ? tokens.name() : null;
  }

  /** Reads a constraint that lists its columns. */
  ConstraintDefinition ofTable(@Nullable String name) {
    ConstraintDefinition constraint = comesNext() ? read(name, null) : null;
    if (constraint == null) {
      throw tokens.syntaxError();
    }
    return constraint;
  }

  /** Reads a constraint of a column, or else of the table; null if none comes next. */
  @Nullable ConstraintDefinition read(@Nullable String name, @Nullable String column) {
    if (tokens.accept("primary", "key")) {
      List<String> columns = indexed(column);
      if (timing("PRIMARY KEY") != Timing.NOT_DEFERRABLE) {
        throw tokens.unsupported("a deferrable primary key");
      }
      return new ConstraintDefinition.PrimaryKey(name, columns);
    }
    if (tokens.accept("unique")) {
      boolean nullsDistinct = nullsDistinct(tokens);
      return new ConstraintDefinition.Unique(
          name, indexed(column), null, nullsDistinct, false, timing("UNIQUE"));
    }
    if (tokens.accept("check")) {
      tokens.expect("(");
      Source condition = Source.ofExpression(tokens, Set.of());
      tokens.expect(")");
      tokens.accept("no", "inherit");
      ConstraintAttributes given = ConstraintAttributes.read(tokens);
      if (given.timingOrDefault() != Timing.NOT_DEFERRABLE) {
        throw cannotBeMarked("CHECK", "DEFERRABLE");
      }
      return new ConstraintDefinition.Check(
          name, condition, given.validated(), given.notEnforced());
    }
    if (column != null) {
      return tokens.at("references") ? foreignKey(name, List.of(column)) : null;
    }
    return tokens.accept("foreign", "key")
        ? foreignKey(name, tokens.enclosedList(tokens::name))
        : null;
  }

  static boolean nullsDistinct(Tokens tokens) {
    return tokens.accept("nulls", "distinct") || !tokens.accept("nulls", "not", "distinct");
  }

  private List<String> indexed(@Nullable String column) {
    List<String> columns = column == null ? tokens.enclosedList(tokens::name) : List.of(column);
    TableStatements.requireDistinct(columns);
    if (tokens.accept("include")) {
      var _ = tokens.enclosedList(tokens::name);
    }
    if (tokens.at("with") || tokens.at("using")) {
      throw tokens.unsupported("this clause of a constraint");
    }
    return columns;
  }

  private ConstraintDefinition foreignKey(@Nullable String name, List<String> columns) {
    tokens.expect("references");
    TableName parent = Statements.tableName(tokens);
    List<String> parentColumns = tokens.at("(") ? tokens.enclosedList(tokens::name) : List.of();
    if (tokens.at("match", "partial")) {
      throw tokens.unsupported("MATCH PARTIAL");
    }
    boolean matchFull = !tokens.accept("match", "simple") && tokens.accept("match", "full");
    boolean updateFirst = tokens.at("on", "update");
    Action first = action(updateFirst ? "update" : "delete");
    Action second = action(updateFirst ? "delete" : "update");
    ConstraintAttributes given = ConstraintAttributes.read(tokens);
    return new ConstraintDefinition.ForeignKey(
        name,
        columns,
        parent,
        parentColumns,
        matchFull,
        updateFirst ? second : first,
        updateFirst ? first : second,
        given.timingOrDefault(),
        given.validated(),
        given.notEnforced());
  }

  private Action action(String event) {
    if (!tokens.accept("on", event) || tokens.accept("no", "action")) {
      return Action.NO_ACTION;
    } else if (tokens.accept("restrict")) {
      return Action.RESTRICT;
    } else if (tokens.accept("cascade")) {
      return Action.CASCADE;
    }
    Action action = tokens.at("set", "null") ? Action.SET_NULL : Action.SET_DEFAULT;
    tokens.expect("set", action == Action.SET_NULL ? "null" : "default");
    if (tokens.at("(")) {
      throw tokens.unsupported("an action on only some columns of a foreign key");
    }
    return action;
  }

  private Timing timing(String kind) {
    ConstraintAttributes given = ConstraintAttributes.read(tokens);
    if (given.enforced() != null || given.notValid()) {
      throw cannotBeMarked(
          kind, given.notValid() ? "NOT VALID" : given.notEnforced() ? "NOT ENFORCED" : "ENFORCED");
    }
    return given.timingOrDefault();
  }

  private IsochronException cannotBeMarked(String kind, String mark) {
    return tokens.error(
        SqlState.NOT_SUPPORTED, "%s constraints cannot be marked %s".formatted(kind, mark));
  }

  private ConstraintAlteration enforcement(String name) {
    ConstraintAttributes given = ConstraintAttributes.read(tokens);
    if (given.enforced() == null || given.timing() != null || given.notValid()) {
      throw tokens.unsupported("ALTER CONSTRAINT with anything but ENFORCED or NOT ENFORCED");
    }
    return new ConstraintAlteration.Enforce(name, !given.notEnforced());
  }

  /** Reads what follows the ADD of an ALTER TABLE, where a constraint {@link #comesNext}. */
  ConstraintAlteration addition() {
    String name = name();
    boolean isPrimary = tokens.accept("primary", "key", "using", "index");
    return isPrimary || tokens.accept("unique", "using", "index")
        ? new ConstraintAlteration.AddUsingIndex(name, isPrimary, tokens.name())
        : new ConstraintAlteration.Add(ofTable(name));
  }

  /** Reads another clause of ALTER TABLE; null, having taken nothing, if it is of another kind. */
  @Nullable ConstraintAlteration alteration() {
    if (tokens.accept("drop", "constraint")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new ConstraintAlteration.Drop(
          tokens.name(), ifExists, TableStatements.cascade(tokens));
    }
    if (tokens.accept("rename", "constraint")) {
      String from = tokens.name();
      tokens.expect("to");
      return new ConstraintAlteration.Rename(from, tokens.name());
    }
    if (tokens.accept("alter", "constraint")) {
      return enforcement(tokens.name());
    }
    return tokens.accept("validate", "constraint")
        ? new ConstraintAlteration.Validate(tokens.name())
        : DefaultClauses.alteration(tokens);
  }

  /** Reads SET CONSTRAINTS; null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement setModes(Tokens tokens) {
    if (!tokens.accept("set", "constraints")) {
      return null;
    }
    List<TableName> names =
        tokens.accept("all") ? List.of() : tokens.list(() -> Statements.tableName(tokens));
    boolean deferred = tokens.at("deferred");
    tokens.expect(deferred ? "deferred" : "immediate");
    return new Statement.SetConstraints(names, deferred);
  }
}
