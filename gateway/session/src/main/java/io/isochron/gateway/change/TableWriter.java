package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.PatchStream;
import io.isochron.coordinator.write.ShardedBatch;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.constraint.Checks;
import io.isochron.gateway.constraint.Departures;
import io.isochron.gateway.constraint.RowWatch;
import io.isochron.gateway.constraint.Violations;
import io.isochron.gateway.read.OverlaidTable;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.Overlay;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.WriteProgress;
import io.isochron.gateway.settings.Settings;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One statement's changes to one table, which it holds from its start. One thread at a time. */
final class TableWriter {
  /**
   * So many inserts, or changes of only some columns, need only plain lookups, in one round trip.
   */
  private static final int FEW_ROWS = Batch.ROWS;

  private final SessionState session;
  private final Overlay overlay;
  private final Overlay.Layer layer;
  private final ChangeStream stream;
  private final TableAccess committed;

  /** The keys that this statement has claimed, or has deleted ahead of partial rows. */
  private final KeySet keys;

  private final Hold keyMemory;
  private final Hold rowMemory;

  private @Nullable PatchWriter patches;
  private @Nullable StagedRows staged;
  private @Nullable LateUpserts late;
  private @Nullable ConditionalUpserts conditional;

  /** Takes the whole rows of {@link #conditional}. */
  private @Nullable PatchStream conditionalRows;

  private @Nullable AbsenceCheck absence;
  private @Nullable KeyMoves moves;
  private @Nullable NewKeys inserted;

  /**
   * Stands in for {@link #inserted} where a sequence gives them, so that there may be any number.
   */
  private @Nullable NumberRuns drawn;

  private long rows;
  private final Violations violations;
  private final WriteProgress progress;

  /** Null unless the table has constraints, or others refer to it. */
  private @Nullable RowWatch watch;

  /** Whether the statement may both delete rows and name only some of their columns. */
  private boolean mixesDeletes;

  private boolean takesTurns;

  /** Takes the table. The caller must end with {@link #finish} or {@link #fail}. */
  TableWriter(SessionState session, TableName name, CatalogState fresh) {
    this(
        session, ReadRules.toChange(session, fresh, name), fresh, session.transaction().snapshot());
  }

  /** For a write that is open. */
  TableWriter(SessionState session, Table table) {
    this(session, table, session.cluster().catalog().state(), session.transaction().snapshot());
  }

  /** For the first rows of a generation, which come from the latest and rest on no earlier read. */
  static TableWriter ofRebuild(SessionState session, Table table) {
    return new TableWriter(session, table, session.cluster().catalog().state(), null);
  }

  private TableWriter(
      SessionState session, Table named, CatalogState fresh, @Nullable Long readDelta) {
    Settings settings = session.settings();
    int id = named.id();
    this.session = session;
    stream = session.transaction().stream(id, settings);
    overlay = session.transaction().overlay();
    layer = overlay.begin(id);
    // Nobody else can change the table from the delta of a state that shows the lock. A write
    // without the lock keeps to the state that its commit will be checked against.
    CatalogView locked =
        session.transaction().isUnlocked()
            ? CatalogView.of(fresh)
            : session.definitions().over(session.cluster().catalog().state());
    Table table = locked.state().tables().get(id);
    if (table == null || table.droppedAt() != 0 || !table.name().equals(named.name())) {
      stream.fail();
      throw SqlState.ROLLED_BACK.error("the write was rolled back, and its table has gone");
    }

    try {
      locked.requireUntagged(table);
      locked.requireBuiltFrom(readDelta, table);
    } catch (IsochronException e) {
      stream.fail();
      throw e;
    }
    long delta = locked.committed().lastDelta();
    ReadOptions anyEngine = new ReadOptions(null, settings.maxWait());
    committed = new TableAccess(session, locked.readableAt(table, delta), delta, delta, anyEngine);
    keyMemory = session.memory().hold("the keys of a statement");
    rowMemory = session.memory().hold("the rows that a statement replaces");
    keys = new KeySet(session);
    violations = Violations.of(session, locked.state());
    progress = session.transaction().progress();
    progress.begins(this::rows);
    if (locked.state().checksRowsOf(table)) {
      // A shared write's rows are gathered as it commits.
      watch = new RowWatch(session, locked.state(), table, !overlay.isShared());
      if (watch.mayLookUp()) {
        var _ = staged();
      }
    }
  }

