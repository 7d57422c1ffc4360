package io.isochron.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.disk.WriteBackDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerEngine;
import io.isochron.engine.server.ServerUrl;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a cluster's folders has the original's URL, and must leave its server alone. */
class CopiedClusterTest {
  private static final CopyId ID = new CopyId(1, 0);
  private static final long SECRETS = 1;
  private static final long COPIED_SECRETS = 2;
  private static PostgresServer server;

  private final UUID cluster = UUID.randomUUID();
  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    server = new PostgresServer(0, List.of());
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void fillAndCopy() throws IOException {
    try (ServerEngine engine = open("original", SECRETS)) {
      addRows(engine, 10);
    }
    copyTo("copy");
  }

  @Test
  void aCopyNeitherChangesNorDropsWhatTheOriginalHas() {
    try (ServerEngine copy = open("copy", COPIED_SECRETS)) {
      assertThatThrownBy(() -> addRows(copy, 20)).hasMessageContaining("belongs to the original");
      copy.drop(ID);
      assertThatThrownBy(copy::sweep).hasMessageContaining("belongs to the original");
    }
    assertThat(rows("original", SECRETS)).isEqualTo(10);
  }

  /** A snapshot of whole disks keeps the identity of each folder, which this stands in for. */
  private ServerEngine openSnapshot(String name) throws IOException {
    Disk snapshot = disk(name);
    snapshot.list().stream().filter(it -> it.startsWith("home.")).forEach(snapshot::delete);
    Files.createFile(
        folder.resolve(name).resolve("home.%x.%x".formatted(snapshot.identity(), SECRETS)));
    return open(name, SECRETS);
  }

  @Test
  void theOriginalNeverServesWhatASnapshotWroteFirst() throws IOException {
    try (ServerEngine copy = openSnapshot("copy")) {
      addRows(copy, 20);
    }
    try (ServerEngine original = open("original", SECRETS)) {
      rebuildWith(original, 5);
    }
    assertThat(rows("original", SECRETS)).isEqualTo(5);
    assertThat(rows("copy", SECRETS)).isEqualTo(20);
  }

  @Test
  void aSnapshotOfARunningNodeNeitherServesNorChangesWhatThatWroteSince() throws IOException {
    try (ServerEngine original = open("original", SECRETS)) {
      addRows(original, 15);
      copyTo("live");
      try (ServerEngine snapshot = openSnapshot("live");
          Copy stale = snapshot.open(ID)) {
        addRows(original, 20);

        assertThatThrownBy(() -> NumberedRows.apply(stale, NumberedRows.upserts(LongStream.of(99))))
            .isInstanceOf(IsochronException.class);
        rebuildWith(snapshot, 5);
      }
      addRows(original, 30);
    }
    assertThat(rows("live", SECRETS)).isEqualTo(5);
    assertThat(rows("original", SECRETS)).isEqualTo(30);
  }

  @Test
  void aSnapshotLeavesTheRowsOfAnOriginalThatHasRunIdleSince() throws IOException {
    sweep("original", SECRETS);
    writeInSnapshot();
    assertThatCode(() -> assertThat(rows("original", SECRETS)).isEqualTo(10))
        .doesNotThrowAnyException();
  }

  /** Until the original runs again, its snapshot is just like a disk that was moved. */
  @Test
  void anOriginalThatASnapshotHasReplacedServesNoneOfItsRows() throws IOException {
    writeInSnapshot();
    try (ServerEngine original = open("original", SECRETS)) {
      rebuildWith(original, 5);
    }
    assertThat(rows("copy", SECRETS)).isEqualTo(20);
  }

  @Test
  void aCopyThatWasLastWrittenBeforeARecoveryIsStillOwnInLaterRuns() {
    try (ServerEngine recovered = open("original", SECRETS)) {
      recovered.disownEarlierStates();
    }
    sweep("original", SECRETS);
    assertThat(rows("original", SECRETS)).isEqualTo(10);
  }

