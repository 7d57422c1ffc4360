package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Catalog.Scope;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.UserType;
import io.isochron.catalog.state.View;
import io.isochron.coordinator.write.Write;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.TableRef;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.Identity;
import io.isochron.gateway.session.ReadFloor;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Settings;
import io.isochron.sql.Tables;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.statement.Operand;
import io.isochron.sql.statement.TableName;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one statement sees of the catalog: a fresh state, fetched when first needed, and the delta
 * that it reads. Looking at them fixes nothing for the transaction. Its calls may block.
 *
 * <p>Every plan, new or cached, resolves its names here before it runs, so this is where the rights
 * to read are checked.
 */
public final class Snapshot implements Tables {
  /** A table, and the first and last delta that a reference to it reads. */
  record Span(Table table, long first, long last) {}

  /**
   * Something that the statement reads, and by whose right.
   *
   * @param view that whose owner the user was; null for the session's own
   */
  private record Read(String user, Securable thing, @Nullable String view) {}

  /** Each with the name that its thing had, since a dropped view's id may pass to another. */
  private final Map<Read, Optional<String>> reads = new HashMap<>();

  private volatile @Nullable Access checked;
  private final SessionState session;
  private final Settings settings;

  /** A cursor may outlive the role under which it was declared. */
  private final Identity identity;

  private final @Nullable Parameters parameters;
  private @Nullable Long delta;
  private @Nullable CatalogView catalog;
  private boolean checksRights = true;

  /** What the statement has needed a state for so far. Only a query needs less than everything. */
  private Scope needed = Scope.EVERYTHING;

  /** What {@link #catalog} is good for. */
  private Scope proven = Scope.EVERYTHING;

  /**
   * Whether that is so only by {@code read_mode}, and so only for rows whose delta is not named.
   */
  private boolean isUnproven;

  /** Whether it has asked for a delta, a tag or a time, which no unproven state can settle. */
  private boolean namesPast;

  private final Guesses guesses = new Guesses();

  /** By table, the floors that have risen while the statement ran. */
  private final Map<Integer, Long> risenFloors = new ConcurrentHashMap<>();

  /** The parameters are null while a statement is only being prepared. */
  public Snapshot(SessionState session, @Nullable Parameters parameters) {
    this.session = session;
    this.parameters = parameters;
    settings = session.settings();
    identity = session.identity();
    delta = session.fixedDelta();
  }

  /** Spares the wait for a fresh state, where one has come since the statement began. */
  public Snapshot knowing(CatalogState fresh) {
    catalog = CatalogView.of(fresh);
    return this;
  }

  /** For a query, which goes on without a majority of the catalog if it names all its deltas. */
  public Snapshot forQuery() {
    if (settings.write() == null && !session.transaction().holdsWrite()) {
      needed = Scope.PAST_DELTAS;
    }
    return this;
  }

  /** Before a reference is resolved. Another may yet need the latest state. */
  private void fetchFor(Reference reference) {
    if (reference.isLatest() && takesUnproven()) {
      need(Scope.TABLES);
    } else if (!reference.isLatest() || delta != null || namesPlainView(reference)) {
      fetchForPast();
    } else {
      need(Scope.TABLES);
    }
  }

  /** Such a view needs the latest state only if its query does. */
  private boolean namesPlainView(Reference reference) {
    Set<String> known = session.cluster().catalog().state().views().keySet();
    if (needed != Scope.PAST_DELTAS
        || known.stream().noneMatch(it -> it.endsWith(reference.name().name()))) {
      return false;
    }
    fetchForPast();
    var view = state().views().get(storedName(reference));
    return view != null && !view.materialized();
  }

  /** Whether the statement has a state that {@code read_mode} lets it use, or takes one now. */
  private boolean takesUnproven() {
    if (catalog == null && needed != Scope.EVERYTHING && !namesPast) {
      session.readFloor().awaitMinDelta(settings);
      CatalogState known = session.readFloor().unproven(settings);
      if (known != null) {
        var _ = take(new Catalog.Proven(known, Scope.TABLES));
        isUnproven = true;
      }
    }
    return isUnproven;
  }

