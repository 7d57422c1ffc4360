package io.isochron.sql.statement;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.TypeNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the statements that define tables and look after their history. */
public final class TableStatements {
  private final Tokens tokens;
  private final Supplier<Statement.Query> query;
  private final ConstraintClauses constraintClauses;

  private TableStatements(Tokens tokens, Supplier<Statement.Query> query) {
    this.query = query;
    this.tokens = tokens;
    constraintClauses = new ConstraintClauses(tokens);
  }

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens, Supplier<Statement.Query> query) {
    return new TableStatements(tokens, query).statement();
  }

  /** Refuses a list that names a column twice. */
  public static void requireDistinct(List<String> columns) {
    Set<String> seen = new HashSet<>();
    for (String column : columns) {
      if (!seen.add(column)) {
        throw SqlState.DUPLICATE_COLUMN.error("column \"" + column + "\" specified more than once");
      }
    }
  }

  public static IsochronException multipleKeys(TableName table) {
    return SqlState.INVALID_TABLE_DEFINITION.error(
        "multiple primary keys for table \"" + table.name() + "\" are not allowed");
  }

  static boolean cascade(Tokens tokens) {
    return !tokens.accept("restrict") && tokens.accept("cascade");
  }

  private @Nullable Statement statement() {
    if (acceptTemporary(tokens, "table", "create")) {
      return create(true);
    }
    if (tokens.accept("create", "table") || tokens.accept("create", "unlogged", "table")) {
      return create(false);
    }
    if (tokens.accept("alter", "table")) {
      return alter();
    }
    if (tokens.accept("drop", "table")) {
      boolean ifExists = tokens.accept("if", "exists");
      List<TableName> tables = tables();
      boolean cascade = cascade(tokens);
      return new Statement.DropTable(tables, ifExists, cascade, tokens.accept("purge"));
    }
    if (tokens.accept("truncate")) {
      tokens.accept("table");
      List<TableName> tables = tables();
      boolean restarts =
          !tokens.accept("continue", "identity") && tokens.accept("restart", "identity");
      return new Statement.Truncate(tables, restarts, cascade(tokens));
    }
    return tokens.accept("lock") ? lock() : history();
  }

  private @Nullable Statement history() {
    if (tokens.accept("check", "table")) {
      return new Statement.CheckTable(table(), tokens.accept("as", "of") ? deltaOrTag() : null);
    }
    if (tokens.accept("create", "tag")) {
      String name = tokens.name();
      Long delta = asOf();
      boolean sealed = tokens.accept("sealed");
      List<TableName> tables = tokens.accept("for", "table") ? tables() : List.of();
      return new Statement.CreateTag(name, delta, tables, sealed || tokens.accept("sealed"));
    }
    if (tokens.accept("verify")) {
      tokens.expect("tag");
      String name = tokens.name();
      tokens.expect("digest");
      String digest = tokens.string();
      return new Statement.VerifyTag(name, digest, tokens.at("from") ? delta("from", "delta") : 0);
    }
    if (tokens.accept("drop", "tag")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Statement.DropTag(tokens.name(), ifExists);
    }
    if (tokens.accept("restore")) {
      tokens.expect("table");
      TableName table = table();
      tokens.expect("to");
      return new Statement.Restore(table, deltaOrTag());
    }
    return tokens.accept("revert") ? new Statement.Revert(delta("delta")) : null;
  }

  /** Takes a verb, any spelling of TEMPORARY, and a noun; or else nothing. */
  static boolean acceptTemporary(Tokens tokens, String noun, String... verb) {
    if (!tokens.at(verb)) {
      return false;
    }
    int at = verb.length + (tokens.peek(verb.length).isAny(Set.of("local", "global")) ? 1 : 0);
    boolean found =
        tokens.peek(at).isAny(Set.of("temp", "temporary")) && tokens.peek(at + 1).is(noun);
    for (int taken = 0; found && taken < at + 2; taken++) {
      tokens.next();
    }
    return found;
  }

  /** Reads the name of something that is being made, and puts a temporary one in its schema. */
  static TableName newName(Tokens tokens, boolean temporary) {
    TableName name = newName(tokens);
    if (temporary && name.schema() != null && !name.schema().equals(TableName.TEMPORARY)) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "cannot create temporary relation in non-temporary schema");
    }
    return temporary ? new TableName(name.database(), TableName.TEMPORARY, name.name()) : name;
  }

  /** Reads the name of a table or a view that is being made. */
  static TableName newName(Tokens tokens) {
    TableName name = Statements.tableName(tokens);
    if (!"pg_catalog".equals(name.schema()) && name.name().startsWith("pg_")) {
      throw SqlState.DUPLICATE_TABLE.error("names that begin with pg_ are the system's");
    }
    return name;
  }

  private TableName table() {
    tokens.accept("only");
    return Statements.tableName(tokens);
  }

  private List<TableName> tables() {
    return tokens.list(this::table);
  }

  private @Nullable Long asOf() {
    return tokens.at("as") ? delta("as", "of", "delta") : null;
  }

  private Operand deltaOrTag() {
    if (tokens.accept("tag")) {
      return new Operand.Tag(
          tokens.peek().kind() == Token.Kind.STRING ? tokens.string() : tokens.name());
    }
    tokens.expect("delta");
    return tokens.peek().kind() == Token.Kind.STRING
        ? Operand.delta(tokens.next())
        : new Operand.Literal(Long.toString(delta()));
  }

  private long delta(String... introduction) {
    tokens.expect(introduction);
    if (tokens.peek().kind() == Token.Kind.PARAMETER) {
      throw tokens.unsupported("a parameter in this statement");
    }
    return tokens.integer();
  }

  /** Every mode takes the table for the write. */
  private Statement lock() {
    tokens.accept("table");
    List<TableName> tables = tables();
    if (tokens.accept("in", "access", "share", "mode")) {
      tokens.accept("nowait");
      return new Statement.ShareTables(tables);
    }
    if (tokens.accept("in")) {
      do {
        if (!tokens.acceptAny("access", "row", "share", "update", "exclusive")) {
          throw tokens.syntaxError();
        }
      } while (!tokens.accept("mode"));
    }
    return new Statement.LockTables(tables, tokens.accept("nowait"));
  }

  private Statement create(boolean temporary) {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    TableName table = newName(tokens, temporary);
    if (!tokens.at("(") || tokens.peek(1).isName() && tokens.peek(2).isAny(Set.of(",", ")"))) {
      return createAs(table, ifNotExists);
    }
    List<ColumnDefinition> columns = new ArrayList<>();
    List<ConstraintDefinition> constraints = new ArrayList<>();
    List<LikeClause> likes = new ArrayList<>();
    tokens.expect("(");
    do {
      if (tokens.accept("like")) {
        likes.add(LikeClause.read(tokens, columns.size()));
      } else if (constraintClauses.comesNext()) {
        constraints.add(constraintClauses.ofTable(constraintClauses.name()));
      } else {
        columns.add(column(constraints));
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    Map<String, String> options = tokens.accept("with") ? options() : Map.of();
    if (tokens.at("partition") || tokens.at("inherits")) {
      throw tokens.unsupported("this clause of CREATE TABLE");
    }
    if (columns.isEmpty() && likes.isEmpty()) {
      throw tokens.unsupported("a table without columns");
    }
    ConstraintDefinition.PrimaryKey key = null;
    for (ConstraintDefinition constraint : constraints) {
      if (constraint instanceof ConstraintDefinition.PrimaryKey another) {
        if (key != null) {
          throw multipleKeys(table);
        }
        key = another;
      }
    }
    constraints.remove(key);
    return new Statement.CreateTable(
        table,
        ifNotExists,
        likes.isEmpty() ? keyed(columns, key == null ? List.of() : key.columns()) : columns,
        key,
        constraints,
        options,
        likes,
        onCommit(table));
  }

  private Statement.OnCommit onCommit(TableName table) {
    if (!tokens.accept("on", "commit")) {
      return Statement.OnCommit.PRESERVE_ROWS;
    }
    if (!TableName.TEMPORARY.equals(table.schema())) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "ON COMMIT can only be used on temporary tables");
    }
    for (Statement.OnCommit action : Statement.OnCommit.values()) {
      if (tokens.accept(action.name().toLowerCase(Locale.ROOT).split("_", -1))) {
        return action;
      }
    }
    throw tokens.syntaxError();
  }

  private Statement createAs(TableName table, boolean ifNotExists) {
    List<String> columns = tokens.at("(") ? tokens.enclosedList(tokens::name) : List.of();
    Map<String, String> options = tokens.accept("with") ? options() : Map.of();
    Statement.OnCommit onCommit = onCommit(table);
    tokens.expect("as");
    Statement.Query rows = query.get();
    boolean withData = ViewStatements.withData(tokens);
    return new Statement.CreateTableAs(
        table, ifNotExists, columns, options, rows, withData, onCommit);
  }

  public static List<ColumnDefinition> keyed(List<ColumnDefinition> columns, List<String> key) {
    if (columns.size() > Schema.MAX_COLUMNS) {
      throw SqlState.TOO_MANY_COLUMNS.error(
          "tables can have at most " + Schema.MAX_COLUMNS + " columns");
    }
    List<String> names = columns.stream().map(ColumnDefinition::name).toList();
    requireDistinct(names);
    requireDistinct(key);
    List<ColumnDefinition> keyed = new ArrayList<>(columns);
    for (String name : key) {
      int index = names.indexOf(name);
      if (index < 0) {
        throw SqlState.UNDEFINED_COLUMN.error(
            "column \"" + name + "\" named in key does not exist");
      }
      ColumnDefinition column = columns.get(index);
      TypeNames.requireFitForKey(column.type());
      keyed.set(index, new ColumnDefinition(name, column.type(), true, column.byDefault()));
    }
    return keyed;
  }

  /** Reads a column, and adds its constraints to a list. */
  private ColumnDefinition column(List<ConstraintDefinition> constraints) {
    String name = columnName();
    DataType serial = DefaultClauses.serial(tokens);
    DataType type = serial != null ? serial : TypeNames.readForColumn(tokens);
    DefaultDefinition byDefault =
        serial == null
            ? DefaultDefinition.NONE
            : new DefaultDefinition.Numbered(ComputedDefault.Identity.NONE, SequenceClauses.NONE);
    boolean notNull = false;
    while (true) {
      String constraintName = constraintClauses.name();
      ConstraintDefinition constraint = constraintClauses.read(constraintName, name);
      DefaultDefinition given = constraint == null ? DefaultClauses.read(tokens) : null;
      if (constraint != null) {
        constraints.add(constraint);
      } else if (given != null) {
        if (!byDefault.equals(DefaultDefinition.NONE)) {
          throw SqlState.SYNTAX_ERROR.error(
              "multiple default values specified for column \"" + name + '"');
        }
        byDefault = given;
      } else if (tokens.accept("not", "null")) {
        notNull = true;
      } else if (tokens.accept("collate")) {
        tokens.accept("pg_catalog", ".");
        if (!Set.of("C", "POSIX", "default").contains(tokens.peek().text())) {
          throw tokens.unsupported("a collation other than C");
        }
        tokens.next();
      } else if (!tokens.accept("null")) {
        return new ColumnDefinition(
            name, type, notNull || byDefault instanceof DefaultDefinition.Numbered, byDefault);
      }
    }
  }

  private String columnName() {
    if (tokens.peek().text().startsWith("sys_")) {
      throw tokens.error(
          SqlState.DUPLICATE_COLUMN, "column names that begin with sys_ are the system's");
    }
    return tokens.name();
  }

  private Map<String, String> options() {
    Map<String, String> options = new LinkedHashMap<>();
    tokens.expect("(");
    do {
      String name = tokens.label();
      tokens.expect("=");
      if (options.put(name, tokens.value()) != null) {
        throw SqlState.INVALID_PARAMETER.error(
            "parameter \"" + name + "\" specified more than once");
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return options;
  }

  private Statement alter() {
    boolean ifExists = tokens.accept("if", "exists");
    TableName table = table();
    List<Alteration> alterations = new ArrayList<>();
    do {
      Token first = tokens.peek();
      alterations.add(alteration());
      if (alterations.size() > 1 && alterations.getLast().standsAlone()) {
        throw tokens.lexer().syntaxError(first);
      }
    } while (!alterations.getLast().standsAlone() && tokens.accept(","));
    if (alterations.size() == 1 && alterations.getFirst() instanceof Alteration.SetOwner set) {
      return new Statement.SetOwner(table, ifExists, set.owner()); // It may name a view.
    }
    alterations.sort(Comparator.comparing(Alteration::pass));
    return new Statement.AlterTable(table, ifExists, List.copyOf(alterations));
  }

  private Alteration alteration() {
    if (tokens.accept("owner", "to")) {
      return new Alteration.SetOwner(UserStatements.user(tokens));
    }
    ConstraintAlteration change = constraintClauses.alteration();
    if (change != null) {
      return new Alteration.OfConstraints(change);
    }
    if (tokens.accept("add")) {
      if (constraintClauses.comesNext()) {
        return new Alteration.OfConstraints(constraintClauses.addition());
      }
      tokens.accept("column");
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      List<ConstraintDefinition> constraints = new ArrayList<>();
      return new Alteration.AddColumn(column(constraints), constraints, ifNotExists);
    }
    if (tokens.accept("drop")) {
      tokens.accept("column");
      boolean ifExists = tokens.accept("if", "exists");
      String column = tokens.name();
      return new Alteration.DropColumn(column, ifExists, cascade(tokens));
    }
    if (tokens.accept("alter")) {
      return TypeStatements.ofColumn(tokens);
    }
    if (tokens.accept("rename", "to")) {
      if (tokens.peek(1).is(".")) {
        throw tokens.lexer().syntaxError(tokens.peek(1));
      }
      return new Alteration.RenameTable(newName(tokens).name());
    }
    if (tokens.accept("rename")) {
      tokens.accept("column");
      String from = tokens.name();
      tokens.expect("to");
      return new Alteration.RenameColumn(from, columnName());
    }
    if (tokens.at("set", "(") && tokens.accept("set")) {
      return new Alteration.SetOptions(options());
    }
    if (tokens.accept("reset")) {
      return new Alteration.ResetOptions(tokens.enclosedList(tokens::label));
    }
    if (tokens.accept("archive")) {
      return new Alteration.ArchiveHistory(delta("history", "before", "delta"));
    }
    if (tokens.accept("truncate")) {
      return new Alteration.TruncateHistory(delta("history", "before", "delta"));
    }
    throw tokens.atEnd() ? tokens.syntaxError() : tokens.unsupported("this form of ALTER TABLE");
  }
}