  ChangeLayout layout(List<Column> named) {
    BareStrings.requireUsualMeanings(session, table());
    return new ChangeLayout(table(), named, session);
  }

  /**
   * Whether a constraint needs the rows, so that they cannot be sent as {@link ShardedBatch}es
   * alone.
   */
  boolean checksRows() {
    return watch != null;
  }

  /** For a statement that cannot violate any. */
  void skipConstraints() {
    if (watch != null) {
      watch.close();
      watch = null;
    }
    session.transaction().checks().forgetStaged();
  }

  /** As {@link RowWatch#assignsOnly}. */
  void assignsOnly(List<Integer> columns) {
    dependsOnRows();
    if (watch != null) {
      watch.assignsOnly(columns);
    }
  }

  /** For a statement that may send rows before the first whose key it looks up. */
  void expectLookups() {
    var _ = visible();
  }

  /** Whether this statement has met none of some keys before, and none comes twice. */
  boolean claim(BytesVector offered) {
    return IntStream.of(keys.number(offered)).allMatch(keys::add);
  }

  /** As {@link RowWatch#mayRepeatKeys}. */
  void mayRepeatKeys() {
    if (watch != null) {
      watch.mayRepeatKeys();
    }
  }

  /** As {@link RowWatch#standsForMany}. */
  void standsForMany() {
    if (watch != null) {
      watch.standsForMany();
      expectLookups();
    }
  }

  /** What the statement writes depends on the rows that it finds. */
  void dependsOnRows() {
    session.transaction().dependsOnRowsOf(table().id());
  }

  /** Each row gets its defaults and its checks before the next comes, as they share a sequence. */
  void takeTurns() {
    takesTurns = true;
  }

  void mayMixDeletes() {
    mixesDeletes = true;
  }

  /** Tests whole rows against the CHECK constraints. Any thread may. */
  void test(Batch changes, ChangeLayout.Locator locator) {
    if (watch != null) {
      watch.test(changes, (error, row) -> locator.locate(error, row, ""));
    }
  }

  /** Shows whole rows and deletes to the constraints. Any thread may, in any order. */
  void check(Batch changes, ChangeLayout.Locator locator) {
    if (watch != null) {
      test(changes, locator);
      watch.noteChanged(changes, null, wanted -> visible().lookup(wanted));
    }
  }

  private void checkNew(Batch changes, ChangeLayout.Locator locator) {
    if (watch != null) {
      test(changes, locator);
      watch.noteInserted(changes);
    }
  }

  long order() {
    return stream.order();
  }

  Table table() {
    return committed.table();
  }

  /** Whether some of its upserts may be left out for the table's {@code newer_by}. */
  boolean mayBeLate(ChangeLayout layout) {
    return NewerByOption.concerns(session, table(), layout);
  }

  /**
   * As {@link #upsert}, without those that are late. Returns the others; or all, if that shows only
   * at the commit.
   */
  Selection upsertUnlessLate(Batch changes, ChangeLayout layout, ChangeLayout.Locator locator) {
    if (!mayBeLate(layout)) {
      if (table().schema().newerBy() != 0) {
        dependsOnRows(); // No part can be merged in ahead of it.
      }
      upsert(changes, layout, locator);
      return new Selection(changes.rows());
    }
    if (!layout.isPartial()) {
      test(changes, locator);
    }
    if (overlay.isShared()) {
      rows += changes.rows();
      conditional =
          conditional != null
              ? conditional
              : new ConditionalUpserts(
                  session, table().schema(), stream, it -> stageApart(it, layout));
      conditional.add(changes);
      return new Selection(changes.rows());
    }
    Selection kept = notLate(changes, layout);
    if (kept.size() > 0) {
      int[] places = IntStream.range(0, kept.size()).map(kept::get).toArray();
      upsert(
          changes.select(places, 0, places.length),
          layout,
          (error, row, column) -> locator.locate(error, places[row], column));
    }
    return kept;
  }

  /** Those of some changes that are not late. The caller must send them. */
  Selection notLate(Batch changes, ChangeLayout layout) {
    if (!mayBeLate(layout)) {
      return new Selection(changes.rows());
    }
    if (late == null) {
      dependsOnRows();
      late = new LateUpserts(session, committed, visible().staged(), stream);
    }
    return late.passing(changes);
  }

