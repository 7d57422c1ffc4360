package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.backup.standby.Snapshots;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.config.ConfigFile;
import io.isochron.core.run.Done;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** {@code backup} and {@code cluster promote}, killed between their steps. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KilledBackupAndPromotionTest extends OnSmallSites {
  private final List<String> acknowledged = new ArrayList<>();
  private int tries;

  @Test
  @Order(1)
  void aBackupThatIsKilledAtEachStepEndsWithEveryRow(@TempDir Path folder) throws Exception {
    Path place = folder.resolve("place");
    String[] backup = {"backup", "--incremental", "--to", place.toString()};
    ProcessBuilder command = Run.builder(cluster.folder(), ".", backup);
    killAt(
        List.of(
            () -> !first.rows("TABLE sys.tags").isEmpty(),
            () -> !first.rows("TABLE sys.consumers").isEmpty(),
            hasFile(place, ".*parquet.*"),
            () -> Snapshots.place(place).isSealed()),
        command);
    killAt(List.of(hasFile(place, "increment.*"), hasFile(place, "increment-[^.]*")), command);
    long last = write();
    assertThat(isochron(cluster, backup).succeeded()).endsWith("delta " + last);
    assertThat(first.rows("TABLE sys.consumers")).hasSize(1);

    String restore =
        "restore --from place --port %d --nodes catalog=1,row=0,column=0"
            .formatted(standby.connection().gateways().getFirst().port());
    Run run = Run.of(folder, "copy", restore.split(" "));
    LocalCluster restored = LocalCluster.open(folder.resolve("copy"));
    try {
      run.succeeded();
      try (Client copy = connect(restored)) {
        assertThat(copy.rowsOfEach(STANDBY_ENGINES, ALL)).isEqualTo(first.rows(ALL));
      }
    } finally {
      restored.down();
    }
  }

  private static Callable<Boolean> hasFile(Path place, String pattern) {
    return () -> {
      try (Stream<Path> files = Files.walk(place)) {
        return files.anyMatch(it -> it.getFileName().toString().matches(pattern));
      } catch (UncheckedIOException | NoSuchFileException renamedOrNotYet) {
        return false;
      }
    };
  }

  @Test
  @Order(2)
  void aPromotionThatIsKilledAtEachStepLosesNoRowAndNeverLeavesTwoWriters() throws Exception {
    first.run("CREATE TABLE taken (id INTEGER PRIMARY KEY) WITH (shards = 1)");
    follow(cluster, standby).succeeded();
    String[] promote = {"cluster", "promote", "--yes"};
    try (Operator old = new Operator(ConfigFile.in(cluster.folder()));
        Operator successor = new Operator(ConfigFile.in(standby.folder()))) {
      for (Callable<Boolean> step :
          List.<Callable<Boolean>>of(
              exists(standby.folder(), "promotion-plan.txt"),
              () -> !takesWrites(old),
              () -> takesWrites(successor))) {
        writeToEither();
        killAt(step, Run.builder(standby.folder(), ".", promote));
        cluster.up();
        standby.up();
      }
    }
    writeToEither();
    isochron(standby, promote).succeeded();
    assertThat(inserts(cluster)).isFalse();
    assertThat(inserts(standby)).isTrue();
    try (Client promoted = connect(standby)) {
      assertThat(promoted.rowsOfEach(STANDBY_ENGINES, "SELECT id FROM taken ORDER BY id"))
          .hasSizeGreaterThan(1)
          .containsAll(acknowledged);
    }
    assertThat(standby.standbyWatcher().primary()).isEmpty();
  }

  private static boolean takesWrites(Operator site) {
    return site.ask(OperatorMethods.SITE, Done.DONE).site().takesWrites();
  }

  /** The old primary goes second, and must take no write once its successor has taken one. */
  private void writeToEither() throws SQLException {
    boolean hasTakenOver = inserts(standby);
    assertThat(inserts(cluster) && hasTakenOver).isFalse();
  }

  private boolean inserts(LocalCluster site) throws SQLException {
    String id = String.valueOf(++tries);
    try (Client client = connect(site)) {
      client.run("INSERT INTO taken VALUES (%s)".formatted(id));
    } catch (SQLException e) {
      // A fence that the killed command had sent may arrive at any moment.
      if (!e.getSQLState().matches("25006|40001|40003|57P01|08006")) {
        throw e;
      }
      return false;
    }
    acknowledged.add(id);
    return true;
  }
}
