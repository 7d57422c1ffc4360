package io.isochron.loader.load;

import static java.util.Objects.requireNonNull;

import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.Inputs;
import io.isochron.loader.input.Piece;
import io.isochron.loader.input.Scratch;
import io.isochron.loader.input.TableColumns;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One try at a load: a write on one connection, and its files on connections that join it. */
final class Attempt implements AutoCloseable {
  /** Well over the 30 s that a gateway waits for the cluster before it answers with an error. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Connections connections;
  private final int turn;
  private final int senders;
  private final Consumer<String> notes;
  private final Load load;
  private final Inputs inputs;
  private final Progress progress;
  private final Watchdog watchdog;
  private final PackingChoice choice;
  private final Streams streams;
  private final Scratch scratch = new Scratch();
  private boolean connected;
  private boolean opened;
  private @Nullable String sentFingerprint;
  private @Nullable String writeId;

  /** The load has a label. */
  Attempt(
      Connections connections,
      int turn,
      Load load,
      Inputs inputs,
      int senders,
      Consumer<String> notes) {
    this.senders = senders;
    this.notes = notes;
    this.connections = connections;
    this.turn = turn;
    this.load = load;
    this.inputs = inputs;
    progress = new Progress(inputs.bytes());
    watchdog = new Watchdog(connections, turn, progress);
    choice = new PackingChoice(load.packing(), inputs.bytes(), PackingRecord.OF_THIS_PROCESS);
    streams =
        new Streams(
            connections,
            turn,
            load.replace() ? senders : Math.min(2 * senders, inputs.mostPieces()),
            senders,
            choice,
            notes);
  }

  /** Whether the write was opened, which shows that its label had not committed before. */
  boolean wasOpened() {
    return opened;
  }

  boolean connected() {
    return connected;
  }

  /** Present once it has sent its COMMIT. */
  Optional<String> sentFingerprint() {
    return Optional.ofNullable(sentFingerprint);
  }

  /** The id of its write, if it got as far as learning that. */
  @Nullable String writeId() {
    return writeId;
  }

  /**
   * Returns the write's delta.
   *
   * @param tidy whether to read every CSV file cell by cell
   * @param twin a label that must not have committed either
   * @param previous a label that must have
   * @param abandoned the write of the attempt before, which a silent gateway may still hold
   * @param beforeCommit may throw, and nothing is saved then
   */
  long run(
      boolean tidy,
      @Nullable String twin,
      @Nullable String previous,
      @Nullable String abandoned,
      Runnable beforeCommit)
      throws SQLException {
    WireConnection owner = connections.open(turn, PATIENCE);
    connected = true;
    if (abandoned != null) {
      cancel(owner, abandoned);
    }
    progress.reached("logged in");
    TableColumns columns = open(owner);
    progress.reached("opened");
    List<List<Piece>> files = inputs.pieces(columns, load.dialect(), tidy, notes);
    writeId = owner.answer().getFirst();
    Target target = Target.of(owner.answer());
    Owner holder = new Owner(connections, turn, owner, writeId, "");
    holder.watch();
    if (twin != null) {
      requireUnused(holder, twin);
    }
    if (previous != null && holder.run(deltaOf(previous, "")).isEmpty()) {
      throw SqlState.HISTORY_GONE.error(
          "the cluster has lost %s since it was saved, in a recovery, a restore or a failover; the same command loads what is missing"
              .formatted(previous));
    }
    progress.reached("planned");
    String setUp = "SET write = " + Sql.literal(writeId) + "; " + setZone();
    long[] shares;
    try {
      if (load.replace()) {
        holder.set(toReplace(holder, target));
        holder.run("LOCK TABLE " + Sql.table(target.tableName()));
        shares = replace(holder, target, setUp, columns, files);
      } else {
        shares = send(holder, target, setUp, columns, joined(files));
      }
    } catch (SQLException e) {
      if (!ServerError.isPassing(e) && !ServerError.is(e, SqlState.UNAVAILABLE)) {
        rollBack(holder.connection(), e);
      }
      throw e instanceof Streams.Refused line ? line.explained() : e;
    }

    long[] digests = new long[files.size()];
    for (int file = 0, piece = 0; file < digests.length; file++) {
      digests[file] = files.get(file).isEmpty() ? inputs.sources().get(file).digest() : 0;
      for (int left = files.get(file).size(); left > 0; left--) {
        digests[file] += shares[piece++];
      }
    }
    progress.reached("staged");
    beforeCommit.run();
    return commit(holder, Loader.fingerprint(load, inputs, target.origin(), digests));
  }

