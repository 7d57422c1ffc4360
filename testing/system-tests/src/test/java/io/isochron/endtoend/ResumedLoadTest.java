package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.isochron.loader.input.Dialect;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A load goes on through the other gateway when one fails, under the write that it has. */
class ResumedLoadTest extends OnCluster {
  private static final int FILES = 48;
  private static final int ROWS = 2000;

  /** Each file overwrites half of the one before, so the result shows the order of all. */
  private Load overlappingFiles(String table, Path folder) throws Exception {
    first.run("CREATE TABLE " + table + " (id BIGINT PRIMARY KEY, file INTEGER)");
    List<Path> files = new ArrayList<>();
    for (int file = 0; file < FILES; file++) {
      StringBuilder text = new StringBuilder();
      for (int row = 0; row < ROWS; row++) {
        text.append(file * ROWS / 2 + row).append(',').append(file).append('\n');
      }
      files.add(Files.writeString(folder.resolve(table + file), text));
    }
    return Load.of(table, files);
  }

  private void assertLoadedOnce(String table, long delta) throws SQLException {
    assertThat(
            first.number(
                "SELECT count(*) FROM %s WHERE file = least(id / %d, %d)"
                    .formatted(table, ROWS / 2, FILES - 1)))
        .isEqualTo((FILES + 1) * ROWS / 2);
    assertThat(first.number("SELECT row_count FROM sys.deltas WHERE delta = " + delta))
        .isEqualTo(FILES * ROWS);
  }

  @ParameterizedTest
  @EnumSource
  void aLoadOutlivesAGatewayThatStalls(Load.Packing packing, @TempDir Path folder)
      throws Exception {
    Load load = overlappingFiles("stalled_" + packing, folder).withPacking(packing);
    List<String> notes = new CopyOnWriteArrayList<>();
    try (FaultyGateway gateway =
        new FaultyGateway(cluster.connection(), FaultyGateway.Fault.STALLS, "COPY")) {
      assertLoadedOnce(load.table(), Loader.load(gateway.withSoundOne(), load, notes::add));
      assertThat(notes.isEmpty()).isEqualTo(!gateway.wentWrong());
    }
    assertThat(notes).allMatch(note -> note.startsWith("going on"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOCK", "write_id"})
  void aLoadOutlivesAGatewayThatStallsWhileItOpensTheWrite(String word, @TempDir Path folder)
      throws Exception {
    Load load = overlappingFiles("opening_" + word, folder);
    List<String> notes = new CopyOnWriteArrayList<>();
    try (FaultyGateway gateway =
        new FaultyGateway(cluster.connection(), FaultyGateway.Fault.STALLS, word)) {
      // A load picks its gateway at random.
      while (!gateway.wentWrong()) {
        assertLoadedOnce(load.table(), Loader.load(gateway.withSoundOne(), load, notes::add));
      }
    }
    assertThat(notes).isNotEmpty().allMatch(note -> note.startsWith("going on"));
  }

  @Test
  void packedRowsGetTheirDefaultsAndMeetEveryConstraint(@TempDir Path folder) throws Exception {
    first.run(
        "CREATE TABLE zones (zone INT PRIMARY KEY)",
        "INSERT INTO zones VALUES (1)",
        "CREATE TABLE ruled (n INT GENERATED ALWAYS AS IDENTITY, code TEXT UNIQUE, zone INT NOT NULL REFERENCES zones, kg INT CHECK (kg > 0))");
    Map<String, String> outcomes =
        Map.of("a,1,5", "23505", "b,2,5", "23503", "b,1,0", "23514", "b,,5", "23502");
    outcomes.forEach(
        (row, state) ->
            assertThat(
                    catchThrowableOfType(SQLException.class, () -> loadPacked(folder, row))
                        .getSQLState())
                .isEqualTo(state));

    loadPacked(folder, "b,1,5");
    assertThat(first.rows("SELECT count(DISTINCT n), sum(kg) FROM ruled")).containsExactly("2,6");
  }

  private void loadPacked(Path folder, String row) throws Exception {
    Path file = Files.writeString(folder.resolve("ruled"), "code,zone,kg\na,1,1\n" + row + "\n");
    Loader.load(
        cluster.connection(),
        new Load(
            "ruled",
            List.of(file),
            Dialect.of(true),
            null,
            Duration.ZERO,
            0,
            false,
            0,
            Load.Packing.ALWAYS),
        _ -> {});
  }

  @Test
  void aTryThatAnotherOvertakesDoesNotFailItsLoad(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE overtaken (id BIGINT PRIMARY KEY)");
    Path file = folder.resolve("long.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write("1\n".repeat(5_000_000).getBytes(UTF_8));
    }
    try (FaultyGateway gateway =
        new FaultyGateway(cluster.connection(), FaultyGateway.Fault.HOLDS, "COPY")) {
      FutureTask<Long> loading =
          new FutureTask<>(
              () -> Loader.load(gateway.alone(), Load.of("overtaken", List.of(file)), _ -> {}));
      Thread.ofPlatform().daemon().start(loading);

      List<String> writes = List.of();
      while (writes.isEmpty() && !loading.isDone()) {
        writes = first.rows("SELECT write_id FROM sys.writes WHERE streams > 0");
      }
      assertThat(writes).hasSize(1);
      // As a thawed gateway would.
      second.run(
          "SET write_part = 0",
          "SET write = '" + writes.getFirst() + "'",
          "UPSERT INTO overtaken VALUES (1)");
      gateway.release();
      assertThat(loading.get()).isPositive();
    }
    assertThat(first.rows("TABLE overtaken")).containsExactly("1");
  }

  @Test
  void aLoadOutlivesAGatewayThatIsKilled(@TempDir Path folder) throws Exception {
    Load load = overlappingFiles("killed", folder);
    try (FaultyGateway gateway =
        new FaultyGateway(cluster.connection(), FaultyGateway.Fault.STALLS, "COPY")) {
      FutureTask<Long> loading =
          new FutureTask<>(() -> Loader.load(gateway.withSoundOne(), load, _ -> {}));
      Thread.ofPlatform().daemon().start(loading);
      while (!gateway.wentWrong() && !loading.isDone()) {
        Thread.sleep(1);
      }
      cluster.kill("gateway-2");
      assertLoadedOnce("killed", loading.get());
    } finally {
      cluster.up();
    }
  }
}