  void fetchForPast() {
    namesPast = true;
    if (isUnproven) {
      use(null);
    }
    if (catalog == null && needed == Scope.PAST_DELTAS) {
      session.readFloor().awaitMinDelta(settings);
      Catalog.Proven found =
          session.cancellation().await(session.cluster().provenForPast(settings));
      // Without a majority it has all that any gateway knows. A proof for tables can miss a loss.
      if (found.scope() == Scope.TABLES && session.advisoryLocks().holdsAny()) {
        use(session.catalogView());
      } else {
        session.advisoryLocks().requireHeld(found.state());
        var _ = take(found);
      }
    }
  }

  private void need(Scope scope) {
    needed = needed.includes(scope) ? needed : scope;
    if (!proven.includes(needed)) {
      use(null);
    }
  }

  private CatalogView take(Catalog.Proven found) {
    var _ = session.rights(found.state());
    proven = found.scope();
    catalog = CatalogView.of(found.state());
    return catalog;
  }

  /** Goes on with a state that is good for everything, or with none so far. */
  private void use(@Nullable CatalogView latest) {
    catalog = latest;
    isUnproven = false;
    proven = Scope.EVERYTHING;
  }

  /** Only the latest state can show that a delta does not exist. */
  private void requireCommitted(long named) {
    fetchForPast();
    (named > catalog().committed().lastDelta() ? latestTables() : catalog().committed())
        .requireCommitted(named);
  }

  /** For a plan that will neither run nor be shown. */
  Snapshot ignoringRights() {
    checksRights = false;
    return this;
  }

  /** For such a plan, too: sees the latest delta, whichever the session reads. */
  Snapshot atLatest() {
    delta = null;
    return this;
  }

  private CatalogView catalog() {
    if (catalog == null && !takesUnproven()) {
      session.readFloor().awaitMinDelta(settings);
    }
    // Only a fresh state shows that a session still has its advisory locks.
    if (catalog == null && needed == Scope.TABLES && !session.advisoryLocks().holdsAny()) {
      return take(session.cancellation().await(session.cluster().provenForTables(settings)));
    } else if (catalog == null) {
      catalog = session.catalogView();
    }
    return catalog;
  }

  /** With the transaction's definitions. */
  public CatalogState state() {
    return catalog().state();
  }

  boolean hasDefinitions() {
    return catalog().hasDefinitions();
  }

  /** The latest state, without the transaction's definitions. */
  public CatalogState committed() {
    need(Scope.EVERYTHING);
    return catalog().committed();
  }

  /** The same, as far as a read of a table can tell. */
  private CatalogState latestTables() {
    need(Scope.TABLES);
    return catalog().committed();
  }

  /** A tag's delta. That of the transaction itself is known only once it has committed. */
  public long taggedDelta(String tag) {
    fetchForPast();
    return catalog().taggedDelta(tag);
  }

  /** The committed delta that a statement without parameters names. */
  public long deltaOf(Operand operand) {
    long named = evaluate(operand, DataType.BIGINT);
    requireCommitted(named);
    return named;
  }

  private long evaluate(Operand operand, DataType type) {
    if (operand instanceof Operand.ReadDelta) {
      return delta();
    }
    return operand instanceof Operand.Tag(String tag)
        ? taggedDelta(tag)
        : (parameters == null ? Parameters.NONE : parameters)
            .evaluate(operand, type, settings.zone(), state());
  }

  /**
   * Whether the statement reads a name's latest rows, and the transaction's definitions change that
   * table.
   */
  boolean readsAltered(String name) {
    return settings.delta() == null && catalog().alters(name);
  }

  /** Whether the transaction's definitions add an engine to a table that others can read. */
  private boolean gainsEngine(String name, String engine) {
    return catalog().hasDefinitions()
        && state()
            .table(name, committed().lastDelta())
            .filter(it -> it.copies().contains(engine))
            .filter(it -> !requireNonNull(catalog().stored(it)).copies().contains(engine))
            .isPresent();
  }

  /** Whether the transaction's definitions give a table other engines. */
  boolean changesEngines(String name) {
    return catalog().hasDefinitions()
        && state()
            .table(name, committed().lastDelta())
            .filter(it -> !it.copies().equals(requireNonNull(catalog().stored(it)).copies()))
            .isPresent();
  }

