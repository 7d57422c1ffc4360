package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.ingest.DeltaWriter.Outcome;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes lines so that a delete takes the row that the source deleted. Under a deferrable key,
 * {@code SET id = id + 1} creates row 2 before it deletes the old one. All events of a key are in
 * one partition, so each partition's transactions are followed by themselves. One thread at a time.
 */
final class SharedKeys {
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 10;

  private final KeyChanges writer;
  private final OldRows oldRows;
  private final EarlierRecords earlier;
  private final Ingest ingest;

  /** The last of each partition. */
  private final Map<Integer, SourceTransaction> transactions = new HashMap<>();

  /** The last line of each key that the table may not have yet. */
  private final Map<String, Placed> unwritten = new HashMap<>();

  /** How many lines have been taken. */
  private long taken;

  private record Placed(long place, Line line) {}

  private Batch batch = new Batch(List.of());

  SharedKeys(KeyChanges writer, OldRows oldRows, EarlierRecords earlier, Ingest ingest) {
    this.writer = writer;
    this.oldRows = oldRows;
    this.earlier = earlier;
    this.ingest = ingest;
  }

  Outcome write(List<Line> lines) throws SQLException {
    if (ingest.format() != Ingest.Format.DEBEZIUM
        || ingest.connector().hasImmediateKeys()
        || oldRows.table().key().isEmpty()) {
      return writer.write(lines);
    }
    if (writer.hasWrittenAll()) {
      unwritten.clear();
    }
    batch = new Batch(lines);
    recall(lines);
    BadRecord bad = null;
    for (Line line : lines) {
      try {
        batch.add(line);
      } catch (IsochronException e) {
        bad = BadRecord.unfit(line, String.valueOf(e.getMessage()));
        break;
      }
    }
    Outcome outcome = batch.write();
    return bad != null && outcome instanceof Outcome.Saved ? new Outcome.Refused(bad) : outcome;
  }

  /**
   * Goes through what an earlier ingest has applied of the transactions that partitions begin in.
   */
  private void recall(List<Line> lines) throws SQLException {
    Map<Integer, RowEvent> firsts = new HashMap<>();
    for (Line line : lines) {
      RowEvent event = line.event();
      if (event != null
          && event.transaction() != 0
          && !transactions.containsKey(line.partition())) {
        firsts.putIfAbsent(line.partition(), event);
      }
    }
    if (firsts.isEmpty()) {
      return;
    }
    List<Long> applied = oldRows.position().of(Position.Fact.OFFSETS);
    Envelope.Reader envelopes = new Envelope.Reader();
    Repeats repeats = new Repeats(true, Long.MIN_VALUE);
    Decoder decoder = Decoder.of(ingest, oldRows.table());
    earlier.read(
        firsts.values().stream().mapToLong(RowEvent::millis).min().orElseThrow()
            - EarlierRecords.SKEW_MILLIS,
        IntStream.range(0, applied.size())
            .mapToObj(it -> firsts.containsKey(it) ? applied.get(it) : 0L)
            .toList(),
        record -> {
          SentEvent event = SentEvent.of(record, envelopes);
          SourcePlace place = event.place();
          if (place != null
              && place.transaction()
                  == requireNonNull(firsts.get(record.partition())).transaction()) {
            repeats.mark(event);
            for (Line line : decoder.decodeAll(List.of(record), ingest.skips()).lines()) {
              recall(line);
            }
          }
        });
  }

  private void recall(Line line) throws SQLException {
    RowEvent event = line.event();
    if (event == null) {
      return;
    }
    try {
      var _ = take(line, event);
    } catch (IsochronException e) {
      // This stopped the earlier ingest, and the user has settled the key.
    }
  }

  /** Returns what to write in a line's place. */
  private Line take(Line line, RowEvent event) throws SQLException {
    if (event.transaction() == 0) {
      return line;
    }
    SourceTransaction transaction = transactions.get(line.partition());
    if (transaction == null || transaction.id() != event.transaction()) {
      transaction =
          new SourceTransaction(event.transaction(), MOST_BYTES / earlier.layout().partitions());
      transactions.put(line.partition(), transaction);
    }
    if (event.kind() == RowEvent.Kind.DELETE && transaction.mayHaveForgotten(event)) {
      throw refusal("it changed more keys than ingest can keep in mind");
    }
    KeyUse use = transaction.remove(event);
    if (use == null) {
      if (event.kind() == RowEvent.Kind.UPDATE) {
        return line;
      } else if (event.kind() == RowEvent.Kind.CREATE) {
        use = new KeyUse(new Displaced(line, batch.lineBefore(line, event)));
      } else {
        use = new KeyUse(null);
      }
    }
    Line create = use.loneCreate();
    if (event.kind() == RowEvent.Kind.DELETE
        && create != null
        && batch.cancels(create, line, event)) {
      return Line.passing(line.partition(), line.offset());
    }
    Line written = use.take(line);
    // The row that stays is no version of the one that goes, so it cannot be late for it.
    if (event.kind() == RowEvent.Kind.DELETE
        && written.effect() == Line.Effect.UPSERT
        && written.hasRow()
        && batch.hasNewerBy()) {
      if (use.lacksValues()) {
        throw refusal("the source has not logged all of the second");
      }
      written = written.afterDelete();
    }
    if (!use.isUndone()) {
      transaction.put(line, event, use);
    }
    return written;
  }

  private static IsochronException refusal(String reason) {
    return SqlState.NOT_SUPPORTED.error(
        "it deletes a key that its transaction may have given to a second row, and "
            + reason
            + "; give --immediate-keys if the source's key is not deferrable, or else give the key the source's row yourself");
  }

