package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.copy.CopyIn;

/**
 * The views of {@code sys} show how far a write has got, how large a table is, and a stopped feed.
 */
class LoadProgressTest extends GatewayTest {
  private void await(String query, String wanted) throws Exception {
    while (!two.run(query).equals(wanted)) {
      Thread.sleep(20);
    }
  }

  @Test
  void aWriteShowsItsRowsItsPhaseAndWhatItWaitsFor() throws Exception {
    String standing = "SELECT row_count, phase, waiting_on FROM sys.writes WHERE tables = '#'";
    one.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 3), (4, 'd', 4)");
    await(standing, "2,idle,client");
    String write = one.run("SELECT write_id()");
    Sql sender = part(write, 1);
    CopyIn copy = sender.copies().copyIn(sender.copyStatement("id, name, n"));
    byte[] rows = "5,e,5\n".repeat(500_000).getBytes(UTF_8);
    copy.writeToCopy(rows, 0, rows.length);
    copy.flushCopy();
    await(
        "SELECT row_count > 2, phase, waiting_on FROM sys.writes WHERE tables = '#'",
        "t,receiving,client");
    copy.endCopy();
    await(standing, "500002,idle,client");
    one.run("SELECT prepare_write()");
    await(standing, "500002,prepared,client");
  }

  @Test
  void soDoesOneThatWaitsForATableOrForItsCommit() throws Exception {
    one.run("CREATE TABLE #b (id INT PRIMARY KEY)");
    Sql holder = open(1, "");
    String held = holder.run("BEGIN; LOCK TABLE #b; SELECT write_id()");
    String standing =
        "SELECT phase, waiting_on FROM sys.writes WHERE tables LIKE '#%' AND write_id <> " + held;
    List<String> seen = new CopyOnWriteArrayList<>();
    SmallCluster.CATALOGS
        .getFirst()
        .intercept(
            command -> {
              if (command instanceof Command.CommitRows) {
                assertThatNoException().isThrownBy(() -> seen.add(two.run(standing)));
              }
              return command;
            });
    FutureTask<String> writing =
        new FutureTask<>(
            () ->
                one.run(
                    "BEGIN; SET LOCAL lock_timeout = '1min'; DELETE FROM # WHERE id = 1; LOCK TABLE #b; COMMIT"));
    Thread.ofPlatform().start(writing);
    await(standing, "idle,write " + held + ", which holds " + table + "b");
    holder.run("ROLLBACK");
    writing.get();
    assertThat(seen).containsExactly("committing,catalog");
  }

  /** So few rows reach an engine's files only after about 100 s. */
  @Test
  @Timeout(300)
  void aTableShowsItsCommittedRowsAndItsBytes() throws Exception {
    String rows = "SELECT row_count FROM sys.tables WHERE table_name = '#'";
    assertThat(one.run(rows)).isEqualTo("2");
    one.run(
        "INSERT INTO # SELECT i, md5(i::text), i FROM generate_series(3, 20000) i; DELETE FROM # WHERE id = 1");
    assertThat(one.run("BEGIN; DELETE FROM # WHERE id = 2; " + rows)).isEqualTo("19999");
    await("SELECT hot_bytes > 20000 * 16 FROM sys.tables WHERE table_name = '#'", "t");
  }

  @Test
  void aFeedThatSaysItHasStoppedOrThatIsOverdueIsATrouble() throws Exception {
    String troubles = "SELECT kind, trouble FROM sys.troubles WHERE subject = '#'";
    one.run("ALTER TABLE # SET (expect_every = '1 hour')");
    assertThat(two.run(troubles)).isEmpty();
    Sql feed = open(0, "");
    feed.run("SELECT report_feed('#', 'a bad file')");
    await(troubles, "feed,The feed of " + table + " has stopped: a bad file");
    feed.connection().close();
    await(troubles, "");

    one.refuses(SqlState.INVALID_PARAMETER, "ALTER TABLE # SET (expect_every = '5 deltas')");
    one.run("ALTER TABLE # SET (expect_every = '1ms')");
    await(
        "SELECT trouble LIKE '%overdue%delta "
            + loaded
            + "%' FROM sys.troubles WHERE subject = '#'",
        "t");
    one.run("ALTER TABLE # RESET (expect_every)");
    assertThat(two.run(troubles)).isEmpty();
  }
}