  /** The release of format 4 forgets runs in a recovery too, and makes no note of that. */
  @Test
  void aCopyIsStillOwnAfterARecoveryUnderTheEarlierRelease() {
    Disk disk = disk("original");
    List<String> earlierRuns =
        disk.list().stream().filter(it -> it.matches("writer\\.\\d+\\.\\w+")).toList();
    assertThat(earlierRuns).isNotEmpty();
    sweep("original", SECRETS);
    earlierRuns.forEach(disk::delete);

    sweep("original", SECRETS);
    assertThat(rows("original", SECRETS)).isEqualTo(10);
  }

  private void writeInSnapshot() throws IOException {
    try (ServerEngine snapshot = openSnapshot("copy")) {
      snapshot.drop(ID);
      addRows(snapshot, 20);
      snapshot.sweep();
    }
  }

  @Test
  void aRunningNodeNeverTakesOnWhatASnapshotWroteAsTheServerWasSetBack() throws IOException {
    try (ServerEngine original = open("original", SECRETS);
        Copy running = original.open(ID)) {
      writeInSnapshotBesideTheSharedToken();
      assertThatThrownBy(() -> NumberedRows.apply(running, NumberedRows.upserts(LongStream.of(99))))
          .isInstanceOf(IsochronException.class);
      rebuildWith(original, 5);
    }
    assertThat(rows("original", SECRETS)).isEqualTo(5);
  }

  @Test
  void aNodeThatStartsNeverTakesOnWhatASnapshotWroteAsTheServerWasSetBack() throws IOException {
    writeInSnapshotBesideTheSharedToken();
    assertThatThrownBy(() -> rows("original", SECRETS)).isInstanceOf(IsochronException.class);
  }

  /** As if the server was set back just before the write, and the snapshot died just after it. */
  private void writeInSnapshotBesideTheSharedToken() throws IOException {
    try (Server bare = client(namespace());
        ServerEngine snapshot = openSnapshot("copy")) {
      String shared = bare.writer().orElseThrow();
      addRows(snapshot, 20);
      assertThat(bare.replaceWriter(bare.writer().orElseThrow(), shared)).isTrue();
    }
  }

  @Test
  void aServerThatWasSetBackIsStillTheNodesOwn() throws SQLException {
    backUpServer();
    try (ServerEngine original = open("original", SECRETS)) {
      addRows(original, 20);
      setServerBack();
      addRows(original, 30);
    }
    assertThat(rows("original", SECRETS)).isEqualTo(30);
    setServerBack();
    assertThat(rows("original", SECRETS)).isEqualTo(10);
  }

  @Test
  void soIsOneWhoseTokenAloneWasSetBack() {
    try (Server bare = client(namespace());
        ServerEngine original = open("original", SECRETS)) {
      String earlier = bare.writer().orElseThrow();
      addRows(original, 20);
      assertThat(bare.replaceWriter(bare.writer().orElseThrow(), earlier)).isTrue();
      addRows(original, 30);
      assertThat(bare.writer().orElseThrow()).isNotEqualTo(earlier);
    }
    assertThat(rows("original", SECRETS)).isEqualTo(30);
  }

  @Test
  void aServerThatLostItsTokenIsNotTakenForTheNodesOwn() throws Exception {
    try (ServerEngine snapshot = openSnapshot("copy")) {
      addRows(snapshot, 20);
    }
    execute("DROP TABLE %s.writer");
    try (ServerEngine original = open("original", SECRETS)) {
      rebuildWith(original, 5);
    }
    assertThat(rows("original", SECRETS)).isEqualTo(5);
  }

  @Test
  void aServerThatLostEverythingKeepsItsNamespace() throws SQLException {
    String before = namespace();
    execute("DROP SCHEMA %s CASCADE");
    try (ServerEngine original = open("original", SECRETS)) {
      rebuildWith(original, 5);
    }
    assertThat(rows("original", SECRETS)).isEqualTo(5);
    assertThat(namespace()).isEqualTo(before);
  }