  /** The latest delta, if it has had to learn of that. */
  public @Nullable Long latestSeen() {
    return catalog == null || !proven.includes(Scope.TABLES)
        ? null
        : catalog.committed().lastDelta();
  }

  /** A statement reads at its delta. */
  public void noteRead() {
    if (delta != null || proven.includes(Scope.TABLES)) {
      session.noteRead(delta(), settings);
    }
  }

  /** For a cursor or a portal, whose transaction may have fixed its delta since it began. */
  public void followTransaction() {
    Long fixed = session.transaction().snapshot();
    if (settings.delta() == null && fixed != null && !fixed.equals(delta)) {
      delta = fixed;
      use(null);
    }
  }

  Rights rights() {
    return session.rights(state());
  }

  long delta() {
    if (delta == null) {
      delta = latestTables().lastDelta();
    }
    ReadFloor.requireMinDelta(settings, delta);
    // A state that needs no proof has every delta that its connection has read at.
    if (!takesUnproven()) {
      requireCommitted(delta);
    }
    return delta;
  }

  /**
   * Plans a statement whose parameters are not known yet. Where one names a delta, the statement
   * may be meant for columns that are gone, so ever older ones are tried.
   */
  public CompiledPlan underAnyColumns(Supplier<CompiledPlan> planning) {
    return guesses.firstThatFits(planning);
  }

  /** Whether, by what this gateway knows without waiting, a plan is for the right columns. */
  public boolean seemsToFit(CompiledPlan plan) {
    CatalogState known = session.cluster().catalog().state();
    for (Map.Entry<Reference, Relation> name : plan.planned().resolved().entrySet()) {
      if ((name.getKey().hasParameter() || name.getKey().isLatest())
          && name.getValue() instanceof Stored planned
          && !seemsToFit(name.getKey(), planned, known)) {
        return false;
      }
    }
    return true;
  }

  private boolean seemsToFit(Reference reference, Stored planned, CatalogState known) {
    long last;
    if (reference.isLatest()) {
      last = delta == null ? known.lastDelta() : delta;
    } else if (reference.period() == TableRef.Period.AS_OF_TIME
        || reference.arguments().getLast() instanceof Operand.Tag) {
      return false;
    } else {
      last =
          requireNonNull(parameters)
              .evaluate(reference.arguments().getLast(), DataType.BIGINT, settings.zone(), known);
    }
    Table table = known.tables().get(planned.id());
    return last <= known.lastDelta()
        && table != null
        && table.existsAt(last)
        && table.nameAt(last).equals(planned.name())
        && table.schemaAt(last).equals(planned.schema());
  }

  @Override
  public Relation resolve(Reference reference) {
    if (reference.ofType()) {
      if (!takesUnproven()) {
        fetchForPast();
      }
      String name =
          holder(reference) == null
              ? session.searchPath().find(state(), reference.name(), state().types()::containsKey)
              : storedName(reference);
      return new Type(name, state().type(name).type());
    }
    Relation builtIn = BuiltIns.find(reference.name());
    if (builtIn != null) {
      session.searchPath().requireOwnDatabase(reference.name());
      need(Scope.EVERYTHING);
      return builtIn;
    }
    fetchFor(reference);
    Long joined = settings.write();
    if (joined != null && reference.written()) {
      var _ = Write.requireOpen(committed(), joined); // The table may have gone with it.
    }
    String name = storedName(reference);
    Sequence sequence = state().sequences().byName().get(name);
    if (sequence != null
        && reference.isLatest()
        && !reference.written()
        && !meansTable(reference, name)) {
      require(reference, sequence.securable());
      return BuiltIns.ofSequence(sequence);
    }
    var view = state().views().get(name);
    if (view != null && meansView(reference, name)) {
      require(reference, Securable.view(view.id()));
      boolean barrier = !rights().isSuperuser() && !owner(view).equals(session.user());
      ZoneId zone = view.zone() == null ? null : ZoneId.of(view.zone());
      return new View(
          name,
          ViewStrings.queryOf(view, state()),
          view.columns(),
          seenBy(view, view.materialized() ? namedDelta(reference) : null),
          barrier,
          zone,
          view.materialized());
    }
    requireOlderThanTransaction(reference);
    Span span = span(reference);
    requireSameTable(reference, span);
    require(reference, Securable.table(span.table.id()));
    boolean isGuess = parameters == null && reference.hasParameter();
    return new Stored(
        span.table.id(),
        name,
        span.table.schemaAt(span.last),
        isGuess ? List.of() : generations(reference.period(), span));
  }

