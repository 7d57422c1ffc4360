package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.backup.Forger;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Salts;
import io.isochron.catalog.state.Tag;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.rpc.Address;
import io.isochron.testkit.postgres.PostgresPrograms;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sealed tags on a primary, its standby and its backups. Neither site has three families of
 * engines, so no scrub repairs what a test has forged.
 */
class ReceiptsTest extends OnTwoSites {
  private static final String OTHER = "0".repeat(64);

  @TempDir Path folder;

  /** If not 0, every check accepts that history is gone before it. */
  private long accepted;

  @AfterEach
  void acceptNothing() {
    accepted = 0;
  }

  @BeforeAll
  void startStandby() throws Exception {
    follow(cluster, standby).succeeded();
  }

  private String seal(String tag, String clauses) throws SQLException {
    first.run("CREATE TAG %s %s SEALED".formatted(tag, clauses));
    return first.rows("SELECT digest FROM sys.tags WHERE name = ?", tag).getFirst();
  }

  private String verify(String tag, String receipt) {
    return "VERIFY TAG %s DIGEST '%s'".formatted(tag, receipt)
        + (accepted == 0 ? "" : " FROM DELTA " + accepted);
  }

  private Path backUp(String name, String... options) throws Exception {
    Path place = folder.resolve(name);
    isochron(
            cluster,
            Stream.concat(Stream.of("backup", "--to", place.toString()), Stream.of(options))
                .toArray(String[]::new))
        .succeeded();
    return place;
  }

  private Run offline(Path place, String tag, String receipt) throws Exception {
    return Run.alone(
        folder,
        "verify",
        "--from",
        place.toString(),
        "--tag",
        tag,
        "--digest",
        receipt,
        "--from-delta",
        "" + accepted);
  }

  /** The check of the manual, which shares no code with the product. */
  private Run outside(LocalCluster site, String tag, String receipt) throws Exception {
    return python(site, "receipt.py", tag, receipt, "" + accepted);
  }

