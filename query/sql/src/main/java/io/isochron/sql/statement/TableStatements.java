package io.isochron.sql.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Types;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.TypeNames;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the statements that define tables and look after their history. */
public final class TableStatements {
  private static final Set<String> OTHER_CONSTRAINTS =
      Keywords.of("check collate foreign generated like references unique");

  private final Tokens tokens;

  private TableStatements(Tokens tokens) {
    this.tokens = tokens;
  }

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    return new TableStatements(tokens).statement();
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

  static boolean cascade(Tokens tokens) {
    return !tokens.accept("restrict") && tokens.accept("cascade");
  }

  private @Nullable Statement statement() {
    if (tokens.accept("create", "table")) {
      return create();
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
      tokens.acceptAny("cascade", "restrict");
      return new Statement.Truncate(tables);
    }
    return tokens.accept("lock") ? lock() : history();
  }

  private @Nullable Statement history() {
    if (tokens.accept("check", "table")) {
      return new Statement.CheckTable(table(), tokens.accept("as", "of") ? deltaOrTag() : null);
    }
    if (tokens.accept("create", "tag")) {
      return new Statement.CreateTag(
          tokens.name(), asOf(), tokens.accept("for", "table") ? tables() : List.of());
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
    if (tokens.accept("in")) {
      do {
        if (!tokens.acceptAny("access", "row", "share", "update", "exclusive")) {
          throw tokens.syntaxError();
        }
      } while (!tokens.accept("mode"));
    }
    return new Statement.LockTables(tables, tokens.accept("nowait"));
  }

  private Statement create() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    TableName table = newName(tokens);
    if (tokens.at("as")) {
      throw tokens.unsupported("CREATE TABLE AS");
    }
    List<ColumnDefinition> columns = new ArrayList<>();
    List<List<String>> keys = new ArrayList<>();
    tokens.expect("(");
    do {
      if (acceptPrimaryKey()) {
        keys.add(tokens.enclosedList(tokens::name));
      } else {
        columns.add(column(keys));
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    Map<String, String> options = tokens.accept("with") ? options() : Map.of();
    if (tokens.at("partition") || tokens.at("inherits")) {
      throw tokens.unsupported("this clause of CREATE TABLE");
    }
    if (keys.size() != 1) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "table \"" + table + "\" must have exactly one PRIMARY KEY");
    }
    List<String> key = keys.getFirst();
    return new Statement.CreateTable(table, ifNotExists, keyed(columns, key), key, options);
  }

  private static List<ColumnDefinition> keyed(List<ColumnDefinition> columns, List<String> key) {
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
      keyed.set(index, new ColumnDefinition(name, column.type(), true, column.defaultValue()));
    }
    return keyed;
  }

  private boolean acceptPrimaryKey() {
    if (tokens.accept("constraint")) {
      tokens.name();
    }
    if (tokens.peek().isAny(OTHER_CONSTRAINTS) && !tokens.peek().isName()) {
      throw tokens.unsupported(tokens.peek().text().toUpperCase(Locale.ROOT) + " in a table");
    }
    return tokens.accept("primary", "key");
  }

  /** Reads a column, and adds to {@code keys} if it calls itself the key. */
  private ColumnDefinition column(List<List<String>> keys) {
    String name = columnName();
    DataType type = TypeNames.readForColumn(tokens);
    boolean notNull = false;
    String defaultValue = null;
    while (true) {
      if (acceptPrimaryKey()) {
        keys.add(List.of(name));
      } else if (tokens.accept("not", "null")) {
        notNull = true;
      } else if (tokens.accept("default")) {
        defaultValue = constant(type);
      } else if (tokens.at("generated")) {
        throw tokens.unsupported("a generated column");
      } else if (!tokens.accept("null")) {
        return new ColumnDefinition(name, type, notNull, defaultValue);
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

  /** A cast is taken only where leaving it out changes nothing. */
  private @Nullable String constant(DataType type) {
    DataType stated = TypeNames.atTypedLiteral(tokens) ? TypeNames.read(tokens) : type;
    Token first = tokens.peek();
    boolean literal =
        first.kind() == Token.Kind.STRING
            || first.kind() == Token.Kind.NUMBER
            || first.isAny(Set.of("-", "+", "true", "false", "null"));
    String value = literal ? tokens.value() : null;
    if (tokens.accept("::")) {
      stated = TypeNames.read(tokens);
    }
    boolean goesOn =
        tokens.peek().kind() == Token.Kind.SYMBOL && !tokens.peek().isAny(Set.of(",", ")", ";"));
    boolean converts =
        !stated.equals(type)
            && (stated.precision() != 0
                || (stated.kind() != type.kind() && !stated.equals(DataType.TEXT)));
    if (!literal || goesOn || converts) {
      throw tokens.unsupported("a default other than a constant of the column's type");
    }
    if (value == null || first.is("null")) {
      return null;
    }
    if (first.kind() == Token.Kind.STRING || first.kind() == Token.Kind.WORD) {
      return value;
    }
    String number = asPrinted(value);
    return stated.equals(type) && Types.isInteger(type.kind())
        ? new BigDecimal(number).setScale(0, RoundingMode.HALF_UP).toPlainString()
        : number;
  }

  /** A number stands for its value, however it is spelt. */
  private static String asPrinted(String number) {
    ValueFormat format = ValueFormats.text(DataType.NUMERIC, ZoneOffset.UTC);
    byte[] written = number.getBytes(UTF_8);
    Vector value = DataType.NUMERIC.newVector(1);
    format.parse(written, 0, written.length, value);
    ByteSink printed = new ByteSink();
    format.write(value, 0, printed);
    return new String(printed.toArray(), UTF_8);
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
      return new Alteration.SetOwner(tokens.name());
    }
    if (tokens.accept("add")) {
      tokens.accept("column");
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      List<List<String>> keys = new ArrayList<>();
      ColumnDefinition column = acceptPrimaryKey() ? null : column(keys);
      if (column == null || !keys.isEmpty()) {
        throw tokens.unsupported("changing a primary key");
      }
      return new Alteration.AddColumn(column, ifNotExists);
    }
    if (!tokens.at("drop", "constraint") && tokens.accept("drop")) {
      tokens.accept("column");
      boolean ifExists = tokens.accept("if", "exists");
      String column = tokens.name();
      return new Alteration.DropColumn(column, ifExists, cascade(tokens));
    }
    if (!tokens.at("rename", "to") && tokens.accept("rename")) {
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