  private void stageApart(Batch changes, ChangeLayout layout) {
    if (layout.isPartial()) {
      patch(changes, layout, ChangeLayout.Locator.NOWHERE);
      requireNonNull(patches).cut();
      return;
    }
    conditionalRows =
        conditionalRows != null
            ? conditionalRows
            : stream.patch(new Patch(table().id(), List.of()));
    noteStaged(changes);
    conditionalRows.add(changes);
    conditionalRows.cut();
  }

  /** Adds or replaces rows, and deletes others. Omitted columns keep the values that they had. */
  void upsert(Batch changes, ChangeLayout layout, ChangeLayout.Locator locator) {
    if (layout.generatesKeys()) {
      insert(changes, layout, locator);
      return;
    }
    rows += changes.rows();
    if (session.sequences().hasDrawn()) {
      // Whoever commits these keys first may have drawn later numbers.
      session.transaction().lookedUp(table(), changes.keys());
    }
    if (!layout.isPartial()) {
      send(changes, locator);
    } else if (needsFinalRows()) {
      layout.inPieces(
          changes,
          locator,
          (piece, within) -> sendFilled(piece, rowsBefore(piece), layout, within));
    } else if (rows <= FEW_ROWS && overlay.isComplete(table().id())) {
      layout.inPieces(changes, locator, (piece, within) -> upsertFew(piece, layout, within));
    } else if (patches == null && ChangeLayout.upserts(changes).length == 0) {
      layout.inPieces(changes, locator, (piece, _) -> send(layout.asNewRows(piece)));
    } else {
      patch(changes, layout, locator);
    }
  }

  /**
   * A {@link PatchWriter} fills rows from the committed table, and the commit puts right those that
   * the write had changed before. That is too late for a constraint or a computed default, or for
   * {@link LateUpserts} to read them back.
   */
  private boolean needsFinalRows() {
    return late != null
        || (watch != null || !table().schema().defaults().isEmpty())
            && !overlay.isShared()
            && (mixesDeletes || takesTurns || overlay.mayHaveChanged(table().id()));
  }

  /** Rows that are too large to look up at once go the way of many, and so do all after them. */
  private void upsertFew(Batch changes, ChangeLayout layout, ChangeLayout.Locator locator) {
    List<StoredRow> before = null;
    try {
      before = patches == null ? rowsBefore(changes) : null;
    } catch (IsochronException e) {
      if (e.state() != SqlState.OUT_OF_MEMORY) {
        throw e;
      }
    }
    if (before == null) {
      patch(changes, layout, locator);
    } else {
      sendFilled(changes, before, layout, locator);
    }
  }

  private void patch(Batch changes, ChangeLayout layout, ChangeLayout.Locator locator) {
    if (takesTurns && !layout.sequenceCalls(true).isEmpty()) {
      throw SqlState.NOT_SUPPORTED.error(
          "in a shared write, an UPSERT of only some columns cannot share a sequence's current number with a default or a check; name every column");
    }
    if (patches == null) {
      session.transaction().takeLock();
      patches = new PatchWriter(session, committed, layout, stream, layer, this::check);
    }
    session.cluster().traffic().rowsReceived().add(changes.rows());
    patches.add(changes, locator);
  }

  /** The rows that some changes find, as they were before the statement. */
  private List<StoredRow> rowsBefore(Batch changes) {
    return ChangeLayout.upserts(changes).length > 0
        ? lookUp(visible(), changes.keys())
        : Collections.nCopies(changes.rows(), StoredRow.ABSENT);
  }

  /**
   * Makes some changes whole. Earlier upserts of this statement omit the same columns and so leave
   * them as they were; only its deletes need to be remembered.
   */
  private void sendFilled(
      Batch changes, List<StoredRow> found, ChangeLayout layout, ChangeLayout.Locator locator) {
    BitSet deleted = sinceDelete(changes);
    List<StoredRow> before = new ArrayList<>(found);
    deleted.stream().forEach(row -> before.set(row, StoredRow.ABSENT));
    Batch whole = layout.complete(changes, before, locator);
    check(whole, locator);
    Batch filled = deleted.isEmpty() ? whole : whole.filter(row -> !deleted.get(row));
    if (filled.rows() > 0) {
      noteStaged(filled);
      if (!stream.addFilled(table(), filled, layout.asFilled())) {
        dependsOnRows();
      }
    }
    if (!deleted.isEmpty()) {
      stage(whole.filter(deleted::get));
    }
  }

