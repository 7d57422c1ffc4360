package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Types;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.constraint.Validation;
import io.isochron.gateway.constraint.Violations;
import io.isochron.gateway.read.ViewStrings;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.bind.StoredExpressions;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.statement.ConstraintAlteration;
import io.isochron.sql.statement.ConstraintDefinition;
import io.isochron.sql.statement.DefaultDefinition;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.TableStatements;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Adds, drops, renames, enforces and validates the constraints of a table. It blocks. */
final class ConstraintDefinitions {
  private final HeldTable held;
  private final SessionState session;

  ConstraintDefinitions(HeldTable held) {
    this.held = held;
    session = held.session();
  }

  void run(ConstraintAlteration alteration) {
    switch (alteration) {
      case ConstraintAlteration.Add(ConstraintDefinition constraint) -> add(constraint);
      case ConstraintAlteration.AddUsingIndex using -> addUsing(using);
      case ConstraintAlteration.Drop(String name, boolean ifExists, boolean cascade) -> {
        if (isKey(name)) {
          Rebuild.dropKey(held, cascade);
        } else if (!ifExists || find(name).isPresent()) {
          held.change(new ConstraintChange.Drop(named(name).name(), cascade));
        }
      }
      case ConstraintAlteration.Rename(String from, String to) -> rename(from, to);
      case ConstraintAlteration.Validate(String name) -> {
        held.change(new ConstraintChange.Validate(name));
        Validation.require(session, held.table().id(), named(name));
      }
      case ConstraintAlteration.Enforce(String name, boolean enforced) -> enforce(name, enforced);
      case ConstraintAlteration.SetDefault(String column, DefaultDefinition given) ->
          ColumnDefaults.set(held, column, given);
      case ConstraintAlteration.AlterIdentity alter -> ColumnDefaults.alterIdentity(held, alter);
      case ConstraintAlteration.DropIdentity(String column, boolean ifExists) ->
          ColumnDefaults.dropIdentity(held, column, ifExists);
    }
  }

  /** Foreign keys come last, since they may refer to the others. */
  void addAll(List<ConstraintDefinition> constraints) {
    constraints.stream()
        .sorted(Comparator.comparing(it -> it instanceof ConstraintDefinition.ForeignKey))
        .forEach(this::add);
  }

  void add(ConstraintDefinition given) {
    switch (given) {
      case ConstraintDefinition.PrimaryKey key -> addKey(key);
      case ConstraintDefinition.Check check -> {
        StoredExpression condition = condition(check.condition());
        List<String> columns =
            condition.columns().size() == 1 ? List.copyOf(condition.columns().keySet()) : List.of();
        add(
            new Constraint.Check(
                name(check, columns, "check"), condition, check.validated(), check.notEnforced()),
            check.validated());
      }
      case ConstraintDefinition.Unique unique -> addUnique(unique);
      case ConstraintDefinition.ForeignKey key -> add(foreignKey(key), key.validated());
    }
  }

  private void add(Constraint constraint, boolean validates) {
    held.change(new ConstraintChange.Add(constraint));
    if (validates) {
      Validation.require(session, held.table().id(), constraint);
    }
  }

