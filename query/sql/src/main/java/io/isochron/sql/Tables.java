package io.isochron.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.TableRef;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.statement.Operand;
import io.isochron.sql.statement.TableName;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where the planner finds tables. */
@FunctionalInterface
public interface Tables {
  /**
   * The table that a name means, with the columns of the last delta that the reference reads, or an
   * error such as 42P01 or 42501. For a parameter whose value is not known yet, give columns that
   * it may mean.
   */
  Relation resolve(Reference reference);

  /** What {@code changes()} calls a column's old value: by its number, if its name is too long. */
  static String oldName(Column column) {
    String name = "sys_old_" + column.name();
    return name.getBytes(UTF_8).length <= Lexer.MAX_NAME_BYTES
        ? name
        : "sys_old" + (ColumnIds.nth(column.id()) + 1);
  }

  /** Is told the memory that a plan's views will take so far, and may refuse it. */
  default void expandTo(long bytes) {}

  /** Is called often during long planning, and may wait or throw. */
  default void checkCancelled() {}

  /**
   * A table as a statement names it.
   *
   * @param arguments those of the period
   * @param written whether it is named as what a change writes to, and not in order to be read
   * @param view the one whose query names it, or null if the statement itself does
   * @param ofType whether it is the name of a type, and not of a table
   */
  record Reference(
      TableName name,
      TableRef.Period period,
      List<Operand> arguments,
      boolean written,
      @Nullable String view,
      boolean ofType) {
    public Reference(
        TableName name,
        TableRef.Period period,
        List<Operand> arguments,
        boolean written,
        @Nullable String view) {
      this(name, period, arguments, written, view, false);
    }

    public static Reference type(List<String> path, @Nullable String view) {
      TableName name = new TableName(path.size() > 1 ? path.getFirst() : null, path.getLast());
      return new Reference(name, TableRef.Period.CURRENT, List.of(), false, view, true);
    }

    public boolean hasParameter() {
      return arguments.stream().anyMatch(Operand.Parameter.class::isInstance);
    }

    /** Whether it reads up to the statement's own delta, and so has that delta's columns. */
    public boolean isLatest() {
      return period == TableRef.Period.CURRENT || period == TableRef.Period.HISTORY;
    }

    public static Reference current(TableName name) {
      return new Reference(name, TableRef.Period.CURRENT, List.of(), false, null);
    }

    public static Reference written(TableName name) {
      return new Reference(name, TableRef.Period.CURRENT, List.of(), true, null);
    }
  }

  /** What a name can mean. */
  sealed interface Relation {
    /** With its schema and a dot before it, unless that is {@code public}. */
    String name();

    /** Its schema, if it goes by its own name in a query; else null. */
    default @Nullable String schemaAs(String alias) {
      if (name().equals(alias)) {
        return "public";
      }
      return name().endsWith("." + alias)
          ? name().substring(0, name().length() - alias.length() - 1)
          : null;
    }
  }

  /**
   * A table.
   *
   * @param generations oldest first, if the versions or changes that are read lie in several
   */
  record Stored(int id, String name, Schema schema, List<Generation> generations)
      implements Relation {
    public Stored(int id, String name, Schema schema) {
      this(id, name, schema, List.of());
    }
  }

  /**
   * A table's storage from one rebuild to the next, and the deltas at which it is read.
   *
   * @param createdAt the rebuild that began it, or 0 for the first that is read
   * @param values over its columns, one for each column of the table that is read
   * @param nextKey by id, the next generation's key columns that it has too, and the table that is
   *     read has not. They are over its columns, in their next types
   */
  record Generation(
      int id,
      Schema schema,
      long createdAt,
      long first,
      long last,
      List<Expr> values,
      SortedMap<Integer, Expr> nextKey) {
    /** As a first delta, the oldest that is retained. */
    public static final long OLDEST = -1;

    /** As a last delta, the statement's own. */
    public static final long STATEMENTS = -1;
  }

  /** An enum. */
  record Type(String name, DataType type) implements Relation {}

  /**
   * A query under a name.
   *
   * @param columns their names and types; none if the query alone decides them
   * @param seen by name, what the query's tables and views were when it was made
   * @param barrier whether the rows that it leaves out must be kept from the reader's conditions,
   *     whose errors could show their values
   * @param zone the one in which its literals were written; null if that is not known
   * @param materialized whether engine nodes keep its groups
   */
  record View(
      String name,
      String query,
      List<Column> columns,
      Map<String, Relation> seen,
      boolean barrier,
      @Nullable ZoneId zone,
      boolean materialized)
      implements Relation {
    /** One that says only what columns it has, or that anyone may see through. */
    public View(String name, String query, List<Column> columns) {
      this(name, query, columns, Map.of(), false, null, false);
    }
  }

  /** Rows that the gateway makes. Only the names and types of the columns matter. */
  record SystemView(String name, List<Column> columns) implements Relation {
    /** The columns' names are divided by spaces. */
    public static SystemView of(String name, String columns, DataType... types) {
      String[] names = columns.split(" ", -1);
      return new SystemView(
          name,
          IntStream.range(0, types.length)
              .mapToObj(i -> new Column(i, names[i], types[i], false, null))
              .toList());
    }
  }
}