  /** The places of the deletes, and of the upserts whose key this statement has deleted. */
  private BitSet sinceDelete(Batch changes) {
    BitSet places = new BitSet();
    LongVector ops = changes.longs(ColumnIds.OP);
    int[] numbers = mixesDeletes ? keys.number(changes.keys()) : new int[0];
    for (int row = 0; row < numbers.length; row++) {
      if (ops.get(row) == ColumnIds.DELETE) {
        keys.add(numbers[row]);
      }
      places.set(row, keys.contains(numbers[row]));
    }
    return places;
  }

  /** The rows, and a copy of them, count against the client's memory until the next lookup. */
  private List<StoredRow> lookUp(OpenTable table, BytesVector wanted) {
    rowMemory.set(0);
    List<StoredRow> found = table.lookup(wanted);
    rowMemory.set(2 * StoredRow.bytesOf(found));
    return found;
  }

  void insert(Batch changes, ChangeLayout layout) {
    insert(changes, layout, ChangeLayout.Locator.NOWHERE);
  }

  void insert(Batch changes, ChangeLayout layout, ChangeLayout.Locator locator) {
    layout.inPieces(
        changes,
        locator,
        (piece, within) -> {
          Batch whole = layout.asNewRows(piece);
          rows += piece.rows();
          checkNew(whole, within);
          if (!table().schema().hasHiddenKey()) {
            requireAbsent(piece.keys(), layout.generatesKeys());
          }
          stage(whole);
        });
  }

  /** A shared write takes only generated keys. Its commit looks for them in the other streams. */
  void requireAbsent(BytesVector offered, boolean areGenerated) {
    dependsOnRows();
    boolean amongOthers = areGenerated && overlay.isShared();
    if ((rows > FEW_ROWS || amongOthers) && absence == null) {
      session.transaction().takeLock();
      absence =
          new AbsenceCheck(committed, amongOthers ? staged() : visible().staged(), this::duplicate);
    }
    List<StoredRow> before = absence == null ? lookUp(visible(), offered) : List.of();
    IntPredicate isNew = areGenerated ? noteGenerated(offered) : note(offered);
    for (int row = 0; row < offered.size(); row++) {
      if (!before.isEmpty() && before.get(row).exists() || !isNew.test(row)) {
        if (absence != null) {
          absence.add(offered, row);
          absence.finish(); // An earlier row's error comes first.
        }
        throw duplicate(offered.get(row));
      }
    }
    if (absence != null) {
      absence.add(offered, offered.size());
    }
  }

  /** What notes the key of a row, and says whether it is new to this statement. */
  private IntPredicate note(BytesVector offered) {
    if (inserted == null) {
      inserted =
          new NewKeys(
              session.cluster().queryMemoryBytes(),
              session.memory().hold("the keys of a statement"),
              session.cluster().reports()::lease);
    }
    int repeated = inserted.add(offered);
    return row -> row < repeated;
  }

  /** The same for keys from a default. Even a sequence may repeat, since anyone can set it back. */
  private IntPredicate noteGenerated(BytesVector offered) {
    Schema schema = table().schema();
    Column first = schema.keyColumns().getFirst();
    Expr value = layout(List.of()).defaultExpression(first);
    String source =
        schema.keyIds().size() == 1
                && (value instanceof Expr.Cast cast && !cast.explicit() ? cast.operand() : value)
                    instanceof Expr.SessionCall call
            ? call.name()
            : "";
    if (source.equals(VolatileFunction.GEN_RANDOM_UUID.sqlName())) {
      return _ -> true;
    }

    if (overlay.isShared()) {
      Format.requireVersion(4, "a load or shared write that leaves keys to their default");
    }
    stream.generatesKeys(table().id());
    if (source.equals(VolatileFunction.NEXTVAL.sqlName())
        && schema.keyCodec().decode(offered)[0] instanceof LongVector numbers) {
      NumberRuns runs = drawn == null ? new NumberRuns(incrementOf(first)) : drawn;
      drawn = runs;

      keyMemory.set(runs.byteSize());
      return row -> runs.add(numbers.get(row));
    }
    return note(offered);
  }

