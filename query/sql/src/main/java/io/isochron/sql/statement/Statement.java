package io.isochron.sql.statement;

import io.isochron.core.schema.DataType;
import io.isochron.sql.lex.Keywords;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One statement. {@link Statements#parse} makes them; nothing in them has met the catalog yet. */
public sealed interface Statement {
  /** A statement that the planner takes. Its syntax is checked only then. */
  sealed interface Plannable extends Statement {
    Source source();
  }

  /** SELECT, VALUES, TABLE or WITH. */
  record Query(Source source) implements Plannable {}

  /** A query that ends in FOR UPDATE, FOR SHARE or the like. */
  record LockingQuery(Query query, boolean nowait) implements Statement {}

  /** The statements that change rows. */
  enum Verb {
    INSERT,
    UPSERT,
    UPDATE,
    DELETE,
    MERGE
  }

  /** A statement that changes rows. One that {@code truncates} is the DELETE of a TRUNCATE. */
  record Change(Verb verb, TableName table, Source source, boolean truncates) implements Plannable {
    public Change(Verb verb, TableName table, Source source) {
      this(verb, table, source, false);
    }
  }

  record Explain(Plannable statement, boolean analyze) implements Statement {}

  record Truncate(List<TableName> tables, boolean restartsIdentity, boolean cascade)
      implements Statement {
    /** The DELETE that empties one of the tables. */
    public static Change delete(TableName table) {
      return new Change(Verb.DELETE, table, new Source("DELETE FROM " + table.quoted(), 0), true);
    }
  }

  /**
   * COPY FROM STDIN.
   *
   * @param columns empty if none were named; may hold {@code sys_op}
   * @param options by their lower-case names in today's syntax, whichever syntax was used. An
   *     option without a value has {@code ["true"]}; {@code *} is {@code ["*"]}.
   */
  record CopyIn(
      TableName table,
      List<String> columns,
      Map<String, List<String>> options,
      @Nullable Source where)
      implements Statement {}

  /** COPY TO STDOUT. A table and its columns come as the query that selects them. */
  record CopyOut(Query query, Map<String, List<String>> options) implements Statement {}

  /**
   * CREATE TABLE. The column names are distinct, and the key names one or more of them, which are
   * NOT NULL and of types that a key can have.
   *
   * @param options those of {@code WITH (...)}, not checked
   */
  record CreateTable(
      TableName table,
      boolean ifNotExists,
      List<ColumnDefinition> columns,
      ConstraintDefinition.@Nullable PrimaryKey key,
      List<ConstraintDefinition> constraints,
      Map<String, String> options,
      List<LikeClause> likes,
      OnCommit onCommit)
      implements Statement {}

  /** What becomes of a temporary table at each commit. */
  enum OnCommit {
    PRESERVE_ROWS,
    DELETE_ROWS,
    DROP
  }

  /** CREATE TABLE AS. The columns name the query's first few. */
  record CreateTableAs(
      TableName table,
      boolean ifNotExists,
      List<String> columns,
      Map<String, String> options,
      Query query,
      boolean withData,
      OnCommit onCommit)
      implements Statement {}

  record DropTable(List<TableName> tables, boolean ifExists, boolean cascade, boolean purge)
      implements Statement {}

  /** ALTER TABLE, with its changes in the order in which they run. */
  record AlterTable(TableName table, boolean ifExists, List<Alteration> alterations)
      implements Statement {}

  /** CREATE VIEW. The columns name the query's first few. */
  record CreateView(TableName view, boolean replace, List<String> columns, Query query)
      implements Statement {}

  /** CREATE MATERIALIZED VIEW. Without data, its query is not run until the view is read. */
  record CreateMaterializedView(CreateView definition, boolean ifNotExists, boolean withData)
      implements Statement {}

  record RefreshView(TableName view) implements Statement {}

  record DropView(List<TableName> views, boolean ifExists, boolean cascade, boolean materialized)
      implements Statement {}

  /**
   * CREATE SCHEMA. With no owner it is the session's user's, and with no name it has its owner's.
   */
  record CreateSchema(@Nullable String name, boolean ifNotExists, @Nullable String owner)
      implements Statement {}

  /** ALTER SCHEMA with OWNER TO, to the session's user if the owner is null. */
  record SetSchemaOwner(String name, @Nullable String owner) implements Statement {}

  record DropSchemas(List<String> names, boolean ifExists, boolean cascade) implements Statement {}

  record LockTables(List<TableName> tables, boolean nowait) implements Statement {}

  /** CHECK TABLE, at the session's delta if none is named. */
  record CheckTable(TableName table, @Nullable Operand delta) implements Statement {}

  /** CREATE TAG, at the latest delta if none is named, and for all tables if none is. */
  record CreateTag(String name, @Nullable Long delta, List<TableName> tables, boolean sealed)
      implements Statement {}

  /** Sealed history may be gone before {@code fromDelta}, which is 0 unless it was named. */
  record VerifyTag(String name, String digest, long fromDelta) implements Statement {}

  record DropTag(String name, boolean ifExists) implements Statement {}

  record OfConsumers(ConsumerStatement statement) implements Statement {}

  /** Lists the deltas that a consumer has yet to read, after its position or a later delta. */
  record PeekConsumer(String name, @Nullable Long after) implements Statement {}

  record CreateIndex(
      @Nullable String name,
      boolean ifNotExists,
      TableName table,
      List<String> columns,
      @Nullable Source where)
      implements Statement {}

  record CreateUniqueIndex(boolean ifNotExists, TableName table, ConstraintDefinition.Unique index)
      implements Statement {}

  record RenameIndex(TableName index, boolean ifExists, String to) implements Statement {}

  record OfSequences(SequenceStatement definition) implements Statement {}

  record OfTypes(TypeStatement definition) implements Statement {}

  /** SET CONSTRAINTS, for all if none is named. */
  record SetConstraints(List<TableName> names, boolean deferred) implements Statement {}

  record DropIndexes(List<TableName> names, boolean ifExists, boolean cascade)
      implements Statement {}

  record Restore(TableName table, Operand delta) implements Statement {}

  record Revert(long delta) implements Statement {}

  /**
   * What CREATE USER or ALTER USER says of a user.
   *
   * @param superuser null if it does not say
   * @param password null for PASSWORD NULL, or unless {@code setsPassword}
   * @param login null if it does not say
   * @param groups those after IN ROLE
   * @param limits those after LIMIT, and CONNECTION LIMIT
   */
  record UserOptions(
      @Nullable Boolean superuser,
      boolean setsPassword,
      @Nullable String password,
      @Nullable Boolean login,
      List<String> groups,
      List<UserLimit> limits) {
    @Override
    public String toString() {
      return "UserOptions[superuser=" + superuser + "]";
    }
  }

  /** A null value removes the limit. */
  record UserLimit(String name, @Nullable String value) {}

  record CreateUser(String name, UserOptions options) implements Statement {}

  record AlterUser(String name, UserOptions options) implements Statement {}

  /** Stands for CURRENT_USER where a user is named. No name is empty. */
  String CURRENT_USER = "";

  /** ALTER USER with SET or RESET. A null value resets the setting, and a null name all. */
  record SetUserDefault(String user, @Nullable String name, @Nullable String value)
      implements Statement {}

  /** GRANT or REVOKE of roles. */
  record GrantRoles(boolean revoke, List<String> groups, List<String> users) implements Statement {}

  /** ALTER DEFAULT PRIVILEGES, in all schemas if none is named. */
  record GrantByDefault(List<String> creators, List<String> schemas, Grant grant)
      implements Statement {}

  /**
   * COMMENT ON.
   *
   * @param part the name of the column or the constraint, or else empty
   * @param text empty for NULL
   */
  record SetComment(Kind kind, TableName on, String part, String text) implements Statement {
    /** The words after ON. */
    public enum Kind {
      TABLE,
      VIEW,
      MATERIALIZED_VIEW,
      SEQUENCE,
      COLUMN,
      INDEX,
      CONSTRAINT,
      SCHEMA
    }
  }

  /** VACUUM or ANALYZE, which have nothing to do. */
  record Vacuum(String tag, List<TableName> tables) implements Statement {}

  /** CREATE EXTENSION, of one whose most used part is built in. */
  record CreateExtension(String name) implements Statement {}

  /** GRANT CONNECT, which every user has. */
  record GrantConnect(String database, List<String> users) implements Statement {}

  /** SET TRANSACTION SNAPSHOT. */
  record SetSnapshot(String id) implements Statement {}

  /** LOCK TABLE in ACCESS SHARE mode. */
  record ShareTables(List<TableName> tables) implements Statement {}

  record Prepare(String name, List<DataType> types, Plannable statement) implements Statement {}

  record Execute(String name, List<Source> arguments) implements Statement {}

  record DropUser(List<String> names, boolean ifExists) implements Statement {}

  /** The words for rights. */
  enum Privilege {
    SELECT,
    WRITE,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    OWNER,
    CREATE,
    USAGE,
    AUDIT,
    ALL
  }

  /** What a grant is on. */
  sealed interface Granted {
    record Named(List<TableName> names) implements Granted {}

    /** Some sequences, and all those in some schemas. */
    record Sequences(List<TableName> names, List<String> schemas) implements Granted {}

    record AllTables(List<String> schemas) implements Granted {}

    record Schema(List<String> names) implements Granted {}
  }

  /** GRANT or REVOKE. */
  record Grant(boolean revoke, List<Privilege> privileges, Granted on, List<String> users)
      implements Statement {}

  /** ALTER TABLE or ALTER VIEW with OWNER TO. */
  record SetOwner(TableName name, boolean ifExists, String owner) implements Statement {}

  /** BEGIN or START TRANSACTION. SERIALIZABLE has been refused. */
  record Begin(Modes modes) implements Statement {}

  /** A transaction's modes, each null unless it is given. The isolation is in lower case. */
  record Modes(@Nullable String isolation, @Nullable Boolean readOnly) {}

  /** COMMIT or END. */
  record Commit() implements Statement {}

  /** ROLLBACK or ABORT. */
  record Rollback() implements Statement {}

  record Savepoint(String name) implements Statement {}

  /** RELEASE SAVEPOINT. */
  record Release(String name) implements Statement {}

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackTo(String name) implements Statement {}

  /**
   * DECLARE, of a cursor that only goes forward. Unless it is held, it ends with its transaction.
   */
  record Declare(String cursor, boolean held, Query query) implements Statement {}

  /** FETCH, or MOVE if it does not give the rows. */
  record Fetch(String cursor, long rows, boolean gives) implements Statement {}

  /** CLOSE, of all cursors if the name is null. */
  record Close(@Nullable String cursor) implements Statement {}

  /** SET TRANSACTION, or SET SESSION CHARACTERISTICS if {@code forSession}. */
  record SetTransaction(boolean forSession, Modes modes) implements Statement {}

  /**
   * SET. {@code SET TIME ZONE} sets {@code timezone}, and so on.
   *
   * @param name in lower case
   * @param value null for DEFAULT; the items of a list are joined by a comma and a space
   */
  record SetSetting(String name, @Nullable String value, boolean local) implements Statement {}

  /** RESET, of all settings if the name is null. */
  record Reset(@Nullable String name) implements Statement {}

  /** SHOW, of all settings if the name is null. */
  record Show(@Nullable String name) implements Statement {}

  /** DEALLOCATE, of all prepared statements if the name is null. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** DISCARD ALL; or DISCARD PLANS, which has nothing to discard. */
  record Discard(boolean all) implements Statement {}

  record DiscardTemporary() implements Statement {}

  record DiscardSequences() implements Statement {}

  /** UNLISTEN, which pools send to reset a connection. Nothing can be listened to. */
  record Unlisten() implements Statement {}

  /** A name as PostgreSQL writes it, in quotes only if it needs them. */
  static String identifier(String name) {
    return name.matches("[a-z_][a-z0-9_]*")
            && !Keywords.RESERVED.contains(name)
            && !Keywords.QUOTED.contains(name)
        ? name
        : quoted(name);
  }

  /** A name as SQL text that means exactly that name. */
  static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