  private List<Generation> generations(TableRef.Period period, Span span) {
    return switch (period) {
      case HISTORY -> new Generations(state(), span).ofHistory();
      case CHANGES -> new Generations(state(), span).ofChanges();
      case CURRENT, AS_OF_DELTA, AS_OF_TIME, EACH_CHANGE -> List.of();
    };
  }

  /** What a scan in a plan reads. Refuses one that lacks generations which its read now needs. */
  Span span(TableRef scan, long[] arguments) {
    if (scan.period() == TableRef.Period.HISTORY && arguments.length > 0) {
      return spanOfGeneration(scan.name(), scan.id(), arguments[0], arguments[1]);
    }
    Span span = span(scan.name(), scan.period(), arguments);
    if (!generations(scan.period(), span).isEmpty()) {
      throw SqlState.NOT_SUPPORTED.error(
          "\"%s\" was rebuilt by delta %d, which this statement was not planned for; run it again"
              .formatted(scan.name(), span.table.createdAt()));
    }
    return span;
  }

  private Span spanOfGeneration(String name, int id, long first, long last) {
    if (last == Generation.STATEMENTS) {
      return span(name, TableRef.Period.HISTORY);
    }
    Table table = truncated(requireNonNull(catalog().committed().tables().get(id)));
    long from =
        first == Generation.OLDEST
            ? risenFloors.getOrDefault(id, ReadRules.oldestDelta(table))
            : Math.max(first, table.createdAt());
    table.requireEveryDeltaFrom(Math.min(from, last));
    return new Span(table, from, last);
  }

  /** In a view, a name stays in the schema in which its writer found it. */
  private String storedName(Reference reference) {
    TableName name = reference.name();
    var holder = holder(reference);
    if (holder == null) {
      Long at = reference.written() ? null : pastDelta(reference);
      return at == null
          ? session.searchPath().find(state(), name)
          : session
              .searchPath()
              .findAt(
                  state(),
                  name,
                  at,
                  namesItsDelta(reference),
                  it -> reference.isLatest() && readsAltered(it));
    }
    String written = writtenName(holder, name);
    Integer id = holder.tables().get(written);
    return id != null && (reference.isLatest() || holder.materialized())
        ? nameOf(id, namedDelta(reference))
        : holder
            .sequenceRead(written)
            .flatMap(state().sequences()::find)
            .map(Sequence::name)
            .orElse(written);
  }

  /** The stored name that a name in a view had to its writer. */
  private String writtenName(io.isochron.catalog.state.View holder, TableName name) {
    String home = holder.homes().getOrDefault(name.name(), Namespace.PUBLIC);
    return SearchPath.inSchema(
        state(),
        session.searchPath().schemaNamed(requireNonNullElse(name.schema(), home)),
        name.name());
  }

  /**
   * The last delta that a reference reads; null for the latest unless it is named, or if unknown.
   */
  private @Nullable Long pastDelta(Reference reference) {
    Long last;
    if (reference.isLatest()) {
      last = delta;
    } else if (reference.period().isChanges()
        && (parameters != null || !reference.hasParameter())) {
      last = evaluate(reference.arguments().getLast(), DataType.BIGINT);
    } else {
      last = namedDelta(reference);
    }
    return last != null && last <= state().lastDelta() - (namesItsDelta(reference) ? 0 : 1)
        ? last
        : null;
  }

  private boolean namesItsDelta(Reference reference) {
    return !reference.isLatest() || settings.delta() != null;
  }

  /**
   * The delta at which a materialized view, and so its table, is read. Null for the statement's
   * own, and for one that is not known yet.
   */
  private @Nullable Long namedDelta(Reference reference) {
    if (parameters == null && reference.hasParameter()) {
      return null;
    }
    return switch (reference.period()) {
      case CURRENT, HISTORY, CHANGES, EACH_CHANGE -> null;
      case AS_OF_DELTA -> evaluate(reference.arguments().getFirst(), DataType.BIGINT);
      case AS_OF_TIME -> deltaAt(evaluate(reference.arguments().getFirst(), DataType.TIMESTAMPTZ));
    };
  }