  private long incrementOf(Column numbered) {
    return requireNonNull(table().schema().defaults().get(numbered.id()))
        .expression()
        .sequences()
        .values()
        .stream()
        .flatMap(id -> violations.state().sequences().find(id).stream())
        .mapToLong(it -> it.options().increment())
        .findFirst()
        .orElse(1);
  }

  IsochronException duplicate(byte[] key) {
    return violations.duplicateKey(table(), key);
  }

  /** Sends whole rows in the place of those of some keys, which may be other keys than theirs. */
  void update(BytesVector formerKeys, Batch changes) {
    rows += changes.rows();
    test(changes, ChangeLayout.Locator.NOWHERE);
    if (watch != null) {
      watch.noteChanged(changes, formerKeys, wanted -> visible().lookup(wanted));
    }
    Selection moved =
        new Selection(changes.rows())
            .keep(row -> formerKeys.compare(row, changes.keys(), row) != 0);
    if (!overlay.isShared()) {
      var _ = staged(); // A later batch may be the first to move a row.
    }
    if (moved.size() > 0) {

      BytesVector newKeys = (BytesVector) moved.of(changes.keys());
      moves().take(newKeys, lookUp(visible(), newKeys));
      moves().leave((BytesVector) moved.of(formerKeys));
    }
    stage(changes);
  }

  /** Deletes rows that are known to exist, and whose keys {@link #insertInPlace} may take. */
  void vacate(Batch deletes) {
    rows += deletes.rows();
    check(deletes, ChangeLayout.Locator.NOWHERE);
    moves().leave(deletes.keys());
  }

  /** Inserts whole rows, under keys that have no other by the end of the statement. */
  void insertInPlace(Batch changes) {
    rows += changes.rows();
    checkNew(changes, ChangeLayout.Locator.NOWHERE);
    moves().take(changes.keys(), lookUp(visible(), changes.keys()));
    stage(changes);
  }

  private KeyMoves moves() {
    moves = moves == null ? new KeyMoves(session, this::duplicate) : moves;
    return moves;
  }

  /**
   * The places of the keys that have no row, and that this statement has not met before.
   *
   * @param claims is asked for each of those, in order, whether its row will be written
   */
  int[] claimAbsent(BytesVector offered, IntPredicate claims) {
    List<StoredRow> before = lookUp(visible(), offered);
    int[] numbers = keys.number(offered);
    return IntStream.range(0, offered.size())
        .filter(
            row ->
                !before.get(row).exists()
                    && !keys.contains(numbers[row])
                    && claims.test(row)
                    && keys.add(numbers[row]))
        .toArray();
  }

  static IsochronException affectedTwice() {
    return SqlState.CARDINALITY_VIOLATION.error(
        "ON CONFLICT DO UPDATE command cannot affect row a second time; send each key once, or use UPSERT");
  }

  /**
   * The places of the wanted keys. Refuses a key, wanted or not, that comes after it was wanted.
   */
  int[] claimOnce(BytesVector offered, LongVector wanted) {
    IntStream.Builder places = IntStream.builder();
    int[] numbers = keys.number(offered);
    for (int row = 0; row < offered.size(); row++) {
      if (keys.contains(numbers[row])) {
        throw affectedTwice();
      }
      if (!wanted.isNull(row) && wanted.get(row) != 0) {
        keys.add(numbers[row]);
        places.add(row);
      }
    }
    return places.build().toArray();
  }

  /** Sends whole rows, and deletes of rows that are known to exist. */
  void add(Batch changes) {
    dependsOnRows();
    rows += changes.rows();
    send(changes);
  }

  /** Once false, it stays so for the statement. Any thread may ask. */
  boolean mayKeepRows() {
    return layer.mayKeep();
  }

  /** Sends whole rows and deletes. It reads the batch's vectors only if it {@link #mayKeepRows}. */
  void upsert(Batch changes, ShardedBatch sharded) {
    rows += changes.rows();
    session.cancellation().check();
    session.cluster().traffic().rowsReceived().add(changes.rows());
    layer.addCopy(changes);
    stream.add(table().id(), sharded);
  }

