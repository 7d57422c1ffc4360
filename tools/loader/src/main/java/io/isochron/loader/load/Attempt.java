package io.isochron.loader.load;

import static java.util.Objects.requireNonNull;

import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.Piece;
import io.isochron.loader.input.Scratch;
import io.isochron.loader.input.TableColumns;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One try at a load: a write on one connection, and its files on connections that join it. */
final class Attempt implements AutoCloseable {
  /** Well over the 30 s that a gateway waits for the cluster before it answers with an error. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Well over the time in which the catalog rolls back a silent gateway's write. */
  private static final Duration STRANDED_WAIT = Duration.ofSeconds(10);

  /** A write that others may join, with what is to go into each of its tables. */
  private record Opening(
      WireConnection owner,
      String write,
      List<TableColumns> columns,
      List<List<List<Piece>>> files,
      List<Target> targets) {}

  private final Connections connections;

  /** Those that read a table for {@code --replace}, which a bad file cuts. */
  private final Connections readers;

  private final int turn;
  private final int senders;
  private final Consumer<String> notes;
  private final Load load;
  private final List<Portion> portions;
  private final Progress progress;
  private final Watchdog watchdog;
  private final PackingChoice choice;
  private final Streams streams;
  private final Scratch scratch = new Scratch();
  private int partsUsed;
  private boolean connected;
  private boolean opened;
  private @Nullable String sentFingerprint;
  private @Nullable String writeId;

