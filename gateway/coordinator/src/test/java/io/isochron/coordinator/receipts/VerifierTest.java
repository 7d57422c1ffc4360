package io.isochron.coordinator.receipts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Octets;
import io.isochron.catalog.state.SaltTree;
import io.isochron.catalog.state.Salts;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.TagSeal;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Codec;
import io.isochron.core.run.SystemScheduler;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Scan;
import java.time.Instant;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One table, whose delta d replaces the row with the key d modulo {@link #KEYS}. */
class VerifierTest {
  private static final int KEYS = 1000;
  private static final long SNAPSHOT = 1500;
  private static final int VALUE = ColumnIds.of(1, false);
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column(ColumnIds.of(0, false), "id", DataType.BIGINT, true, null),
              new Column(VALUE, "n", DataType.BIGINT, false, null)),
          List.of(ColumnIds.of(0, false)));

  private final SystemScheduler scheduler = new SystemScheduler(2, _ -> {});
  private final Effort effort = new Effort(scheduler.forRequests(), () -> {});
  private Table table =
      new Table(
          1,
          "t",
          List.of(new Table.Columns(1, SCHEMA, List.of())),
          List.of(),
          0,
          Long.MAX_VALUE,
          0,
          TableHistory.whole(null, null),
          List.of());
  private Map<Integer, Table> others = Map.of();
  private Map<String, Tag> tags = Map.of();
  private long last;
  private long accepted;
  private long forgedAt = SNAPSHOT;
  private UnaryOperator<Batch> inSnapshot = it -> it;

  @AfterEach
  void stop() {
    scheduler.close();
  }

  private CatalogState state() {
    CatalogState empty = CatalogState.UNFORMED;
    Map<Integer, Table> all = new HashMap<>(others);
    all.put(1, table);
    return empty.withDefinitions(last, all, tags, Map.of(), empty);
  }

  private Evidence evidence(UnaryOperator<Batch> change) {
    return new Evidence() {
      @Override
      public String name() {
        return "the model";
      }

      @Override
      public BatchCursor versions(Table generation, Scan scan) {
        Iterator<Batch> keys =
            LongStream.range(0, KEYS)
                .mapToObj(
                    key ->
                        (scan.first() == scan.last() && scan.last() == forgedAt
                                ? change.andThen(inSnapshot)
                                : change)
                            .apply(versionsOf(key, scan)))
                .filter(it -> it.rows() > 0)
                .iterator();
        return () -> keys.hasNext() ? keys.next() : null;
      }

      @Override
      public List<Long> snapshots(Table generation) {
        return List.of(SNAPSHOT);
      }

      @Override
      public List<DeltaRecord> deltas(long after, int most) {
        return LongStream.rangeClosed(after + 1, Math.min(last, after + most))
            .mapToObj(VerifierTest::record)
            .toList();
      }
    };
  }

  private static DeltaRecord record(long delta) {
    return new DeltaRecord(
        delta,
        Instant.ofEpochSecond(delta, 5000),
        delta,
        null,
        "clerk",
        List.of("t"),
        1,
        null,
        "write",
        List.of(new Actor("boss", "10.0.0.7", null)));
  }

  private static Batch versionsOf(long key, Scan scan) {
    long[] from =
        LongStream.iterate(key, it -> it <= scan.last(), it -> it + KEYS)
            .filter(it -> it > 0 && scan.wants(it, it + KEYS))
            .toArray();
    long[] to = LongStream.of(from).map(it -> scan.clip(it + KEYS)).toArray();
    Vector[] vectors = {
      new LongVector(from, from.length),
      SCHEMA.keyCodec().encode(LongVector.filled(key, from.length)),
      new LongVector(to, to.length),
      new LongVector(from, from.length)
    };
    return new Batch(from.length, scan.columns(), vectors);
  }

  private static UnaryOperator<Batch> without(long delta) {
    return batch -> batch.filter(row -> batch.longs(ColumnIds.SYS_FROM).get(row) != delta);
  }

  /** Gives the version of a delta another value, or none. */
  private static UnaryOperator<Batch> setting(long delta, Long value) {
    return batch -> {
      LongVector values = new LongVector(batch.rows());
      for (int row = 0; row < batch.rows(); row++) {
        if (batch.longs(ColumnIds.SYS_FROM).get(row) != delta) {
          values.append(batch.column(VALUE), row);
        } else if (value == null) {
          values.appendNull();
        } else {
          values.append(value);
        }
      }
      return batch.with(VALUE, values);
    };
  }

  private TagSeal seal(long delta) {
    last = delta;
    TagSeal seal = new TagSealer(state(), delta, evidence(it -> it), effort).seal(List.of(table));
    tags = Map.of("end", new Tag("end", delta, List.of(1), "ada", Instant.EPOCH, seal));
    return seal;
  }

  private Verifier.Verified verify(UnaryOperator<Batch> change) {
    String receipt = tags.get("end").seal().receipt().hex();
    return new Verifier(state(), "end", receipt, effort)
        .verify(accepted, _ -> List.of(evidence(change)))
        .getFirst();
  }

  private void truncate(long floor) {
    table = table.withHistory(table.history().raisedTo(floor, floor));
    accepted = floor;
  }

  @Test
  void theDefinitionNeverChanges() {
    last = 1002;
    Digests digests = new Digests();
    Salts salts = Salts.of(new Octets(new byte[SaltTree.BYTES]));
    SpanWalk walk = new SpanWalk(SCHEMA, 0, last, new SaltTree(0, last, salts));
    evidence(it -> it).versions(table, walk.scan(table)).forEach(it -> walk.add(walk.linesOf(it)));
    SpanWalk.Sums sums = walk.finish();
    TagSeal.Mark head = digests.head(Digests.BEGINNING, 0, last, SCHEMA);
    TagSeal.Mark mark = head;
    for (SpanWalk.Change change : sums.changes()) {
      mark = digests.link(mark, change, record(change.delta()));
    }
    Octets span =
        digests.span(head, new TagSeal.Span(1, 0, last, List.of(mark), true, sums.rows(), salts));
    // Worked out from docs/formats/receipts.md by another program.
    assertThat(Digests.receipt(last, Map.of("t", span)).hex())
        .isEqualTo("cdf44350b2008f18bd9eaf99b956758fd2988a599b2fdb6a37707cdca05297c1");
  }

  @Test
  void theFirstOfSeveralChangedDeltasIsNamed() {
    seal(2500);
    assertThat(verify(it -> it)).isEqualTo(new Verifier.Verified("t", 1, 2500, 2500, true));
    assertThatThrownBy(() -> verify(it -> setting(2400, 0L).apply(setting(700, null).apply(it))))
        .hasMessageContaining("delta 700 is the first");
    assertThatThrownBy(() -> verify(without(2001))).hasMessageContaining("delta 2001 is the first");
    truncate(1800);
    assertThat(verify(it -> it).since()).isEqualTo(1800);
    assertThatThrownBy(() -> verify(setting(1200, 0L)))
        .hasMessageContaining("delta 2200 is the first");
    assertThatThrownBy(() -> verify(setting(1700, 0L)))
        .hasMessageContaining("the rows of \"t\" at delta 2500");
  }

  private Table with(int id, String name, Table.Columns... columns) {
    return new Table(
        id, name, List.of(columns), List.of(), 0, table.lastDelta(), 0, table.history(), List.of());
  }

  private static Table.Columns plain(long since) {
    return new Table.Columns(since, SCHEMA, List.of());
  }

  private static Table.Columns backfilled(long since) {
    return new Table.Columns(since, SCHEMA, List.of(new Backfill(VALUE, 9999, new byte[8])));
  }

  @Test
  void aDefaultThatOnlySomeDeltasOfASpanShowFails() {
    seal(2500);
    table = with(1, "t", plain(1), plain(700), plain(800));
    assertThat(verify(it -> it).since()).isEqualTo(1);
    table = with(1, "t", plain(1), backfilled(700), plain(800));
    assertThatThrownBy(() -> verify(it -> it)).hasMessageContaining("the columns of");
  }

  @Test
  void columnsThatHaveEachOthersValuesDoNotReadAlike() {
    assertThat(TagSealer.readAlike(debitAndCredit(1, 2), debitAndCredit(1, 2))).isTrue();
    assertThat(TagSealer.readAlike(debitAndCredit(1, 2), debitAndCredit(2, 1))).isFalse();
  }

  private static Table.Columns debitAndCredit(int debit, int credit) {
    List<Column> columns =
        List.of(
            SCHEMA.columns().getFirst(),
            new Column(ColumnIds.of(debit, false), "debit", DataType.BIGINT, false, null),
            new Column(ColumnIds.of(credit, false), "credit", DataType.BIGINT, false, null));
    return new Table.Columns(1, SCHEMA.withColumns(columns), List.of());
  }

  @Test
  void theOldestDeltaDoesNotCountUnderOtherColumns() {
    truncate(1800);
    seal(2500);
    assertThat(verify(it -> it).since()).isEqualTo(1800);
    table = with(1, "t", backfilled(1), plain(1801));
    assertThatThrownBy(() -> verify(it -> it)).hasMessageContaining("FROM DELTA 1801");
    accepted = 1801;
    assertThat(verify(it -> it).since()).isEqualTo(1801);
  }

  @Test
  void aSecondTableOfTheSealedNameFails() {
    seal(2500);
    others = Map.of(2, with(2, "t", plain(2501)));
    assertThat(verify(it -> it).since()).isEqualTo(1);
    others = Map.of(2, with(2, "t", plain(1)));
    assertThatThrownBy(() -> verify(it -> it)).hasMessageContaining("another table");
  }

  @Test
  void aSpanThatIsReadFromAnUnchangedCopyOfItsTableFails() {
    TagSeal seal = seal(60_000);
    TagSeal.Span old = seal.spans().getFirst();
    TagSeal.Span moved =
        new TagSeal.Span(
            2, old.after(), old.through(), old.marks(), old.thinned(), old.rows(), old.salts());
    TagSeal.Part part = new TagSeal.Part(1, null, List.of(moved, seal.spans().getLast()));
    others = Map.of(2, with(2, "copy", plain(1)));
    tags = Map.of("end", tags.get("end").with(new TagSeal(seal.receipt(), last, List.of(part))));
    assertThatThrownBy(() -> verify(it -> it)).hasMessageContaining("another table");
  }

  @Test
  void aVersionInAShardWhereNoLookupFindsItFails() {
    Batch versions = versionsOf(7, Scan.history(0, 2500, VALUE));
    int home = table.sharding().of(versions.keys(), 0);
    assertThat(Evidence.ofShard(table, home, BatchCursor.of(List.of(versions))).next())
        .isSameAs(versions);
    assertThatThrownBy(Evidence.ofShard(table, home ^ 1, BatchCursor.of(List.of(versions)))::next)
        .hasMessageContaining("belongs in another");
  }

  /** As if it were in a file that is listed for other deltas. */
  @Test
  void aVersionThatOnlyAScanOfTheWholeSpanFindsFails() {
    seal(2500);
    forgedAt = 2500;
    inSnapshot = without(2100);
    assertThatThrownBy(() -> verify(it -> it))
        .hasMessageContaining("a read of \"t\" at delta 2500");
  }

  @Test
  void changedHistoryThatIsPassedOffAsTruncatedFails() {
    seal(2500);
    truncate(1800);
    for (long tooEarly : List.of(0L, 1799L)) {
      accepted = tooEarly;
      assertThatThrownBy(() -> verify(setting(700, 0L)))
          .hasMessageContaining("only in part")
          .hasMessageContaining("FROM DELTA 1800");
    }
  }

  @Test
  void anEarlierSpanThatHasLostItsSaltsCountsAsGone() {
    List<Salts> salts = seal(60_000).salts();
    tags = Map.of("end", tags.get("end").withSalts(List.of(Salts.NONE, salts.getLast())));
    assertThatThrownBy(() -> verify(setting(700, 0L))).hasMessageContaining("FROM DELTA 50000");
  }

  @Test
  void historyThatWasGoneBeforeTheSealNeedsNoAcceptance() {
    truncate(1800);
    seal(2500);
    accepted = 0;
    assertThat(verify(it -> it)).isEqualTo(new Verifier.Verified("t", 1800, 2500, 1700, true));
  }

  @Test
  void aColdSnapshotWithinASpanIsCheckedToo() {
    seal(2500);
    inSnapshot = setting(900, 0L);
    assertThatThrownBy(() -> verify(it -> it))
        .hasMessageContaining("snapshot of \"t\" at delta 1500");
  }

  @Test
  void aTableOfManyDeltasIsSealedInBoundedSpansWithFewerMarks() {
    TagSeal seal = seal(120_000);
    assertThat(seal.spans())
        .extracting(TagSeal.Span::through)
        .containsExactly(50_000L, 100_000L, 120_000L);
    assertThat(Codec.of(TagSeal.class).encode(seal).length).isLessThan(2 << 20);
    assertThat(verify(it -> it).since()).isEqualTo(1);
    assertThatThrownBy(() -> verify(setting(50_002, 0L)))
        .hasMessageContaining("one of the deltas 50001 to 50004");
    truncate(50_001);
    assertThatThrownBy(() -> verify(it -> it)).hasMessageContaining("FROM DELTA 50004");
    accepted = 50_004;
    assertThat(verify(it -> it).since()).isEqualTo(50_004);
  }

  @Test
  void theKeysAfterAFloorLeadToNoSaltOfATruncatedVersion() {
    SaltTree tree = new SaltTree(100, 112, Salts.of(new Octets(new byte[SaltTree.BYTES])));
    assertThat(tree.keysAfter(100)).extracting(Salts.Key::path).containsExactly("");
    assertThat(tree.keysAfter(102))
        .extracting(Salts.Key::path)
        .containsExactly("0000", "0011", "01", "1");
    assertThat(tree.keysAfter(112)).extracting(Salts.Key::path).containsExactly("0000");
  }
}