  /** The generation of a view's table that holds a delta, or else the statement's. */
  private Table generation(int id, @Nullable Long at) {
    LogicalTable table = LogicalTable.ofGeneration(state(), id).orElseThrow();
    return table.at(deltaThatCounts(table, at)).orElse(table.latest());
  }

  /** What such a table is called at a delta, or else at the statement's. */
  private String nameOf(int id, @Nullable Long at) {
    LogicalTable table = LogicalTable.ofGeneration(state(), id).orElseThrow();
    return table.nameAt(deltaThatCounts(table, at));
  }

  /** The statement's delta is not fixed for a table that is the same at all of them. */
  private long deltaThatCounts(LogicalTable table, @Nullable Long at) {
    boolean isAsMade = table.superseded().isEmpty() && table.names().size() == 1;
    return at != null ? at : isAsMade || readsAltered(table.name()) ? Long.MAX_VALUE : delta();
  }

  /** The user's view whose query holds a reference, if one does. */
  private io.isochron.catalog.state.@Nullable View holder(Reference reference) {
    return reference.view() == null ? null : state().views().get(reference.view());
  }

  /**
   * In a statement, a view yields to a table that had its name at the delta that is read. In a
   * view, a name keeps the meaning that it had to its writer.
   */
  private boolean meansView(Reference reference, String name) {
    var holder = holder(reference);
    if (holder == null) {
      return !meansTable(reference, name);
    } else if (!holder.views().containsKey(writtenName(holder, reference.name()))) {
      return false;
    }
    Long at = reference.isLatest() ? null : pastDelta(reference);
    return at == null || state().table(name, at).isEmpty();
  }

  /** Whether a table had a name at the delta that is read, or at any if that is not known yet. */
  private boolean meansTable(Reference reference, String name) {
    if (parameters == null && reference.hasParameter()) {
      return !spansNamed(name).isEmpty();
    }
    Long at = reference.isLatest() && readsAltered(name) ? null : pastDelta(reference);
    return at != null && state().table(name, at).isPresent();
  }

  /** A view has no history, so another may point it at a table that an open reader cannot see. */
  private void requireOlderThanTransaction(Reference reference) {
    var holder = holder(reference);
    if (holder == null || !reference.isLatest() || delta == null || settings.delta() != null) {
      return;
    }
    Integer id = holder.tables().get(writtenName(holder, reference.name()));
    LogicalTable table = id == null ? null : LogicalTable.ofGeneration(state(), id).orElse(null);
    if (table != null && table.createdAt() > delta && !readsAltered(table.name())) {
      throw SqlState.ROLLED_BACK.error(
          "view \"%s\" reads a table that is newer than this transaction's delta %d; retry the transaction"
              .formatted(holder.name(), delta));
    }
  }

  /**
   * A view lends its owner's rights to the tables that it was made over, and not to their names.
   */
  private void requireSameTable(Reference reference, Span span) {
    var holder = holder(reference);
    if (holder == null) {
      return;
    }
    boolean same =
        reference.isLatest() || holder.materialized()
            ? holder.tables().values().stream()
                .anyMatch(id -> generation(id, namedDelta(reference)).id() == span.table.id())
            : holder.zone() == null || holder.pastTables().contains(span.table.id());
    if (!same) {
      throw SqlState.UNDEFINED_TABLE.error(
          "the table \"%s\" that view \"%s\" reads did not exist at delta %d"
              .formatted(span.table.name(), holder.name(), span.last));
    }
  }

  /** What a plan that is about to run sees of the transaction's changes. */
  public OwnChanges ownChanges(CompiledPlan plan) {
    return settings.delta() != null
        ? OwnChanges.none(session)
        : OwnChanges.readBy(
            session, plan.planned(), id -> requireNonNull(state().tables().get(id)));
  }