  /** The settings of the connection that commits a replacement, each with its semicolon. */
  private static String toReplace(Owner owner, Target target) throws SQLException {
    // Comparing takes as long as it takes. If this process dies, the connection closes.
    String patient = "SET idle_in_transaction_session_timeout = 0; ";
    // A delete can come back to the table's own rows only if it is both a parent and a child.
    String hasKey =
        " AND EXISTS (SELECT 1 FROM pg_constraint WHERE contype = 'f' AND to_regclass("
            + Sql.literal(Sql.table(target.tableName()))
            + ") = ";
    List<String> id =
        owner.run(
            "SELECT table_id FROM sys.tables WHERE table_name = "
                + Sql.literal(target.storedName())
                + hasKey
                + "conrelid)"
                + hasKey
                + "confrelid)");
    return id.isEmpty() ? patient : patient + "SET replaced_table = " + id.getFirst() + "; ";
  }

  /** If that write is committing, exactly one of the two wins, and the label then says which. */
  private void cancel(WireConnection owner, String write) throws SQLException {
    String label = Sql.literal(requireNonNull(load.label()));
    if (owner.run("SELECT write_id FROM sys.writes WHERE label = " + label).contains(write)) {
      owner.run("SELECT cancel_write(" + Sql.literal(write) + ")");
    }
  }

  /**
   * Takes the label and the table, whose columns then cannot change, and asks for the write's id.
   */
  private TableColumns open(WireConnection owner) throws SQLException {
    String label = requireNonNull(load.label());
    String table = Sql.table(load.tableName());
    owner.ask("BEGIN; SET LOCAL label = " + Sql.literal(label) + "; LOCK TABLE " + table);
    owner.askToDescribe("SELECT * FROM " + table);
    boolean mayBeExport = load.dialect().asWritten();
    if (mayBeExport) {
      owner.ask(
          "SELECT 1 FROM pg_attribute WHERE attnotnull AND attnum > 0 AND attrelid = "
              + Sql.literal(table)
              + "::regclass");
    }
    // Opens the write to other connections, while the files' heads are being read.
    owner.ask("SELECT write_id()");
    owner.ask(Target.query(load));
    owner.answer();
    opened = true;
    watchdog.watch(label);
    return new TableColumns(
        load.tableName(), owner.description(), mayBeExport && owner.answer().isEmpty());
  }

  /** The table is held, so no load into it commits between this look and this load's end. */
  private void requireUnused(Owner owner, String twin) throws SQLException {
    // Anyone may give a label that looks like a part's.
    String ifPart =
        load.deltaBytes() > 0 ? "" : " AND fingerprint LIKE " + Sql.literal("%" + Loader.PART);
    List<String> delta = owner.run(deltaOf(twin, ifPart));
    if (!delta.isEmpty()) {
      throw SqlState.UNIQUE_VIOLATION.error(
          "the label %s was committed as delta %s; if that was this load, repeat it %s --delta-size, and else use a new label"
              .formatted(twin, delta.getFirst(), load.deltaBytes() > 0 ? "without" : "with its"));
    }
  }

  private static String deltaOf(String label, String condition) {
    return "SELECT delta FROM sys.deltas WHERE label = " + Sql.literal(label) + condition;
  }

  private static List<Piece> joined(List<List<Piece>> files) {
    List<Piece> pieces = new ArrayList<>();
    files.forEach(pieces::addAll);
    return pieces;
  }

  private String setZone() {
    String zone = load.dialect().zone().getId();
    return "SET TimeZone = " + Sql.literal(zone.equals("Z") ? "UTC" : zone) + "; ";
  }

