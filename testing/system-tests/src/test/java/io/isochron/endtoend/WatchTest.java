package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Node;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code load --watch} as real processes, which are killed. */
class WatchTest extends OnCluster {
  private static final int FILES = 40;
  private static final int ROWS = 2000;

  private final Deque<Process> watchers = new ArrayDeque<>();

  @AfterEach
  void stopWatchers() {
    watchers.forEach(watcher -> watcher.destroyForcibly().onExit().join());
    watchers.clear();
  }

  private void startWatcher(Path root, String table, String... options) throws IOException {
    String dir = cluster.folder().toString();
    Stream<String> usual = Stream.of("load", table, "--watch", "in", "--label", table);
    watchers.add(
        Run.builder(root, dir, Stream.concat(usual, Stream.of(options)).toArray(String[]::new))
            .redirectOutput(Redirect.appendTo(root.resolve("log").toFile()))
            .start());
  }

  private static void deliver(Path root, String name, String text) throws IOException {
    Path file = Files.writeString(root.resolve("new"), text);
    Files.move(file, root.resolve("in").resolve(name));
  }

  /** For what may arrive while no loader listens. */
  private static void mark(Path root, String name) throws IOException {
    Files.createFile(root.resolve("in").resolve(name + ".done"));
  }

  private static void awaitNote(Path root, String words) throws Exception {
    while (!Files.readString(root.resolve("log")).contains(words)) {
      Thread.sleep(20);
    }
  }

  private void await(Path root, String name) throws Exception {
    while (Files.notExists(root.resolve("in").resolve(name))) {
      assertThat(watchers).as(Files.readString(root.resolve("log"))).allMatch(Process::isAlive);
      Thread.sleep(2);
    }
  }

  @Test
  void eachFileIsOneDeltaInOrderThoughLoadersAndAGatewayAreKilled(@TempDir Path root)
      throws Exception {
    long seed = Long.getLong("seed", new Random().nextLong());
    System.out.println("-Dseed=" + seed);
    Random random = new Random(seed);
    first.run("CREATE TABLE fed (id INT PRIMARY KEY, file INT)");
    Files.createDirectory(root.resolve("in"));
    startWatcher(root, "fed");
    startWatcher(root, "fed");
    String gateway = cluster.config().withRole(Node.GATEWAY).get(1).name();
    for (int file = 100; file < 100 + FILES; file++) {
      String ending = "," + file + "\n";
      deliver(
          root,
          file + ".csv",
          IntStream.range(0, ROWS)
              .mapToObj(id -> id + ending)
              .collect(Collectors.joining("", "id,file\n", "")));
      mark(root, file + ".csv");
      if (file % 8 == 7) {
        await(root, "_loaded/" + (file - 2) + ".csv");
        Thread.sleep(random.nextInt(60));
        if (file == 119) {
          cluster.kill(gateway);
        } else {
          stopWatchers();
          startWatcher(root, "fed");
          startWatcher(root, "fed");
        }
      }
    }
    await(root, "_loaded/" + (99 + FILES) + ".csv");
    cluster.start(gateway);
    cluster.awaitServing(gateway);

    assertThat(
            first.rows(
                "SELECT label, row_count FROM sys.deltas WHERE label LIKE 'fed/%' ORDER BY delta"))
        .containsExactlyElementsOf(
            IntStream.range(100, 100 + FILES).mapToObj(n -> "fed/" + n + ".csv," + ROWS).toList());
    assertThat(first.rows("SELECT file, count(*) FROM fed FOR SYSTEM_TIME ALL GROUP BY 1"))
        .hasSize(FILES)
        .allMatch(row -> row.endsWith("," + ROWS));
  }

  @Test
  void aLoaderThatStandsByVouchesForRenamesAndAnOptionForTheRest(@TempDir Path root)
      throws Exception {
    first.run("CREATE TABLE handed (id INT PRIMARY KEY, note TEXT)");
    Files.createDirectory(root.resolve("in"));
    Files.writeString(root.resolve("in/1.csv"), "id\n1\n");
    startWatcher(root, "handed");
    awaitNote(root, "1.csv waits");
    startWatcher(root, "handed");
    awaitNote(root, "stands by");
    watchers.removeFirst().destroyForcibly();
    Path part = Files.createDirectories(root.resolve("job/id=2")).resolve("part.csv");
    Files.writeString(part, "note\nfrom a folder\n");
    Files.move(root.resolve("job"), root.resolve("in/2"));
    mark(root, "1.csv");
    await(root, "_loaded/2");

    stopWatchers();
    deliver(root, "3.csv", "id\n3\n");
    startWatcher(root, "handed", "--assume-whole");
    await(root, "_loaded/3.csv");
    assertThat(first.rows("SELECT id FROM handed")).containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void aBadFileIsSetAsideAndLaterOnesWaitForItsMending(@TempDir Path root) throws Exception {
    Files.createDirectory(root.resolve("in"));
    assertThat(Run.of(root, cluster.folder().toString(), "load", "held", "--watch", "in").failed())
        .contains("42P01");
    first.run("CREATE TABLE held (id INT PRIMARY KEY, fee INT)");
    deliver(root, "1.csv", "id,fee\n1,1\n");
    deliver(root, "2.csv", "id,fee\n2,2\n1,two\n");
    deliver(root, "3.csv", "id,fee\n1,3\n");
    startWatcher(root, "held");
    awaitNote(root, "create the empty file in/1.csv.done");
    assertThat(first.rows("TABLE held")).isEmpty();
    for (String name : List.of("1.csv", "2.csv", "3.csv")) {
      mark(root, name);
    }
    awaitNote(root, "files wait behind");
    assertThat(root.resolve("in/_failed/2.csv.error")).content().contains("line 3, column fee");
    assertThat(first.rows("TABLE held")).containsExactly("1,1");

    deliver(root, "2.csv", "id,fee\n2,2\n1,2\n");
    await(root, "_loaded/3.csv");
    assertThat(first.rows("TABLE held")).containsExactlyInAnyOrder("1,3", "2,2");
  }
}