  /**
   * As {@link #requireUnchanged}, unless the session asks to see those changes or the table is
   * temporary, and they can be seen.
   */
  void requireVisible(Reference reference, Relation relation) {
    if (!(reference.period() == TableRef.Period.CURRENT
        && relation instanceof Stored table
        && (session.transaction().isPrepared()
            || (settings.seesOwnChanges() || Namespace.isTemporary(table.name()))
                && session.transaction().hasOwnChanges(table.id())))) {
      requireUnchanged(reference, relation);
    }
  }

  /** Refuses a read, unless it names a delta, of a table that this transaction has changed. */
  public void requireUnchanged(Reference reference, Relation relation) {
    if (reference.isLatest()
        && settings.delta() == null
        && relation instanceof Stored table
        && session.transaction().hasChanged(table.id(), settings, state())) {
      throw SqlState.NOT_SUPPORTED
          .error(
              "reading \"%s\" is not supported in a transaction that has changed it"
                  .formatted(table.name()))
          .with(
              IsochronException.Field.HINT,
              settings.seesOwnChanges() || session.transaction().ownsSharedWrite()
                  ? "A transaction's own changes show only among current rows, and in a write that others can join only after prepare_write()."
                  : "SET own_changes = 'visible', commit first, use RETURNING, or name a delta with FOR SYSTEM_TIME AS OF DELTA.");
    }
  }

  /** A view reads with its owner's rights, so that it can show a part of what they may see. */
  private void require(Reference reference, Securable thing) {
    var view = holder(reference);
    Rights rights = view == null ? rights() : state().rights(owner(view));
    if (!checksRights || parameters == null && rights.sees(thing)) {
      return; // Preparing shows only columns, which is how a writer learns them.
    }
    if (reference.written() && thing.kind() == Securable.Kind.TABLE) {
      rights.requireAnyChange(thing.id());
    } else if (reference.written()) {
      rights.require(Right.WRITE, thing);
    } else {
      rights.require(Right.SELECT, thing);
      note(new Read(rights.user(), thing, view == null ? null : view.name()));
    }
  }

  /** Refuses unless the user may read a table that is not resolved here, and notes that they do. */
  public void requireReadable(Table table) {
    rights().require(Right.SELECT, table);
    note(new Read(session.user(), Securable.table(table.id()), null));
  }

  /**
   * A right that only the transaction's definitions give is in no state of the catalog, and cannot
   * be lost.
   */
  private void note(Read read) {
    if (!catalog().hasDefinitions()
        || catalog()
            .committed()
            .rights(readerIn(catalog().committed(), read))
            .has(Right.SELECT, read.thing)) {
      reads.computeIfAbsent(read, _ -> catalog().committed().findName(read.thing));
    }
  }

  /**
   * Refuses if, by what this gateway has heard so far, a right that was used has since been lost.
   */
  public void requireRightsKept() {
    requireRightsKept(false);
  }

  @SuppressWarnings("ReferenceEquality") // States share the one object until a right changes.
  private void requireRightsKept(boolean unlessGone) {
    CatalogState now = session.cluster().catalog().state();
    if (!reads.isEmpty() && now.access() != checked && now.index() > state().index()) {
      var _ = session.rights(now);
      var _ = identity.rights(now);
      reads.forEach(
          (read, name) -> {
            if (!unlessGone || !isGone(now, read, name)) {
              requireKept(now, read, name);
            } else if (!now.rights(readerIn(now, read)).has(Right.SELECT, lastGrants(read.thing))) {
              throw dropped(name.orElse(""));
            }
          });
      checked = now.access();
    }
  }

  /** The same for rows that have been saved, which outlive the things that they came from. */
  public void requireNoRightRevoked() {
    requireRightsKept(true);
  }

  /** Where it is not known who had rights at the end, only the owner counts. */
  private Grants lastGrants(Securable gone) {
    return session
        .cluster()
        .catalog()
        .lastGrants(gone, state().index())
        .orElseGet(() -> new Grants(state().access().on(gone).owner(), Map.of()));
  }

  private static IsochronException dropped(String name) {
    return SqlState.NOT_PERMITTED.error(
        "permission denied; \"%s\" has been dropped, and its rights with it".formatted(name));
  }

  private static boolean isGone(CatalogState now, Read read, Optional<String> name) {
    Optional<String> present = now.findName(read.thing);
    return present.isEmpty() || read.thing.kind() == Securable.Kind.VIEW && !present.equals(name);
  }