  private long[] send(
      Owner holder, Target target, String setUp, TableColumns columns, List<Piece> pieces)
      throws SQLException {
    // A piece that has to be decoded here is slow, so more of those go at once.
    boolean areUnread = true;
    for (Piece piece : pieces) {
      areUnread &= piece.isSentAsStored();
    }
    Transfers transfers = new Transfers(columns, load.dialect().zone(), choice, progress);
    return streams.send(
        holder,
        target.tableName(),
        setUp,
        transfers,
        pieces,
        areUnread || load.streams() > 0 ? senders : 2 * senders);
  }

  /** Frees the table before the failure is told, as closing the connection would a moment after. */
  private static void rollBack(WireConnection owner, SQLException failure) {
    try {
      owner.run("ROLLBACK");
    } catch (SQLException e) {
      failure.addSuppressed(e);
    }
  }

  private long[] replace(
      Owner holder, Target target, String setUp, TableColumns columns, List<List<Piece>> files)
      throws SQLException {
    int empty = files.indexOf(List.<Piece>of());
    if (empty >= 0 && load.dialect().header()) {
      throw SqlState.BAD_COPY_FORMAT.error(
          inputs.sources().get(empty).name()
              + " is empty, without even a header, so --replace does not trust it");
    }
    String ofTable =
        " WHERE table_schema = %s AND table_name = %s"
            .formatted(Sql.literal(target.schema()), Sql.literal(target.name()));
    List<String> key =
        holder.run(
            "SELECT column_name FROM information_schema.key_column_usage"
                + ofTable
                + " AND constraint_name IN (SELECT constraint_name FROM information_schema.table_constraints"
                + ofTable
                + " AND constraint_type = 'PRIMARY KEY') ORDER BY ordinal_position");
    if (key.isEmpty()) {
      throw SqlState.NOT_SUPPORTED.error(
          "--replace compares rows by their primary key, and %s has none"
              .formatted(load.tableName()));
    }
    List<String> required =
        holder.run(
            "SELECT column_name FROM information_schema.columns"
                + ofTable
                + " AND is_nullable = 'NO'");
    Differences differences =
        new Differences(
            connections,
            new TableColumns(target.tableName(), columns.fields()),
            key,
            required,
            scratch);
    long[] digests = differences.read(joined(files), load.dialect().zone(), turn, progress);
    send(holder, target, setUp, columns, differences.changes());
    return digests;
  }

  private long commit(Owner owner, String fingerprint) throws SQLException {
    sentFingerprint = fingerprint;
    String stored = fingerprint + (load.deltaBytes() > 0 ? Loader.PART : "");
    try {
      return owner.run(connection -> commitOn(connection, stored));
    } catch (SQLException e) {
      if (!Gateways.isGatewayTrouble(e) && !ServerError.is(e, SqlState.OUTCOME_UNKNOWN)) {
        throw e;
      }
      return deltaDespite(e, owner.connection(), stored);
    }
  }

  /** Asks another gateway whether a COMMIT whose answer was lost has won. */
  private long deltaDespite(SQLException loss, WireConnection lost, String stored)
      throws SQLException {
    String query =
        deltaOf(requireNonNull(load.label()), " AND fingerprint = " + Sql.literal(stored));
    try {
      List<String> delta = connections.openAvoiding(List.of(lost), turn, PATIENCE).run(query);
      if (!delta.isEmpty()) {
        return Long.parseLong(delta.getFirst());
      }
    } catch (SQLException e) {
      loss.addSuppressed(e);
    }
    throw loss;
  }

  private long commitOn(WireConnection owner, String stored) throws SQLException {
    owner.ask("SET LOCAL fingerprint = " + Sql.literal(stored) + "; COMMIT");
    owner.ask("SELECT last_commit_delta()");
    owner.answer();
    progress.reached("committed");
    try {
      return Long.parseLong(owner.answer().getFirst());
    } catch (SQLException e) {
      throw new SQLException(
          "the load's delta did not arrive: " + e.getMessage(), SqlState.OUTCOME_UNKNOWN.code(), e);
    }
  }

  /** Closing the connections rolls back a write that is still open. */
  @Override
  public void close() {
    streams.abandon();
    watchdog.stop();
    connections.close();
    progress.close();
    scratch.close();
  }
}