  private void enforce(String name, boolean enforced) {
    if (isKey(name) || !(named(name) instanceof Constraint.ForeignKey key)) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "cannot alter enforceability of constraint \"%s\" of relation \"%s\""
              .formatted(name, held.bareName()));
    }
    if (enforced && key.notEnforced()) {
      // Like a new key, it waits for the parent's writer, who has not looked at this table.
      var _ = HeldTable.take(session, requireNonNull(held.state().tables().get(key.parent())));
      held.change(new ConstraintChange.Enforce(name, true));
      Validation.require(session, held.table().id(), named(name));
    } else if (!enforced && !key.notEnforced()) {
      held.change(new ConstraintChange.Enforce(name, false));
    }
  }

  private void addKey(ConstraintDefinition.PrimaryKey given) {
    List<Integer> ids = ids(held.table(), given.columns());
    if (!held.schema().hasHiddenKey()) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "multiple primary keys for table \"%s\" are not allowed".formatted(held.bareName()));
    }
    ids.forEach(id -> TypeNames.requireFitForKey(held.schema().column(id).type()));
    Rebuild.addKey(
        held, new Constraint.PrimaryKey(freeForIndex(name(given, List.of(), "pkey")), ids));
  }

  private void addUnique(ConstraintDefinition.Unique given) {
    List<Integer> ids = ids(held.table(), given.columns()).stream().distinct().toList();
    ids.forEach(id -> Types.requireEquality(held.schema().column(id).type()));
    StoredExpression where =
        given.where() == null
            ? null
            : predicate(given.where(), held.bareName(), held.schema(), session);
    String name = freeForIndex(name(given, given.columns(), given.isIndex() ? "idx" : "key"));
    add(
        new Constraint.Unique(
            name, ids, where, given.nullsDistinct(), given.isIndex(), given.timing()),
        true);
    IndexDefinitions.awaitBuiltAtCommit(session, held.table());
  }

  /** The condition of a partial index, which must never change its mind about a row. */
  static StoredExpression predicate(
      Source source, String table, Schema schema, SessionState session) {
    StoredExpression where =
        StoredExpressions.defineCondition(
            source,
            table,
            schema,
            session.settings().zone(),
            session.searchPath().types(session.fresh()));
    List<DataType> types = Expressions.types(Expressions.columns(schema, where.columns().values()));
    if (ExprTrees.walk(StoredExpressions.condition(where, types))
        .anyMatch(Expr.SessionCall.class::isInstance)) {
      throw SqlState.INVALID_OBJECT_DEFINITION.error(
          "functions in index predicate must be marked IMMUTABLE");
    }
    return where;
  }

  private void addUsing(ConstraintAlteration.AddUsingIndex using) {
    if (!(held.schema().constraint(using.index()).orElse(null) instanceof Constraint.Unique index)
        || !index.isIndex()
        || index.where() != null) {
      var _ = held.state().indexed(held.beside(using.index()));
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "\"%s\" is not a unique index of all the table's rows".formatted(using.index()));
    }
    // Foreign keys may rest on the index, so it goes only when its successor is there.
    String aside = held.freeName(List.of(), "replaced");
    held.change(new ConstraintChange.Rename(index.name(), aside));
    String name = requireNonNullElse(using.name(), index.name());
    List<String> columns =
        index.columns().stream().map(id -> held.schema().column(id).name()).toList();
    add(
        using.isPrimary()
            ? new ConstraintDefinition.PrimaryKey(name, columns)
            : new ConstraintDefinition.Unique(
                name, columns, null, index.nullsDistinct(), false, index.timing()));
    held.change(new ConstraintChange.Drop(aside, false));
    NamingStrings.follow(session, held.beside(index.name()), held.beside(name));
  }

  private Constraint foreignKey(ConstraintDefinition.ForeignKey given) {
    Table parent = HeldTable.take(session, given.parent()).table();
    Schema schema = parent.schema();
    String name = name(given, given.columns(), "fkey");
    List<Integer> ids = ids(held.table(), given.columns());
    if (given.parentColumns().isEmpty() && schema.hasHiddenKey()) {
      throw SqlState.UNDEFINED_OBJECT.error(
          "there is no primary key for referenced table \"%s\"".formatted(given.parent()));
    }
    List<Integer> parentIds =
        given.parentColumns().isEmpty() ? schema.keyIds() : ids(parent, given.parentColumns());
    if (!schema.identifiesRowsBy(parentIds) || Set.copyOf(parentIds).size() < parentIds.size()) {
      throw SqlState.INVALID_FOREIGN_KEY.error(
          "there is no unique constraint matching given keys for referenced table \"%s\""
              .formatted(given.parent()));
    } else if (ids.size() != parentIds.size()) {
      throw SqlState.INVALID_FOREIGN_KEY.error(
          "number of referencing and referenced columns for foreign key disagree");
    }
    TableStatements.requireDistinct(given.columns());
    for (int i = 0; i < ids.size(); i++) {
      requireComparable(name, held.schema().column(ids.get(i)), schema.column(parentIds.get(i)));
    }
    return new Constraint.ForeignKey(
        name,
        ids,
        parent.id(),
        parentIds,
        given.matchFull(),
        given.onDelete(),
        given.onUpdate(),
        given.timing(),
        given.validated(),
        given.notEnforced());
  }

  static void requireComparable(String constraint, Column own, Column referred) {
    DataType.Kind from = own.type().kind();
    DataType.Kind to = referred.type().kind();
    if (Types.comparable(own.type(), referred.type()).isEmpty()
        || !Types.convertsImplicitly(from, to) && !(Types.isInteger(from) && Types.isInteger(to))) {
      throw SqlState.TYPE_MISMATCH
          .error("foreign key constraint \"%s\" cannot be implemented".formatted(constraint))
          .with(
              IsochronException.Field.DETAIL,
              "Key columns \"%s\" and \"%s\" are of incompatible types: %s and %s."
                  .formatted(own.name(), referred.name(), own.type(), referred.type()));
    }
  }

  private void rename(String from, String to) {
    List<Command.SetComment> comments =
        CommentDefinitions.following(held.state(), held.table(), Comment.Part.CONSTRAINT, from, to);
    if (isKey(from) || named(from) instanceof Constraint.Unique) {
      renameIndexed(from, to);
    } else {
      held.change(new ConstraintChange.Rename(from, to));
    }
    comments.forEach(held::submit);
  }

  /** Renames the primary key or a unique constraint, whose name is also that of an index. */
  void renameIndexed(String from, String to) {
    held.change(
        isKey(from) && held.schema().constraint(from).isEmpty()
            ? new ConstraintChange.Add(
                new Constraint.PrimaryKey(freeForIndex(to), held.schema().keyIds()))
            : new ConstraintChange.Rename(from, freeForIndex(to)));
    NamingStrings.follow(session, held.beside(from), held.beside(to));
  }

  private boolean isKey(String name) {
    return !held.schema().hasHiddenKey()
        && name.equals(Violations.keyName(held.state(), held.table()));
  }

  private Optional<Constraint> find(String name) {
    return held.schema()
        .constraint(name)
        .filter(it -> !(it instanceof Constraint.Unique unique && unique.isIndex()));
  }

  private Constraint named(String name) {
    return find(name)
        .orElseThrow(
            () ->
                SqlState.UNDEFINED_OBJECT.error(
                    "constraint \"%s\" of relation \"%s\" does not exist"
                        .formatted(name, held.bareName())));
  }

  private String name(ConstraintDefinition given, List<String> columns, String suffix) {
    String name = given.name();
    return name != null ? name : held.freeName(columns, suffix);
  }

  private String freeForIndex(String name) {
    IndexDefinitions.requireFree(held.state(), held.beside(name));
    if (held.schema().constraint(name).isPresent()) {
      throw SqlState.DUPLICATE_OBJECT.error(
          "constraint \"%s\" for relation \"%s\" already exists".formatted(name, held.bareName()));
    }
    return name;
  }

  private StoredExpression condition(Source source) {
    StoredExpression written =
        StoredExpressions.defineCondition(
            source,
            held.bareName(),
            held.schema(),
            session.settings().zone(),
            session.searchPath().types(held.state()));
    ViewStrings.requireNamed(source.text(), ViewStrings.Holder.CHECK, held.state(), session);
    return NamingStrings.qualified(session, held.state(), written);
  }

  private static List<Integer> ids(Table table, List<String> names) {
    return names.stream().map(name -> column(table, name).id()).toList();
  }

  /** A column that users have defined. */
  static Column column(Table table, String name) {
    if (name.equals(Schema.HIDDEN_KEY)) {
      throw SqlState.NOT_SUPPORTED.error("column \"%s\" is the system's".formatted(name));
    }
    return table.column(name);
  }
}