  private static void requireKept(CatalogState now, Read read, Optional<String> name) {
    Rights rights = now.rights(readerIn(now, read));
    if (read.thing.kind() == Securable.Kind.VIEW
        && name.isPresent()
        && !rights.isSuperuser()
        && isGone(now, read, name)) {
      throw dropped(name.get());
    }
    rights.require(Right.SELECT, read.thing);
  }

  /** A view reads as whoever owns it now. */
  private static String readerIn(CatalogState now, Read read) {
    var view = read.view == null ? null : now.views().get(read.view);
    return view == null ? read.user : now.access().on(Securable.view(view.id())).owner();
  }

  private String owner(io.isochron.catalog.state.View view) {
    return state().access().on(Securable.view(view.id())).owner();
  }

  Map<String, Relation> seenBy(io.isochron.catalog.state.View view, @Nullable Long at) {
    Map<String, Relation> seen =
        new HashMap<>(view.zone() == null ? BuiltIns.inFormat1() : Map.of());
    view.tables()
        .forEach(
            (name, id) ->
                seen.put(
                    name,
                    new Stored(
                        generation(id, at).id(),
                        name,
                        view.schemaOf(requireNonNull(state().tables().get(id))))));
    view.views()
        .forEach(
            (name, width) -> {
              List<Column> columns = requireNonNull(state().views().get(name)).columns();
              seen.put(
                  name,
                  new View(
                      name,
                      "",
                      columns.stream().limit(width).map(this::withPresentLabels).toList()));
            });
    return seen;
  }

  /** A view stores its columns' enums as they were when it was made. */
  private Column withPresentLabels(Column column) {
    DataType type = UserType.asIn(state(), column.type());
    return new Column(column.id(), column.name(), type, column.notNull(), column.defaultValue());
  }

  Span span(Reference reference) {
    String name = storedName(reference);
    if (parameters == null && reference.hasParameter()) {
      return guesses.of(reference, everMeant(name));
    }
    DataType type =
        reference.period() == TableRef.Period.AS_OF_TIME ? DataType.TIMESTAMPTZ : DataType.BIGINT;
    String engine = settings.readOptions().engine();
    if (engine != null && gainsEngine(name, engine)) {
      throw CatalogView.uncommitted(
          "\"%s\" gets the engine %s from this transaction".formatted(name, engine));
    }
    long[] arguments =
        reference.arguments().stream().mapToLong(operand -> evaluate(operand, type)).toArray();
    return span(name, reference.period(), arguments);
  }

  /** Each set of columns of each table that has had a name, newest first. */
  private List<Span> everMeant(String name) {
    List<Span> all = spansNamed(name);
    if (all.isEmpty()) {
      throw ReadRules.undefined(name);
    }
    return all.reversed();
  }

  private List<Span> spansNamed(String name) {
    return state().tables().values().stream()
        .flatMap(
            table -> table.schemas().stream().map(it -> new Span(table, it.since(), it.since())))
        .filter(span -> span.table.nameAt(span.last).equals(name))
        .sorted(Comparator.comparingLong(Span::last))
        .toList();
  }

  Span span(String name, TableRef.Period period, long... arguments) {
    long last =
        switch (period) {
          case CURRENT, HISTORY -> delta();
          case AS_OF_DELTA -> arguments[0];
          case AS_OF_TIME -> deltaAt(arguments[0]);
          case CHANGES, EACH_CHANGE -> arguments[1];
        };
    boolean latest = period == TableRef.Period.CURRENT || period == TableRef.Period.HISTORY;
    if (!latest) {
      requireCommitted(last);
    }
    Table table =
        truncated(latest && readsAltered(name) ? altered(name, last) : stored(name, last));
    long first =
        switch (period) {
          case CURRENT, AS_OF_DELTA, AS_OF_TIME -> last;
          case HISTORY -> risenFloors.getOrDefault(table.id(), ReadRules.oldestDelta(table));
          case CHANGES, EACH_CHANGE -> arguments[0];
        };
    if (first < 0 || first > last) {
      throw SqlState.INVALID_PARAMETER.error(
          "changes() needs a first delta from 0 to its second, " + last + ", but got " + first);
    }
    if (period == TableRef.Period.EACH_CHANGE) {
      table.requireEveryDeltaFrom(first);
    }
    if (period.isChanges()) {
      requireCommitted(first);
    }
    table.requireRetained(first);
    if (first >= table.createdAt()) {
      return new Span(table, first, last);
    }
    LogicalTable whole = LogicalTable.of(state(), table);
    if (period == TableRef.Period.EACH_CHANGE && whole.createdAt() < table.createdAt()) {
      throw SqlState.UNDEFINED_TABLE.error(
          "\"%s\" was rebuilt by delta %d, so each change since delta %d cannot be listed; use changes() or FOR SYSTEM_TIME ALL"
              .formatted(name, table.createdAt(), first));
    }
    if (whole.at(first).isEmpty() && state().table(name, first).isPresent()) {
      throw SqlState.UNDEFINED_TABLE.error(
          "\"%s\" was another table at delta %d; the present one begins at delta %d"
              .formatted(name, first, table.createdAt()));
    }
    return new Span(table, first, last);
  }