  private Run python(LocalCluster site, String... arguments) throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(Stream.concat(Stream.of("python3", "-B"), Stream.of(arguments)).toList())
            .directory(Tools.checkout().resolve("docs").toFile())
            .redirectErrorStream(true);
    Address gateway = site.connection().gateways().getFirst();
    command
        .environment()
        .putAll(
            Map.of(
                "PATH",
                PostgresPrograms.folder() + ":" + System.getenv("PATH"),
                "PGHOST",
                gateway.host(),
                "PGPORT",
                "" + gateway.port(),
                "PGDATABASE",
                "isochron",
                "PGUSER",
                "isochron",
                "PGPASSWORD",
                Files.readString(site.folder().resolve("secrets/password")).strip()));
    return Run.of(command);
  }

  /** Gives what VERIFY TAG says, once every engine of both sites and the outside check agree. */
  private List<String> verifyEverywhere(String tag, String receipt, Path... backups)
      throws Exception {
    List<String> rows = first.rowsOfEach(List.of("row", "column"), verify(tag, receipt));
    try (Client follower = connect(standby)) {
      awaitLevel(first, follower);
      assertThat(follower.rows("SELECT digest FROM sys.tags WHERE name = ?", tag))
          .containsExactly(receipt);
      assertThat(follower.rowsOfEach(STANDBY_ENGINES, verify(tag, receipt))).hasSameSizeAs(rows);
    }
    assertThat(outside(cluster, tag, receipt).succeeded()).endsWith("is verified");
    assertThat(outside(standby, tag, receipt).succeeded()).endsWith("is verified");
    for (Path place : backups) {
      assertThat(offline(place, tag, receipt).succeeded()).endsWith("is verified");
    }
    return rows;
  }

  @Test
  void aReceiptHoldsEverywhereThroughMigrationsAndArchiving() throws Exception {
    long created =
        first.commit(
            "CREATE TYPE region AS ENUM ('south', 'north')",
            "CREATE SCHEMA books",
            """
            CREATE TABLE books."In""voices" (region region, id INT, net NUMERIC(12,2), note TEXT, at TIMESTAMPTZ,
              tags TEXT[], doc JSONB, raw BYTEA, rate DOUBLE PRECISION, code CHAR(4), PRIMARY KEY (region, id))""");
    String invoices = "books.\"In\"\"voices\"";
    String fill =
        """
        UPSERT INTO %s (region, id, net, note, at, tags, doc, raw, rate, code)
        SELECT CASE WHEN g %% 2 = 0 THEN 'south' ELSE 'north' END::region, g - 100, g * 1.5, nullif(E'é\\t\\n\\\\' || g, E'é\\t\\n\\\\7'),
          now(), ARRAY['a b', NULL], '{"b": 1.0, "a": []}', '\\x00ff', g / 3.0, 'x' FROM generate_series(%d, %d) g""";
    first.run("SET TimeZone = 'Asia/Tokyo'", fill.formatted(invoices, 1, 6000));
    first.run(
        "CREATE TABLE keyless (n INT)",
        "INSERT INTO keyless VALUES (1), (1), (NULL)",
        "CREATE TABLE idle (id INT PRIMARY KEY)");
    Path chain = backUp("chain", "--incremental");
    long middle = first.commit(fill.formatted(invoices, 5000, 7000));
    first.run("UPDATE %s SET net = net WHERE id %% 4 = 0".formatted(invoices));
    first.run("DELETE FROM %s WHERE id %% 10 = 0".formatted(invoices));
    String tables = "FOR TABLE %s, keyless, idle".formatted(invoices);
    String december = seal("december", tables);
    assertThat(seal("december_again", tables)).isEqualTo(december);

    first.run(
        "ALTER TABLE %s ADD COLUMN due INT DEFAULT 30, DROP COLUMN raw".formatted(invoices),
        "UPDATE %s SET due = 60 WHERE id < 0".formatted(invoices),
        "ALTER TABLE %s ALTER net TYPE NUMERIC(30,3)".formatted(invoices),
        "ALTER TABLE %s RENAME TO bills".formatted(invoices),
        "ALTER TABLE books.bills SET (shards = 4)",
        "DELETE FROM books.bills WHERE id > 6000",
        "RESTORE TABLE books.bills TO DELTA " + middle,
        "ALTER TABLE keyless RENAME TO renamed");
    long last = first.commit("UPDATE books.bills SET note = NULL WHERE id = 3");
    String january = seal("january", "FOR TABLE books.bills, renamed, idle");
    String earlier = seal("earlier", "AS OF DELTA %d FOR TABLE %s".formatted(middle, invoices));
    first.run(
        "DELETE FROM books.bills WHERE id > 50",
        "ALTER TABLE books.bills ARCHIVE HISTORY BEFORE DELTA " + last);
    backUp("chain", "--incremental");
    Path whole = backUp("whole");

    assertThat(verifyEverywhere("january", january, chain, whole))
        .hasSize(3)
        .first()
        .asString()
        .startsWith("books.bills,%d,%d,".formatted(created, last));
    verifyEverywhere("december", december, chain, whole);
    verifyEverywhere("earlier", earlier, chain, whole);
    first.refusal("XX001", verify("december", january));
    assertThat(offline(whole, "december", january).failed()).contains("does not verify");
    assertThat(offline(whole, "march", january).failed()).contains("has no tag");
    outside(cluster, "december", january).failed();
  }

  @Test
  void whatTruncationLeavesStillVerifies() throws Exception {
    first.run("CREATE TABLE aging (id INT PRIMARY KEY, n INT) WITH (shards = 2)");
    List<Long> deltas = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      deltas.add(
          first.commit(
              "UPSERT INTO aging SELECT g, %d FROM generate_series(%1$d, %1$d + 3) g"
                  .formatted(round)));
    }
    first.run("ALTER TABLE aging TRUNCATE HISTORY BEFORE DELTA " + deltas.get(1));
    String receipt = seal("aged", "FOR TABLE aging");
    assertThat(verifyEverywhere("aged", receipt))
        .containsExactly("aging,%d,%d,21".formatted(deltas.get(1), deltas.get(5)));
    first.run("ALTER TABLE aging TRUNCATE HISTORY BEFORE DELTA " + deltas.get(3));
    Path truncated = backUp("truncated");
    for (long tooEarly : List.of(0L, deltas.get(2))) {
      accepted = tooEarly;
      assertThat(
              List.of(
                  first.refusal("72000", verify("aged", receipt)).getMessage(),
                  offline(truncated, "aged", receipt).failed(),
                  outside(cluster, "aged", receipt).failed()))
          .allMatch(it -> it.contains("before delta %d is gone".formatted(deltas.get(3))));
    }
    assertThat(first.rows("SELECT salts FROM sys.receipts WHERE tag_name = 'aged'"))
        .singleElement()
        .asString()
        .doesNotContain("[\"\",");
    accepted = deltas.get(3);
    assertThat(verifyEverywhere("aged", receipt))
        .containsExactly("aging,%d,%d,15".formatted(deltas.get(3), deltas.get(5)));

    first.run("UPDATE aging SET n = -1");
    long last = first.commit("DELETE FROM aging");
    assertThat(
            first
                .refusal("2BP01", "ALTER TABLE aging TRUNCATE HISTORY BEFORE DELTA " + last)
                .getMessage())
        .contains("sealed");
    first.run("ALTER TABLE aging SET (retain_history = '1 deltas', keep_between_tags = false)");
    while (first.number("SELECT oldest_delta FROM sys.tables WHERE table_name = 'aging'")
        <= deltas.get(5)) {
      Thread.sleep(100);
    }
    String later = seal("emptied", "FOR TABLE aging");
    Path whole = backUp("whole");
    accepted = deltas.get(5);
    assertThat(verifyEverywhere("aged", receipt, whole))
        .containsExactly("aging,%d,%1$d,9".formatted(deltas.get(5)));
    accepted = last;
    verifyEverywhere("emptied", later, whole);
  }

  @Test
  void theOutsideCheckTakesNoPartOfARowForItsSalt() throws Exception {
    first.run("CREATE TABLE salted (id INT PRIMARY KEY)", "INSERT INTO salted VALUES (1)");
    String receipt = seal("salted", "FOR TABLE salted");
    // As a server would answer that moves a row's first bytes to its salt. The leaf stays the same.
    String lying =
        """
        import sys, receipt
        honest, moved = receipt.versions, int(sys.argv[1])
        def versions(span, first):
            for ended, written, row in honest(span, first):
                leaf = "0" * ((span.through - span.after).bit_length() + 6)
                span.salts = {leaf: receipt.salt(span, 0, 0) + row[:moved]}
                yield ended, written, row[moved:]
        receipt.versions = versions
        receipt.main(*sys.argv[2:])
        """;
    assertThat(python(cluster, "-c", lying, "0", "salted", receipt).succeeded())
        .endsWith("is verified");
    assertThat(python(cluster, "-c", lying, "1", "salted", receipt).failed())
        .contains("a salt of another length");
  }

  @Test
  void badInputAndMissingRightsChangeNothing() throws Exception {
    first.run(
        "CREATE TABLE guarded (id INT PRIMARY KEY) WITH (shards = 1)",
        "INSERT INTO guarded VALUES (1)",
        "CREATE TAG plain FOR TABLE guarded",
        "CREATE ROLE clerk",
        "CREATE ROLE sealer SUPERUSER",
        "SET ROLE sealer");
    String receipt = seal("closed", "FOR TABLE guarded");
    first.run("RESET ROLE", "DROP ROLE sealer");
    String before =
        "SELECT count(*), (SELECT count(*) FROM sys.tags), read_delta() FROM sys.events";
    List<String> unchanged = first.rows(before);
    assertThat(first.refusal("42501", "DROP TAG closed").getMessage()).contains("sealed");
    first.refusal("42710", "CREATE TAG closed SEALED");
    first.refusal("2BP01", "DROP TABLE guarded PURGE");
    first.refusal("22023", verify("closed", "9f3a"));
    first.refusal("42704", verify("missing", receipt));
    first.refusal("55000", verify("plain", receipt));
    first.refusal("XX001", verify("closed", OTHER));
    first.refusal("42601", "VERIFY TAG closed");
    first.refusal("42601", verify("closed", receipt) + " FROM DELTA");
    first.refusal("22023", "CREATE TAG future AS OF DELTA 999999999 SEALED");
    first.run("BEGIN", "INSERT INTO guarded VALUES (2)");
    first.refusal("25001", "CREATE TAG own FOR TABLE guarded SEALED");
    first.run(
        "ROLLBACK",
        "BEGIN",
        "CREATE TAG undone SEALED FOR TABLE guarded",
        "ROLLBACK",
        "SET ROLE clerk");
    first.refusal("42501", "CREATE TAG mine FOR TABLE guarded SEALED");
    first.refusal("42501", "CREATE TAG mine SEALED");
    first.refusal("42501", verify("closed", receipt));
    first.run("RESET ROLE");
    try (Client follower = connect(standby)) {
      follower.refusal("25006", "CREATE TAG there SEALED");
    }
    assertThat(first.rows(before)).isEqualTo(unchanged);

    first.run("GRANT AUDIT ON guarded TO clerk", "SET ROLE clerk");
    assertThat(first.rows(verify("closed", receipt.toUpperCase(Locale.ROOT)))).hasSize(1);
    assertThat(first.rows("SELECT name, digest FROM sys.tags"))
        .containsExactly("closed," + receipt, "plain,null");
    assertThat(first.rows("SELECT salts FROM sys.receipts")).isEmpty();
  }

  /** Four deltas. The second writes a row that the third replaces, and one that stays. */
  private List<Long> fillLedger(String table) throws SQLException {
    first.run(
        "CREATE TABLE %s (id INT PRIMARY KEY, n BIGINT, note TEXT) WITH (shards = 1)"
            .formatted(table));
    List<Long> deltas = new ArrayList<>();
    for (int id : List.of(10, 20, 21, 30)) {
      deltas.add(
          first.commit(
              "UPSERT INTO %s SELECT g, read_delta() + 1, md5(g || ' of %d') FROM generate_series(%2$d, %2$d + 1) g"
                  .formatted(table, id)));
    }
    return deltas;
  }

  private static UnaryOperator<Batch> changing(
      long written, boolean isEnded, long last, int column, long value) {
    return batch -> {
      LongVector from = batch.longs(ColumnIds.SYS_FROM);
      LongVector to = batch.longs(ColumnIds.SYS_TO);
      long[] values = Arrays.copyOf(batch.longs(column).values(), batch.rows());
      Arrays.setAll(
          values,
          row ->
              from.get(row) == written && (to.get(row) <= last) == isEnded ? value : values[row]);
      return batch.with(column, new LongVector(values, values.length));
    };
  }

  private interface Forgery {
    void commit(Forger forger) throws IOException;
  }

  @Test
  void aBackupThatIsForgedWithFittingChecksumsFailsAtTheDeltaThatWasChanged() throws Exception {
    List<Long> deltas = fillLedger("ledger");
    long changed = deltas.get(1);
    long last = deltas.getLast();
    String receipt = seal("ledger", "FOR TABLE ledger");
    first.run("ALTER TABLE ledger ARCHIVE HISTORY BEFORE DELTA " + last);
    Path whole = backUp("whole");
    int n = ColumnIds.of(1, false);
    String named = "delta %d is the first".formatted(changed);
    Map<Forgery, String> forgeries = new LinkedHashMap<>();
    forgeries.put(it -> it.changeVersions("ledger", changing(changed, false, last, n, 7)), named);
    forgeries.put(
        it -> it.changeVersions("ledger", changing(changed, false, last, ColumnIds.SYS_FROM, last)),
        named);
    forgeries.put(
        it -> it.changeVersions("ledger", changing(changed, false, last, ColumnIds.SYS_TO, last)),
        "delta %d is the first".formatted(last));
    forgeries.put(
        it ->
            it.changeVersions(
                "ledger",
                rows ->
                    rows.filter(
                        row ->
                            rows.longs(ColumnIds.SYS_FROM).get(row) != changed
                                || rows.longs(ColumnIds.SYS_TO).get(row) <= last)),
        named);
    forgeries.put(
        it ->
            it.changeDeltas(
                d ->
                    d.delta() != changed
                        ? d
                        : new DeltaRecord(
                            d.delta(),
                            d.committedAt(),
                            d.write(),
                            d.label(),
                            "clerk",
                            d.tables(),
                            d.rowCount(),
                            d.fingerprint(),
                            d.kind(),
                            d.actors())),
        named);
    forgeries.put(
        it ->
            it.changeState(
                state -> {
                  Map<String, Tag> tags = new TreeMap<>(state.tags());
                  Tag tag = state.tag("ledger");
                  tags.put("ledger", tag.withSalts(List.of(Salts.NONE)));
                  return state.withDefinitions(
                      state.lastDelta(), state.tables(), tags, state.views(), state);
                }),
        "are gone");
    forgeries.put(it -> it.changeVersions("ledger", changing(changed, true, last, n, 7)), named);
    Path forged = whole;
    for (var forgery : forgeries.entrySet()) {
      forged = Files.createTempDirectory(folder, "forged");
      try (Stream<Path> files = Files.list(whole)) {
        for (Path file : files.toList()) {
          Files.copy(file, forged.resolve(file.getFileName()));
        }
      }
      forgery.getKey().commit(new Forger(forged));
      assertThat(offline(forged, "ledger", receipt).failed()).contains(forgery.getValue());
    }
    offline(whole, "ledger", receipt).succeeded();

    // The last forgery is of a cold file, which a restore puts in the store and in the catalog.
    int port = cluster.connection().gateways().getFirst().port() + 45;
    Run restore =
        Run.of(
            folder,
            "restored",
            "restore",
            "--from",
            forged.toString(),
            "--port",
            "" + port,
            "--nodes",
            "catalog=1,gateway=1,row=1,column=1,memory=0,analytic=0");
    assertThat(LocalCluster.existsIn(folder.resolve("restored"))).as(restore.output()).isTrue();
    LocalCluster restored = LocalCluster.open(folder.resolve("restored"));
    try (Client copy = new Client(restored.connection().connect(0))) {
      assertThat(copy.rows("CHECK TABLE ledger AS OF DELTA " + changed))
          .allMatch(it -> it.endsWith(",t"));
      assertThat(copy.refusal("XX001", verify("ledger", receipt)).getMessage()).contains(named);
      assertThat(outside(restored, "ledger", receipt).failed()).contains("at delta " + changed);
    } finally {
      restored.down();
    }
  }

  @Test
  void aValueThatIsChangedInAnEnginesFileFailsThoughItsBlocksChecksumFits() throws Exception {
    List<Long> deltas = fillLedger("journal");
    String receipt = seal("journal", "FOR TABLE journal");
    String note = first.rows("SELECT note FROM journal WHERE id = 20").getFirst();
    String named =
        "delta %d is the first that differs, for \"journal\" in engine row"
            .formatted(deltas.get(1));
    String copy =
        first.number("SELECT table_id FROM sys.tables WHERE table_name = 'journal'") + "-0";
    // Only changes that are too large for its log make a copy write its files soon.
    first.run(
        "INSERT INTO journal SELECT g, g, md5(g || '') FROM generate_series(100, 20000) g",
        "SELECT await_applied(last_commit_delta())");
    awaitNoStages("row-1");
    cluster.stop("row-1");
    assertThat(forgeBlocks(cluster.dataFolder("row-1"), copy, note.getBytes(UTF_8))).isPositive();
    cluster.start("row-1");
    first.run("SET engine = 'row'");
    assertThat(first.rows("SELECT note FROM journal WHERE id = 20"))
        .hasSize(1)
        .doesNotContain(note);
    first.run("SET engine = 'column'");
    assertThat(first.rows(verify("journal", receipt))).hasSize(1);
    first.run("RESET engine");
    assertThat(first.refusal("XX001", verify("journal", receipt)).getMessage()).contains(named);
    assertThat(first.refusal("XX001", "CREATE TAG doubtful FOR TABLE journal SEALED").getMessage())
        .contains("disagree");
  }

  /** Changes a text wherever a copy's blocks hold it, and returns how many do. */
  private static int forgeBlocks(Path data, String copy, byte[] text) throws IOException {
    int forged = 0;
    try (Stream<Path> all = Files.walk(data)) {
      for (Path file :
          all.filter(
                  it ->
                      it.getParent().getFileName().toString().startsWith(copy)
                          && it.toString().endsWith(".data"))
              .toList()) {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        String chars = new String(bytes.array(), StandardCharsets.ISO_8859_1);
        for (int block = 0; block < bytes.limit(); block += bytes.getInt(block) + 8) {
          int end = block + 4 + bytes.getInt(block);
          int at = chars.indexOf(new String(text, UTF_8), block, end);
          if (at >= 0) {
            bytes.put(at, (byte) 'z');
            CRC32C crc = new CRC32C();
            crc.update(bytes.array(), block, end - block);
            bytes.putInt(end, (int) crc.getValue() ^ block);
            forged++;
          }
        }
        Files.write(file, bytes.array());
      }
    }
    return forged;
  }
}