  /** The row that a create has met, if any. It is looked up only if a delete follows. */
  private final class Displaced implements KeyUse.OldRow {
    private final Line create;

    /** The line that made the row or deleted it, unless the table had that before the create. */
    private final @Nullable Line before;

    private @Nullable Boolean existed;

    Displaced(Line create, @Nullable Line before) {
      this.create = create;
      this.before = before;
      existed = before == null ? null : before.effect() != Line.Effect.DELETE;
    }

    @Override
    public boolean existed() throws SQLException {
      if (existed == null) {
        existed = batch.places.containsKey(create) ? batch.hasRow(key()) : stored("1").length > 0;
      }
      return existed;
    }

    @Override
    public Line restoredBy(Line delete) throws SQLException {
      if (before != null && before.unlogged() == null) {
        return delete.writing(before.columns(), before.csv());
      } else if (before != null) {
        throw refusal("the source has not logged all of the first");
      }
      String columns = create.columns();
      return delete.writing(
          columns,
          stored(columns.substring(0, columns.length() - LineBuilder.OPERATION.length()) + ", 0"));
    }

    private byte[] stored(String expressions) throws SQLException {
      batch.requireReadable();
      byte[] row = oldRows.before(create, key(), expressions);
      if (row == null) {
        throw refusal("the table's history no longer shows whether it did");
      }
      return row;
    }

    private String key() {
      return requireNonNull(create.event()).key();
    }
  }

  /** The lines of one call, none of which is written until all are settled. */
  private final class Batch {
    private final List<Line> settled = new ArrayList<>();
    private final long first = taken;

    /** Of each create that began a key's use: its place, and what was unwritten of the key. */
    private final IdentityHashMap<Line, Create> places = new IdentityHashMap<>();

    private final Map<Integer, Long> lastTransactions = new HashMap<>();

    /** The keys that some transaction creates and then deletes. */
    private final Set<String> brief = new HashSet<>();

    private final List<Integer> cuts = new ArrayList<>(List.of(0));
    private @Nullable Set<String> present;
    private boolean isReadable;
    private @Nullable Boolean hasNewerBy;

    private record Create(int place, @Nullable Placed before) {}

    Batch(List<Line> given) {
      Map<String, Long> created = new HashMap<>();
      for (Line line : given) {
        RowEvent event = line.event();
        if (event != null && event.transaction() != 0) {
          lastTransactions.put(line.partition(), event.transaction());
          if (event.kind() == RowEvent.Kind.CREATE) {
            created.put(event.key(), event.transaction());
          } else if (event.kind() == RowEvent.Kind.DELETE
              && created.getOrDefault(event.key(), 0L) == event.transaction()) {
            brief.add(event.key());
          }
        }
      }
    }

    void add(Line line) throws SQLException {
      RowEvent event = line.event();
      Line written = event == null ? line : take(line, event);
      if (event != null && written.hasRow()) {
        unwritten.put(event.key(), new Placed(taken, written));
      }
      settled.add(written);
      taken++;
    }

    /**
     * The key's last unwritten line, for a create. If a delete may follow in its transaction, the
     * two get different deltas, so that a later ingest finds the old row in the history.
     */
    @Nullable Line lineBefore(Line create, RowEvent event) {
      if (oldRows.position().hasApplied(create)) {
        return null;
      }
      Placed before = unwritten.get(event.key());
      places.put(create, new Create(settled.size(), before));
      if (before == null) {
        return null;
      }
      boolean mayGoOn =
          lastTransactions.getOrDefault(create.partition(), 0L) == event.transaction();
      if (before.place >= first + cuts.getLast() && (mayGoOn || brief.contains(event.key()))) {
        cuts.add(settled.size());
      }
      return before.line;
    }

    /** A row that is created and deleted within the batch need not be written at all. */
    boolean cancels(Line create, Line line, RowEvent delete) {
      Create found = places.get(create);
      if (found == null) {
        return false;
      }
      boolean isAlone =
          found.before != null
              && found.before.line.effect() == Line.Effect.DELETE
              && line.keyChange() == null
              && line.doubtfulKey() == null;
      if (!isAlone && requireNonNull(create.event()).after() != delete.before()) {
        return false;
      }
      settled.set(found.place, Line.passing(create.partition(), create.offset()));
      unwritten.compute(delete.key(), (_, _) -> found.before);
      return true;
    }

    /** For a key that the batch creates, and then deletes. All such are looked up together. */
    boolean hasRow(String key) throws SQLException {
      if (present == null) {
        requireReadable();
        present = new HashSet<>(oldRows.present(List.copyOf(brief)));
      }
      return present.contains(key);
    }

    boolean hasNewerBy() throws SQLException {
      if (hasNewerBy == null) {
        hasNewerBy = oldRows.link().retrying(oldRows.table()::hasNewerBy);
      }
      return hasNewerBy;
    }

    void requireReadable() throws SQLException {
      isReadable = isReadable || oldRows.areReadable();
      if (!isReadable) {
        throw refusal("only the table's rows show whether it did, so grant this user SELECT");
      }
    }

    Outcome write() throws SQLException {
      cuts.add(settled.size());
      for (int cut = 1; cut < cuts.size(); cut++) {
        Outcome outcome = writer.write(settled.subList(cuts.get(cut - 1), cuts.get(cut)));
        if (!(outcome instanceof Outcome.Saved)) {
          return outcome;
        }
      }
      return new Outcome.Saved();
    }
  }
}