  /** The load has a label. */
  Attempt(
      Connections connections,
      int turn,
      Load load,
      List<Portion> portions,
      int senders,
      Consumer<String> notes) {
    this.senders = senders;
    this.notes = notes;
    this.connections = connections;
    readers = connections.anotherImpatient();
    this.turn = turn;
    this.load = load;
    this.portions = portions;
    long bytes = 0;
    int mostPieces = 0;
    for (Portion portion : portions) {
      bytes += portion.inputs().bytes();
      mostPieces += portion.inputs().mostPieces();
    }
    progress = new Progress(bytes);
    watchdog = new Watchdog(connections, turn, progress);
    choice = new PackingChoice(load.packing(), bytes, PackingRecord.OF_THIS_PROCESS);
    streams =
        new Streams(
            connections,
            turn,
            load.replace() ? senders : Math.min(2 * senders, mostPieces),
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
   * Returns the write's delta, or 0 after a dry run.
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
    WireConnection first = connections.open(turn, PATIENCE);
    connected = true;
    Opening opening;
    try {
      if (abandoned != null) {
        cancel(first, abandoned::equals);
      }
      progress.reached("logged in");
      opening = open(first, tidy);
    } catch (SQLException e) {
      opening = openElsewhere(first, e, abandoned, tidy);
    }
    List<TableColumns> columns = opening.columns;
    List<List<List<Piece>>> files = opening.files;
    List<Target> targets = opening.targets;
    Owner holder = new Owner(connections, turn, opening.owner, opening.write, "");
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
    String setUp = "SET write = " + Sql.literal(opening.write) + "; " + setZone();
    List<TableColumns> tables = new ArrayList<>();
    for (int i = 0; i < portions.size(); i++) {
      tables.add(new TableColumns(targets.get(i).tableName(), columns.get(i).fields()));
    }
    try {
      Inspection inspection =
          load.checks().isEmpty() && !load.isDryRun()
              ? null
              : new Inspection(load.checks(), holder, progress);
      long[] shares;
      try {
        shares =
            load.replace()
                ? replace(holder, targets, setUp, tables, files)
                : send(holder, setUp, tables, piecesOf(files));
      } catch (Streams.Refused e) {
        throw withOtherBadRows(e.explained(), setUp, targets, columns);
      } catch (ServerError e) {
        throw e; // It names no row.
      } catch (SQLException e) {
        throw withOtherBadRows(e, setUp, targets, columns);
      } catch (IsochronException e) {
        throw withOtherBadRows(Loader.asSql(e), setUp, targets, columns);
      }
      String fingerprint = Loader.fingerprint(load, portions, targets, digests(files, shares));
      progress.reached("staged");
      beforeCommit.run();
      return load.isDryRun()
          ? rehearse(holder, requireNonNull(inspection))
          : commit(holder, inspection, fingerprint);
    } catch (SQLException e) {
      if (!ServerError.isPassing(e) && !ServerError.is(e, SqlState.UNAVAILABLE)) {
        rollBack(holder.connection(), e);
      }
      throw e;
    }
  }

  private SQLException withOtherBadRows(
      SQLException first, String setUp, List<Target> targets, List<TableColumns> columns) {
    if (!BadRowSearch.mayBeOfRow(first) || connections.isClosed()) {
      return first;
    }
    List<BadRowSearch.Suspect> suspects = new ArrayList<>();
    try {
      for (int i = 0; i < portions.size(); i++) {
        for (Piece piece :
            joined(portions.get(i).inputs().pieces(columns.get(i), load.dialect(), true, notes))) {
          suspects.add(new BadRowSearch.Suspect(targets.get(i).tableName(), piece));
        }
      }
    } catch (IsochronException e) {
      first.addSuppressed(e);
      return first;
    }
    return new BadRowSearch(connections, setUp, partsUsed, progress)
        .widen(first, suspects, senders);
  }

  private static List<List<Piece>> piecesOf(List<List<List<Piece>>> tables) {
    List<List<Piece>> pieces = new ArrayList<>();
    for (List<List<Piece>> files : tables) {
      pieces.add(joined(files));
    }
    return pieces;
  }

  /** For each table, those of its files, from those of all the pieces. */
  private List<long[]> digests(List<List<List<Piece>>> files, long[] shares) {
    List<long[]> all = new ArrayList<>();
    for (int table = 0, piece = 0; table < files.size(); table++) {
      long[] digests = new long[files.get(table).size()];
      for (int file = 0; file < digests.length; file++) {
        int pieces = files.get(table).get(file).size();
        digests[file] = pieces == 0 ? portions.get(table).inputs().sources().get(file).digest() : 0;
        for (int left = pieces; left > 0; left--) {
          digests[file] += shares[piece++];
        }
      }
      all.add(digests);
    }
    return all;
  }

  private List<Target> targets(WireConnection owner) throws SQLException {
    List<Target> targets = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (Portion portion : portions) {
      if (!targets.isEmpty()) {
        owner.ask(Target.query(portion));
      }
      Target target = Target.of(owner.answer());
      if (names.contains(target.storedName())) {
        throw SqlState.INVALID_PARAMETER.error(
            "the folders %s and %s mean one table; put their files together"
                .formatted(
                    portions.get(names.indexOf(target.storedName())).tableName(),
                    portion.tableName()));
      }
      names.add(target.storedName());
      targets.add(target);
    }
    return targets;
  }

  /** What the connections of a replacement set, with its semicolon. */
  private static String toReplace(Owner owner, List<Target> targets) throws SQLException {
    StringJoiner ids = new StringJoiner(",", "SET replaced_table = '", "'; ").setEmptyValue("");
    for (Target target : targets) {
      owner
          .run(
              "SELECT table_id FROM sys.tables WHERE table_name = "
                  + Sql.literal(target.storedName()))
          .forEach(ids::add);
    }
    return ids.toString();
  }

  /**
   * Ends the write that has the label, if it is the one meant. If that is committing, exactly one
   * of the two wins, and the label then says which.
   */
  private void cancel(WireConnection owner, Predicate<String> isMeant) throws SQLException {
    String label = Sql.literal(requireNonNull(load.label()));
    for (String write : owner.run("SELECT write_id FROM sys.writes WHERE label = " + label)) {
      if (isMeant.test(write)) {
        owner.run("SELECT cancel_write(" + Sql.literal(write) + ")");
      }
    }
  }

  private Opening open(WireConnection owner, boolean tidy) throws SQLException {
    List<TableColumns> columns = lock(owner);
    progress.reached("opened");
    List<List<List<Piece>>> files = new ArrayList<>();
    for (int i = 0; i < portions.size(); i++) {
      files.add(portions.get(i).inputs().pieces(columns.get(i), load.dialect(), tidy, notes));
    }
    String write = owner.answer().getFirst();
    writeId = write;
    return new Opening(owner, write, columns, files, targets(owner));
  }

  /** Goes on after a gateway was lost while it opened the write. Throws that loss if it cannot. */
  private Opening openElsewhere(
      WireConnection lost, SQLException loss, @Nullable String abandoned, boolean tidy)
      throws SQLException {
    if (!Gateways.isGatewayTrouble(loss) || connections.isClosed()) {
      throw loss;
    }
    connections.blame(lost);
    lost.close();
    try {
      WireConnection next = connections.openAvoiding(List.of(lost), turn, PATIENCE);
      notes.accept("going on through the other gateways: " + Sql.describe(loss));
      cancel(next, write -> opened || write.equals(abandoned));
      if (!opened) {
        // The label may be another run's. If it is this one's, waiting for the tables frees it.
        next.run(
            "BEGIN; SET LOCAL lock_timeout = %d; %s; ROLLBACK"
                .formatted(STRANDED_WAIT.toMillis(), lockTables()));
      }
      return open(next, tidy);
    } catch (SQLException e) {
      loss.addSuppressed(e);
      throw loss;
    }
  }

  private String lockTables() {
    StringJoiner tables = new StringJoiner(", ", "LOCK TABLE ", "");
    for (Portion portion : portions) {
      tables.add(portion.sql());
    }
    return tables.toString();
  }

  /**
   * Takes the label and the table, whose columns then cannot change, and asks for the write's id.
   */
  private List<TableColumns> lock(WireConnection owner) throws SQLException {
    String label = requireNonNull(load.label());
    owner.ask("BEGIN; SET LOCAL label = " + Sql.literal(label) + "; " + lockTables());
    boolean mayBeExport = load.dialect().asWritten();
    List<TableColumns> columns = new ArrayList<>();
    for (Portion portion : portions) {
      owner.askToDescribe("SELECT * FROM " + portion.sql());
      if (mayBeExport) {
        owner.ask(
            "SELECT 1 FROM pg_attribute WHERE attnotnull AND attnum > 0 AND attrelid = "
                + Sql.literal(portion.sql())
                + "::regclass");
      }
      if (columns.isEmpty()) {
        owner.answer();
        if (!opened) {
          opened = true;
          watchdog.watch(label);
        }
      }
      if (columns.size() == portions.size() - 1) {
        // Opens the write to other connections, while the files' heads are being read. The catalog
        // then waits longer for a silent gateway, so the write must be known for this load's first.
        owner.ask("SELECT write_id()");
        owner.ask(Target.query(portions.getFirst()));
      }
      columns.add(
          new TableColumns(
              portion.tableName(), owner.description(), mayBeExport && owner.answer().isEmpty()));
    }
    return columns;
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

  /** Sends each table's pieces, and returns the digests of all, one after another. */
  private long[] send(
      Owner holder, String setUp, List<TableColumns> tables, List<List<Piece>> ofTables)
      throws SQLException {
    List<Piece> pieces = new ArrayList<>();
    List<Transfers> transfers = new ArrayList<>();
    // A piece that has to be decoded here is slow, so more of those go at once.
    boolean areUnread = true;
    for (int i = 0; i < tables.size(); i++) {
      Transfers ofTable = new Transfers(tables.get(i), load.dialect().zone(), choice, progress);
      for (Piece piece : ofTables.get(i)) {
        areUnread &= piece.isSentAsStored();
        pieces.add(piece);
        transfers.add(ofTable);
      }
    }
    partsUsed = pieces.size();
    return streams.send(
        holder, setUp, transfers, pieces, areUnread || load.streams() > 0 ? senders : 2 * senders);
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
      Owner holder,
      List<Target> targets,
      String setUp,
      List<TableColumns> tables,
      List<List<List<Piece>>> files)
      throws SQLException {
    String replacing = toReplace(holder, targets);
    // Comparing takes as long as it takes. If this process dies, the connection closes.
    holder.set("SET idle_in_transaction_session_timeout = 0; " + replacing);
    LongStream.Builder digests = LongStream.builder();
    List<List<Piece>> changes = new ArrayList<>();
    for (int i = 0; i < targets.size(); i++) {
      holder.run("LOCK TABLE " + Sql.table(targets.get(i).tableName()));
      Differences differences =
          differences(holder, portions.get(i), targets.get(i), tables.get(i), files.get(i));
      LongStream.of(differences.read(joined(files.get(i)), load.dialect().zone(), turn, progress))
          .forEach(digests);
      changes.add(differences.changes());
    }
    send(holder, setUp + replacing, tables, changes);
    return digests.build().toArray();
  }

  private Differences differences(
      Owner holder, Portion portion, Target target, TableColumns columns, List<List<Piece>> files)
      throws SQLException {
    int empty = files.indexOf(List.<Piece>of());
    if (empty >= 0 && load.dialect().header()) {
      throw SqlState.BAD_COPY_FORMAT.error(
          portion.inputs().sources().get(empty).name()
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
              .formatted(portion.tableName()));
    }
    List<String> required =
        holder.run(
            "SELECT column_name FROM information_schema.columns"
                + ofTable
                + " AND is_nullable = 'NO'");
    return new Differences(readers, columns, key, required, scratch);
  }

  private long rehearse(Owner owner, Inspection inspection) throws SQLException {
    long changes =
        owner.run(
            connection -> {
              connection.tellWarnings(notes);
              return inspection.run(connection);
            });
    owner.run("ROLLBACK");
    notes.accept(String.format(Locale.ROOT, "the load would save %,d changes", changes));
    return 0;
  }

  private long commit(Owner owner, @Nullable Inspection inspection, String fingerprint)
      throws SQLException {
    String stored = fingerprint + (load.deltaBytes() > 0 ? Loader.PART : "");
    try {
      return owner.run(
          connection -> {
            connection.tellWarnings(notes);
            // A connection that resumes the write derives its rows anew, so those are checked anew.
            if (inspection != null) {
              inspection.run(connection);
            }
            sentFingerprint = fingerprint;
            return commitOn(connection, stored);
          });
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
    readers.close();
    progress.close();
    scratch.close();
  }
}