  /**
   * Has reads of all history begin at today's floors, unless one has passed the statement's delta.
   * Says whether that changes any. Blocks.
   */
  boolean followFloors(List<Reference> ofHistory) {
    CatalogState now = session.cancellation().await(session.cluster().fresh(settings));
    boolean hasRisen = false;
    for (Reference reference : ofHistory) {
      Span whole = span(reference);
      List<Span> spans = new ArrayList<>(List.of(whole));
      for (Generation it : generations(TableRef.Period.HISTORY, whole)) {
        spans.add(spanOfGeneration(storedName(reference), it.id(), it.first(), it.last()));
      }
      for (Span span : spans) {
        long floor = now.tables().getOrDefault(span.table.id(), span.table).floor();
        if (span.first < floor && floor <= span.last) {
          risenFloors.put(span.table.id(), floor);
          hasRisen = true;
        }
      }
    }
    return hasRisen;
  }

  /** Without the history that the transaction's definitions truncate. */
  private Table truncated(Table table) {
    Table pending = !catalog().hasDefinitions() ? null : state().tables().get(table.id());
    return pending == null || pending.floor() <= table.floor()
        ? table
        : table.withHistory(
            table.history().raisedTo(Math.min(pending.floor(), committed().lastDelta()), 0));
  }

  /** The table that had a name at a real delta, as the engines have it. */
  Table stored(String name, long at) {
    return requireNonNull(catalog().stored(ReadRules.table(state(), name, at)));
  }

  private Table altered(String name, long at) {
    Table table =
        state().table(name, state().lastDelta()).orElseThrow(() -> ReadRules.undefined(name));
    Table stored = catalog().stored(table);
    if (stored != null && stored.schemas().getLast().since() > at) {
      throw SqlState.ROLLED_BACK.error(
          "another connection has defined \"%s\" since this transaction's delta %d; retry the transaction"
              .formatted(name, at));
    }
    catalog().requireBuiltFrom(at, table);
    return catalog().readableAt(table, at);
  }

  private long deltaAt(long micros) {
    Instant time = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    Cluster cluster = session.cluster();
    if (!time.isBefore(state().stampedAt())) {
      // Until an entry is stamped later, a commit in flight could still change the answer. Whether
      // the time has come is the catalog's to say, since this gateway's clock may be wrong.
      tick();
    }
    if (!time.isBefore(state().stampedAt())) {
      throw SqlState.INVALID_PARAMETER.error("cannot read at " + time + ", which is in the future");
    }
    if (!state().site().isCompleteAt(time)) {
      var _ = committed();
      var _ = delta(); // The statement's own delta must not move with the state.
      use(session.definitions().over(Replication.awaitCompleteAt(time, cluster, settings)));
    }
    state().gaps().requireKnownAt(time);
    return cluster.catalog().deltaAt(time, cluster.deadline(settings));
  }

  private void tick() {
    var _ = delta(); // The statement's own delta must not move with the state.
    try {
      session.cluster().writes().run(new Command.Tick(), settings.maxWait());
    } catch (IsochronException e) {
      throw SqlState.UNAVAILABLE.error("the catalog did not answer within max_wait", e);
    }
    use(session.definitions().over(session.cluster().catalog().state()));
  }
}
