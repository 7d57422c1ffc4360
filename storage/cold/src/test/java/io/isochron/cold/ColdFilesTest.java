package io.isochron.cold;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.isochron.catalog.state.ColdFile;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Scan;
import io.isochron.testkit.sim.SimDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdFilesTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.TEXT,
          DataType.INTEGER,
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.BIGINT,
          DataType.decimal(12, 2),
          DataType.decimal(38, 4),
          DataType.DOUBLE,
          DataType.DATE,
          DataType.TIMESTAMP,
          DataType.TIMESTAMPTZ,
          DataType.UUID,
          DataType.BYTEA);
  private static final List<Column> COLUMNS =
      IntStream.range(0, TYPES.size())
          .mapToObj(
              n ->
                  new Column(
                      ColumnIds.of(n, TYPES.get(n).holdsBytes()),
                      "c" + n,
                      TYPES.get(n),
                      false,
                      null))
          .toList();
  private static final Schema SCHEMA =
      new Schema(COLUMNS, List.of(COLUMNS.get(1).id(), COLUMNS.get(0).id()));
  private static final Scan EVERYTHING = Scan.history(0, Long.MAX_VALUE - 1, SCHEMA.valueIds());

  /** The other columns have been dropped. */
  private static final int[] LIVE = {SCHEMA.valueIds()[0]};

  private final SimDisk disk = new SimDisk(1);
  private final ColdStore store = new FolderStore(disk::mount);

  /** Versions in order, {@code lives} to a key, of which the nth is valid only at delta 2n + 1. */
  private static Batch versions(int rows, int lives, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LongVector numbers = new LongVector(rows);
    BytesVector texts = new BytesVector(rows);
    LongVector from = new LongVector(rows);
    LongVector to = new LongVector(rows);
    for (int row = 0; row < rows; row++) {
      numbers.append(row / lives - 100L);
      texts.append(("k" + row / lives % 7).getBytes(UTF_8));
      from.append(2L * (row % lives) + 1);
      to.append(2L * (row % lives) + 2);
    }
    Batch batch =
        new Batch(
            rows,
            new int[] {ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO},
            new Vector[] {from, SCHEMA.keyCodec().encode(numbers, texts), to});
    for (int id : SCHEMA.valueIds()) {
      batch = batch.with(id, values(SCHEMA.column(id).type(), rows, random));
    }
    return batch;
  }

  private static Vector values(DataType type, int rows, SplittableRandom random) {
    Vector vector = type.newVector(rows);
    int nullPercent = List.of(0, 1, 50, 100).get(random.nextInt(4));
    while (vector.size() < rows) {
      if (random.nextInt(100) < nullPercent) {
        vector.appendNull();
      } else if (vector instanceof BytesVector strings) {
        byte[] bytes = new byte[type.kind() == DataType.Kind.BYTEA ? random.nextInt(9) : 16];
        random.nextBytes(bytes);
        strings.append(bytes);
      } else {
        ((LongVector) vector)
            .append(
                switch (type.kind()) {
                  case BOOLEAN -> random.nextInt(2);
                  case SMALLINT -> (short) random.nextInt();
                  case INTEGER, DATE -> random.nextInt();
                  default -> random.nextLong();
                });
      }
    }
    return vector;
  }

  private List<ColdFile> write(Batch versions, int fileBytes) {
    return write(versions, fileBytes, () -> "f" + disk.files().size());
  }

  /** Writes a file for each group, under the names that a move gives. */
  private List<ColdFile> move(Batch versions, int move, int attempt) {
    ColdName names = new ColdName(SimDisk.CLUSTER, 1, 0);
    SplittableRandom random = new SplittableRandom(disk.files().size());
    return write(versions, 1, () -> names.next(0, new ColdName.Origin(move, attempt), random));
  }

  private List<ColdFile> write(Batch versions, int fileBytes, Supplier<String> names) {
    ColdWriter writer = new ColdWriter(store, SCHEMA, LIVE, 0, names, fileBytes);
    for (int from = 0; from < versions.rows(); from += 3000) {
      writer.add(versions.slice(from, Math.min(versions.rows(), from + 3000)));
    }
    return writer.finish();
  }

  @Test
  void longKeysDoNotSwellAFilesRecordAndAreStillFound() {
    Batch few = versions(3, 1, 1);
    BytesVector texts = new BytesVector(3);
    IntStream.range(0, 3).forEach(n -> texts.append(("k".repeat(4000) + n).getBytes(UTF_8)));
    BytesVector keys = SCHEMA.keyCodec().encode(LongVector.filled(7, 3), texts);

    List<ColdFile> files = write(few.with(ColumnIds.KEY, keys), ColdWriter.FILE_BYTES);

    assertThat(files.getFirst().weight()).isLessThan(400);
    for (int row = 0; row < 3; row++) {
      assertThat(lookUp(new ColdReader(store), files, 1, keys.get(row)).exists()).isTrue();
    }
  }

  @Test
  void aListingIsWorkedOutFromItsFilesThoughOneKeyFillsSeveral() {
    List<ColdFile> files = write(versions(30_000, 13_000, 1), 1);
    Listings.Encoded middle = Listings.encode("list", 1, 0, files.subList(1, files.size() - 1));
    LostListing lost = new LostListing(store, middle.listing(), List.of());
    store.put("stray", new byte[100], 100);
    lost.consider("stray", 0);
    lost.consider("missing", 0);
    files.reversed().forEach(file -> lost.consider(file.name(), 0));
    assertThat(lost.bytes()).hasValue(middle.bytes());

    disk.flipBit(files.get(2).name(), 400);
    LostListing spoiled = new LostListing(store, middle.listing(), List.of());
    files.forEach(file -> spoiled.consider(file.name(), 0));
    assertThat(spoiled.bytes()).isEmpty();
  }

  @Test
  void aListingIsWorkedOutThoughAPieceWasWrittenTwice() {
    Batch versions = versions(20_000, 1, 1);
    List<ColdFile> once = write(versions, 1);
    List<ColdFile> twice = write(versions, 1);
    List<ColdFile> kept =
        IntStream.range(0, once.size()).mapToObj(n -> (n % 2 == 0 ? once : twice).get(n)).toList();
    assertWorkedOut(kept);
  }

  @Test
  void aListingIsWorkedOutThoughAFailedMoveLeftOtherFilesAmongItsOwn() {
    Batch versions = versions(20_000, 1, 1);
    List<ColdFile> files = move(versions, -1, 0);
    move(versions.slice(6000, 7000), 2, 0);
    assertWorkedOut(files);
  }

  @Test
  void aListingIsWorkedOutThoughAnEarlierAttemptCutItsFilesElsewhere() {
    Batch versions = versions(20_000, 1, 1);
    move(versions.slice(6000, 7000), 1, 0);
    assertWorkedOut(move(versions, 1, 1));
  }

  @Test
  void aListingIsWorkedOutThoughEveryFileHasTwins() {
    Batch versions = versions(64, 1, 1);
    List<ColdFile> files = new ArrayList<>();
    for (int row = 0; row < versions.rows(); row++) {
      Batch piece = versions.slice(row, row + 1);
      move(piece, 1, 1);
      move(piece, 2, 0);
      files.addAll(move(piece, 2, 1));
    }
    assertWorkedOut(files);
  }

  @Test
  void aListingOfFormat2IsWorkedOutAsThatReleaseWroteIt() {
    List<ColdFile> files = write(versions(100, 1, 1), 1);
    Listings.Encoded old = Listings.encode(2, "list", 1, 0, files);
    LostListing lost = new LostListing(store, old.listing(), List.of());
    files.forEach(file -> lost.consider(file.name(), 0));
    assertThat(lost.bytes()).hasValue(old.bytes());
  }

  private void assertWorkedOut(List<ColdFile> files) {
    Listings.Encoded listing = Listings.encode("list", 1, 0, files);
    LostListing lost = new LostListing(store, listing.listing(), List.of());
    disk.files().forEach(name -> lost.consider(name, 0));
    assertThat(lost.bytes()).hasValue(listing.bytes());
  }

  private static List<String> lines(BatchCursor versions) {
    List<String> lines = new ArrayList<>();
    versions.forEach(
        batch -> {
          for (int row = 0; row < batch.rows(); row++) {
            lines.add(
                HexFormat.of().formatHex(batch.keys().get(row))
                    + " "
                    + batch.longs(ColumnIds.SYS_TO).get(row)
                    + " "
                    + line(StoredRow.of(batch.longs(ColumnIds.SYS_FROM).get(row), batch, row)));
          }
        });
    return lines;
  }

  private static String line(StoredRow row) {
    return row.sysFrom() + " " + HexFormat.of().formatHex(row.values());
  }

  private static StoredRow lookUp(ColdReader reader, List<ColdFile> files, long delta, byte[] key) {
    StoredRow[] rows = {StoredRow.ABSENT};
    reader.lookUp(files, delta, BytesVector.of(key), rows);
    return rows[0];
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9, 64, 65, 4095, 4096, 4097, 20_000})
  void everyValueOfEveryTypeComesBackAsItWent(int rows) {
    Batch versions = versions(rows, 3, rows);
    List<ColdFile> files = write(versions, 200_000);
    List<String> expected = lines(BatchCursor.of(List.of(versions)));
    assertThat(lines(new ColdReader(store).readBack(files))).isEqualTo(expected);
    assertThat(lines(new ColdReader(store).scan(files, EVERYTHING, 100_000, it -> it, _ -> {})))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9000})
  void aLookupFindsItsVersionEvenWhereAKeySpansGroupsAndFiles(int lives) {
    Batch versions = versions(20_000, lives, lives);
    List<ColdFile> files = write(versions, 1);
    ColdReader reader = new ColdReader(store, new MemoryBudget(1 << 24));
    IntStream.concat(
            new SplittableRandom(lives).ints(50, 0, 20_000), IntStream.of(0, 4095, 4096, 19_999))
        .forEach(
            row -> {
              long delta = versions.longs(ColumnIds.SYS_FROM).get(row);
              byte[] key = versions.keys().get(row);
              assertThat(line(lookUp(reader, files, delta, key)))
                  .isEqualTo(line(StoredRow.of(delta, versions, row)));
              assertThat(lookUp(reader, files, delta + 1, key).exists()).isFalse();
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 9, 300})
  void aLookupOfOneKeyOrOfManyGivesEveryRowAsItWent(int rows) {
    Batch versions = versions(rows, 1, rows);
    versions =
        versions
            .with(ColumnIds.SYS_FROM, LongVector.filled(1, rows))
            .with(ColumnIds.SYS_TO, LongVector.filled(2, rows));
    List<ColdFile> files = write(versions, ColdWriter.FILE_BYTES);
    ColdReader reader = new ColdReader(store, new MemoryBudget(1 << 24));
    StoredRow[] together = new StoredRow[rows];
    Arrays.fill(together, StoredRow.ABSENT);
    reader.lookUp(files, 1, versions.keys(), together);
    for (int row = 0; row < rows; row++) {
      assertThat(line(lookUp(reader, files, 1, versions.keys().get(row))))
          .isEqualTo(line(StoredRow.of(1, versions, row)))
          .isEqualTo(line(together[row]));
    }
  }

  @Test
  void aLookupReadsTheIndexAndOneRowGroup() {
    Batch versions = versions(25 * Batch.ROWS, 1, 5);
    List<ColdFile> files = write(versions, ColdWriter.FILE_BYTES);
    assertThat(lookUp(new ColdReader(store), files, 1, versions.keys().get(50_000)).exists())
        .isTrue();
    assertThat(disk.bytesRead()).isLessThan(disk.usedBytes() / 20);
  }

  @Test
  void aFlippedBitAnywhereFailsTheReadBackAndNeverChangesAnAnswer() {
    List<ColdFile> files = write(versions(10, 2, 1), ColdWriter.FILE_BYTES);
    List<String> whole =
        lines(new ColdReader(store).scan(files, EVERYTHING, 100_000, it -> it, _ -> {}));
    for (long bit = 0; bit < 8L * files.getFirst().bytes(); bit += 7) {
      disk.flipBit("f0", bit);
      assertDamaged(() -> lines(new ColdReader(store).readBack(files)));
      try {
        assertThat(lines(new ColdReader(store).scan(files, EVERYTHING, 100_000, it -> it, _ -> {})))
            .isEqualTo(whole);
      } catch (IsochronException e) {
        assertThat(e.state()).isEqualTo(SqlState.DAMAGED);
      }
      disk.flipBit("f0", bit);
    }
  }

  @Test
  void aShortOrMissingFileIsAnErrorEvenIfItsIndexIsKnown() {
    Batch versions = versions(10_000, 1, 1);
    List<ColdFile> files = write(versions, 1);
    ColdReader reader = new ColdReader(store, new MemoryBudget(1 << 24));
    assertThat(lines(reader.scan(files, EVERYTHING, 100_000, it -> it, _ -> {}))).hasSize(10_000);
    store.put("f1", store.read("f1", 0, 100), 100);
    assertDamaged(() -> lines(reader.scan(files, EVERYTHING, 100_000, it -> it, _ -> {})));
    store.delete("f1");
    assertDamaged(() -> lines(reader.scan(files, EVERYTHING, 100_000, it -> it, _ -> {})));
    assertDamaged(() -> lookUp(reader, files, 1, versions.keys().get(5000)));
  }

  @Test
  void aDroppedColumnIsStoredOnlyWhereItHasAValue() {
    Batch lives =
        versions(3 * Batch.ROWS, 1, 1).project(ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO);
    int dropped = COLUMNS.get(TYPES.indexOf(DataType.BIGINT)).id();
    LongVector late = new LongVector(0);
    late.appendNulls(lives.rows() - 1);
    late.append(7);
    Batch versions = lives.with(dropped, late);
    List<ColdFile> files = write(versions, ColdWriter.FILE_BYTES);

    Extents extents = new Extents(store, files.getFirst());
    FileIndex index = FileIndex.decode(extents.read(files.getFirst().index(), 0));
    assertThat(new GroupReader(extents, index).valueIds()).containsExactly(LIVE[0], dropped);
    assertThat(lines(new ColdReader(store).readBack(files)))
        .isEqualTo(lines(BatchCursor.of(List.of(versions))));
  }

  @Test
  void anOpenScanCountsWhatItHoldsUntilItEnds() {
    List<ColdFile> files = write(versions(3 * Batch.ROWS, 1, 1), 1);
    AtomicLong held = new AtomicLong();
    BatchCursor scan =
        new ColdReader(store).scan(files, EVERYTHING, 100_000, it -> it, held::addAndGet);
    for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
      assertThat(held.get()).isBetween(batch.byteSize(), 2 * batch.byteSize());
    }
    assertThat(held).hasValue(0);
  }

  private static void assertDamaged(Runnable read) {
    assertThat(catchThrowableOfType(IsochronException.class, read::run))
        .extracting(IsochronException::state)
        .isEqualTo(SqlState.DAMAGED);
  }

  @Test
  void theChangesOfOneDeltaAreReadFromTheGroupsThatHaveThem() {
    int rows = 25 * Batch.ROWS;
    // Every group has deltas from the whole span, so the least and greatest tell nothing.
    long[] from = LongStream.range(0, rows).map(row -> 2 * (row * 7919 % rows) + 1).toArray();
    long[] to = LongStream.of(from).map(delta -> delta + 1).toArray();
    Batch versions =
        versions(rows, 1, 1)
            .with(ColumnIds.SYS_FROM, new LongVector(from, rows))
            .with(ColumnIds.SYS_TO, new LongVector(to, rows));
    List<ColdFile> files = write(versions, ColdWriter.FILE_BYTES);
    ColdReader reader = new ColdReader(store, new MemoryBudget(1 << 24));

    for (int row : new int[] {0, 4095, 4096, 50_001, rows - 1}) {
      for (long delta : new long[] {from[row], to[row]}) {
        long before = disk.bytesRead();
        int first = row / Batch.ROWS * Batch.ROWS;
        assertThat(
                lines(
                    reader.scan(
                        files,
                        EVERYTHING.over(delta - 1, delta, true),
                        1 << 20,
                        it -> it,
                        _ -> {})))
            .isEqualTo(lines(BatchCursor.of(List.of(versions.slice(first, first + Batch.ROWS)))));
        assertThat(disk.bytesRead() - before).isLessThan(disk.usedBytes() / 15);
      }
    }
  }
}