  /**
   * The table's versions since a delta, whose history the caller holds. Refuses if the write has
   * changed it, as they lack that.
   */
  TableAccess since(long delta) {
    requireUnchanged();
    // A policy may have raised the floor since the statement began, but has deleted nothing held.
    if (delta < table().history().kept()) {
      table().requireRetained(delta);
    }
    return new TableAccess(session, table(), delta, committed.last(), committed.options());
  }

  void requireUnchanged() {
    dependsOnRows();
    overlay.requireUnshared(table());
    if (overlay.mayHaveChanged(table().id())) {
      throw SqlState.NOT_SUPPORTED.error(
          "this write has already changed \"" + table().name() + "\"; restore or revert first");
    }
  }

  /** Deletes keys that may have no row. The lookup serves only to select those that do. */
  Selection deleteNamed(Batch deletes) {
    BytesVector named = deletes.keys();
    List<StoredRow> before = lookUp(new OverlaidTable(committed, staged()), named);
    int[] numbers = keys.number(named);
    Selection gone =
        new Selection(named.size()).keep(row -> before.get(row).exists() && keys.add(numbers[row]));
    rows += gone.size();
    send(deletes);
    return gone;
  }

  private OverlaidTable visible() {
    overlay.requireUnshared(table());
    return new OverlaidTable(committed, staged());
  }

  /** The earlier statements' changes. Every statement that asks does so before it sends a row. */
  private StagedRows staged() {
    if (staged == null) {
      staged =
          overlay.isComplete(table().id())
              ? overlay.of(table())
              : stream.staged(table(), ChangeLayout::rulesOf);
    }
    return staged;
  }

  private void letGo() {
    progress.ends(overlay.isShared());
    keys.close();
    if (late != null) {
      late.close();
    }
    if (conditional != null) {
      conditional.close();
    }
    if (moves != null) {
      moves.close();
      moves = null;
    }
    keyMemory.close();
    rowMemory.close();
    if (inserted != null) {
      inserted.close();
    }
    if (absence != null) {
      absence.close();
    }
    if (staged != null) {
      staged.close();
    }
  }

  private void send(Batch changes) {
    send(changes, ChangeLayout.Locator.NOWHERE);
  }

  private void send(Batch changes, ChangeLayout.Locator locator) {
    check(changes, locator);
    stage(changes);
  }

  private void stage(Batch changes) {
    noteStaged(changes);
    stream.add(table(), changes);
  }

  private void noteStaged(Batch changes) {
    session.cancellation().check();
    session.cluster().traffic().rowsReceived().add(changes.rows());
    layer.add(changes);
  }

  /**
   * Ends the statement with its foreign keys' actions and its checks. Returns how many rows it
   * changed.
   */
  long finish() {
    boolean isWatched = watch != null;
    List<Departures> departures = finishUnchecked();
    if (isWatched && !overlay.isShared()) {
      ReferentialActions.run(session, departures);
      Checks.afterStatement(session);
    } else {
      departures.forEach(Departures::close);
    }
    return rows;
  }

  long rows() {
    return rows;
  }

  /**
   * Ends its part of a statement, which has yet to act on what is returned and to run its checks.
   */
  List<Departures> finishUnchecked() {
    if (moves != null) {
      ChangeLayout ofKeys = layout(table().schema().keyColumns());
      moves.finish(deletes -> stage(ofKeys.asNewRows(deletes)));
    }
    if (absence != null) {
      absence.finish();
    }
    byte[] repeated = inserted == null ? null : inserted.finish(session.cancellation()::check);
    if (repeated != null) {
      throw duplicate(repeated);
    }
    if (conditional != null) {
      conditional.flush();
    }
    if (late != null && late.count() > 0) {
      session.transaction().countLeftOut(late.count());
    }
    if (patches != null) {
      patches.finish();
    }
    letGo();
    stream.finish();
    layer.finish();
    return watch == null || overlay.isShared() ? List.of() : watch.finish();
  }

  /** As {@link ChangeStream#fail}. */
  void fail() {
    if (watch != null) {
      watch.close();
    }
    letGo();
    if (patches != null) {
      patches.close();
    }
    layer.fail();
    stream.fail();
  }
}