  @Test
  void theOriginalNeverServesWhatASnapshotWroteInAServerThatWasSetBack() throws Exception {
    backUpServer();
    try (ServerEngine original = open("original", SECRETS)) {
      addRows(original, 11);
      addRows(original, 12);
    }
    setServerBack();
    try (ServerEngine snapshot = openSnapshot("copy")) {
      addRows(snapshot, 20);
    }
    try (ServerEngine original = open("original", SECRETS)) {
      rebuildWith(original, 5);
    }
    assertThat(rows("copy", SECRETS)).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesACopyThatWasOpenAllTheWhile(boolean byKey) throws Exception {
    backUpServer();
    try (ServerEngine original = open("original", SECRETS);
        Copy running = original.open(ID)) {
      NumberedRows.apply(running, NumberedRows.upserts(LongStream.of(99)));
      setServerBack();
      try (ServerEngine snapshot = openSnapshot("copy")) {
        addRows(snapshot, 20);
      }
      long delta = running.applied();
      assertThatThrownBy(
              byKey
                  ? () -> NumberedRows.writers(running, delta, 99)
                  : () -> NumberedRows.count(running, Scan.at(delta)))
          .hasMessageContaining("another copy of this node's disk");
    }
  }

  @Test
  void aSnapshotNeverServesWhatTheOriginalWroteAgainInAServerThatWasSetBack() throws Exception {
    backUpServer();
    try (ServerEngine original = open("original", SECRETS)) {
      addRows(original, 20);
      setServerBack();
      addRows(original, 20);
    }
    try (ServerEngine snapshot = openSnapshot("copy")) {
      rebuildWith(snapshot, 5);
    }
    assertThat(rows("original", SECRETS)).isEqualTo(20);
  }

  @Test
  void aServerThatReturnsToBeforeARecoveryIsNotTheNodesOwn() throws SQLException {
    backUpServer();
    try (ServerEngine recovered = open("original", SECRETS)) {
      recovered.disownEarlierStates();
    }
    assertThat(rows("original", SECRETS)).isEqualTo(10);
    setServerBack();
    try (ServerEngine original = open("original", SECRETS)) {
      rebuildWith(original, 5);
    }
  }

  private void backUpServer() throws SQLException {
    execute("CREATE SCHEMA %s_backup");
    forEachTable("CREATE TABLE %1$s_backup.TABLE_NAME AS TABLE %1$s.TABLE_NAME");
  }

  private void setServerBack() throws SQLException {
    forEachTable(
        "TRUNCATE %1$s.TABLE_NAME; INSERT INTO %1$s.TABLE_NAME TABLE %1$s_backup.TABLE_NAME");
  }

  private void forEachTable(String statement) throws SQLException {
    execute(
        "DO $$ DECLARE t text; BEGIN FOR t IN SELECT tablename FROM pg_tables WHERE schemaname = '%1$s'"
            + " LOOP EXECUTE replace('"
            + statement
            + "', 'TABLE_NAME', t); END LOOP; END $$");
  }

  /** Runs SQL in which the format's one argument is the original's schema. */
  private void execute(String format) throws SQLException {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(format.formatted(namespace()));
    }
  }

  private String namespace() {
    return disk("original").list().stream()
        .filter(it -> it.startsWith("namespace."))
        .findAny()
        .orElseThrow()
        .substring("namespace.".length());
  }

  /** Does what a host does with a copy that turns out to be lost. */
  private static void rebuildWith(ServerEngine engine, int rows) {
    assertThatThrownBy(() -> engine.open(ID))
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DAMAGED));
    engine.drop(ID);
    addRows(engine, rows);
    engine.sweep();
  }

  @Test
  void aCopyWhoseDataFolderIsEmptiedGetsANamespaceOfItsOwn() {
    try (ServerEngine emptied = open("emptied", COPIED_SECRETS)) {
      emptied.sweep();
      addRows(emptied, 20);
    }
    assertThat(rows("original", SECRETS)).isEqualTo(10);
  }

  @Test
  void theOriginalClearsItsNamespaceOnceItsDataFolderIsEmptied() {
    try (ServerEngine emptied = open("emptied", SECRETS)) {
      emptied.sweep();
    }
    assertThatThrownBy(() -> rows("original", SECRETS)).hasMessageContaining("does not exist");
  }

  @Test
  void aNodeKeepsItsServerWhenOneOfItsTwoFoldersIsReplaced() {
    assertThat(rows("copy", SECRETS)).isEqualTo(10);
    assertThat(rows("copy", COPIED_SECRETS)).isEqualTo(10);
  }

  @Test
  void anOperatorCanSayThatAFolderWasMoved() {
    Disk moved = disk("copy");
    moved.list().stream().filter(name -> name.startsWith("home.")).forEach(moved::delete);
    assertThat(rows("copy", COPIED_SECRETS)).isEqualTo(10);
  }

  @Test
  void aFolderOfFormatOneKeepsItsNamespace() {
    Server client = client(ServerEngine.namespace(cluster, "postgres-1"));
    try (ServerEngine engine = new ServerEngine(client, disk("old"))) {
      addRows(engine, 30);
    }
    assertThat(rows("old", SECRETS)).isEqualTo(30);
  }

  @Test
  void onlyTheOriginalClearsTheNamespaceOfFormatOneOnceItsDataFolderIsEmptied() {
    Server client = client(ServerEngine.namespace(cluster, "postgres-1"));
    try (ServerEngine engine = new ServerEngine(client, disk("old"))) {
      addRows(engine, 30);
    }
    sweep("old", SECRETS);

    sweep("emptied in a copy", COPIED_SECRETS);
    assertThat(rows("old", SECRETS)).isEqualTo(30);
    sweep("emptied", SECRETS);
    assertThatThrownBy(() -> rows("old", SECRETS)).hasMessageContaining("does not exist");
  }

  private void sweep(String name, long secrets) {
    try (ServerEngine engine = open(name, secrets)) {
      engine.sweep();
    }
  }

  @Test
  void aCopyOfAFolderOfFormatOneIsKnownByItsFilesTimes() throws IOException {
    Server client = client(ServerEngine.namespace(cluster, "postgres-1"));
    try (ServerEngine engine = new ServerEngine(client, disk("old"))) {
      addRows(engine, 30);
    }
    Path claim = folder.resolve("old").resolve(ID.toString());
    Files.setLastModifiedTime(claim, FileTime.from(Instant.EPOCH));
    FileTime born = Files.readAttributes(claim, BasicFileAttributes.class).creationTime();
    assumeTrue(born.toMillis() > 0, "this file system does not say when a file was made");

    assertThatThrownBy(() -> rows("old", SECRETS)).hasMessageContaining("home.0.0");
    disk("old").delete("home.0.0");
    assertThat(rows("old", SECRETS)).isEqualTo(30);
  }

  private void copyTo(String name) throws IOException {
    Path target = Files.createDirectory(folder.resolve(name));
    for (String file : disk("original").list()) {
      Files.copy(folder.resolve("original").resolve(file), target.resolve(file));
    }
  }

  private long rows(String name, long secrets) {
    try (ServerEngine engine = open(name, secrets);
        Copy copy = engine.open(ID)) {
      return NumberedRows.count(copy, Scan.at(copy.applied()));
    }
  }

  private static void addRows(ServerEngine engine, int rows) {
    try (Copy copy = engine.open(ID)) {
      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, rows)));
    }
  }

  private ServerEngine open(String name, long secrets) {
    Disk disk = WriteBackDisk.over(disk(name), 1 << 20);
    return ServerEngine.ofNode(CopiedClusterTest::client, disk, "postgres-1", secrets);
  }

  private Disk disk(String name) {
    return new LocalDisk(folder.resolve(name), cluster);
  }

  private static Server client(String namespace) {
    return new PostgresProvider().client(ServerUrl.parse(server.url()), namespace);
  }
}
