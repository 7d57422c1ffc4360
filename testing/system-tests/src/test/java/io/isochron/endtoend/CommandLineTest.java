package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.FreePorts;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands as a user runs them, against a small cluster of real processes. */
@Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommandLineTest {
  @TempDir static Path folder;

  private static Run isochron(String... arguments) throws Exception {
    return Run.of(folder, "db", arguments);
  }

  /** Runs a script in which {@code "$@"} is the command. */
  private static Run inScript(String script, String... arguments) throws Exception {
    return Run.within(List.of("bash", "-c", script, "bash"), folder, "db", arguments);
  }

  private static String sql(String statement) throws Exception {
    return isochron("sql", "-c", statement).succeeded();
  }

  private static String rows(String table) throws Exception {
    return sql("COPY (SELECT * FROM " + table + " ORDER BY id) TO STDOUT (FORMAT csv)");
  }

  private static void table(String name) throws Exception {
    sql("CREATE TABLE " + name + " (id INTEGER PRIMARY KEY, note TEXT) WITH (engines = 'column')");
  }

  private static String file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "", ".csv"), text).toString();
  }

  private static LocalCluster cluster() {
    return LocalCluster.open(folder.resolve("db"));
  }

  @BeforeAll
  static void up() throws Exception {
    isochron(
            "cluster",
            "up",
            "--port",
            String.valueOf(FreePorts.claim()),
            "--nodes",
            "catalog=1,row=0,memory=0,analytic=0")
        .succeeded();
  }

  @AfterAll
  static void down() throws Exception {
    isochron("cluster", "down").succeeded();
    assertThat(cluster().pids()).isEmpty();
  }

  @Test
  void theLaterFileWins() throws Exception {
    table("ordered");
    Path zipped = folder.resolve("last.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(zipped))) {
      out.write("note,id,sys_op\nlast,1,0\n,2,1\n".getBytes(UTF_8));
    }
    List<String> load = new ArrayList<>(List.of("load", "ordered", file("")));
    for (int i = 0; i < 20; i++) {
      load.add(file("id,note\n1,n%d\n2,n%1$d\n3,n%1$d\n".formatted(i)));
    }
    load.add(zipped.toString());
    assertThat(isochron(load.toArray(String[]::new)).succeeded()).matches("delta [0-9]+");
    assertThat(rows("ordered")).isEqualTo("1,last\n3,n19");
    assertThat(isochron("status").succeeded()).contains("gateway-2", "ordered", "votes");
  }

  @Test
  void aLabelCommitsOnceAndOnlyForOneInput() throws Exception {
    table("labelled");
    String[] load = {"load", "labelled", file("1,a\n"), "--no-header", "--label", "it's one"};
    String first = isochron(load).succeeded();
    assertThat(isochron(load).succeeded()).contains("nothing was loaded").endsWith(first);
    load[2] = file("1,b\n");
    assertThat(isochron(load).failed()).contains(first, "other input");
    assertThat(rows("labelled")).isEqualTo("1,a");
  }

  @Test
  void anArgumentThatTheLocaleCannotReadIsRefused() throws Exception {
    table("garbled");
    String[] load = {"load", "garbled", file("1,a\n"), "--no-header"};
    assertThat(inScript("LC_ALL=C \"$@\" --label $'Troms\\xc3\\xb8'", load).failed())
        .contains("locale");
    String upsert = "\"$@\" -c $'UPSERT INTO garbled VALUES (1, \\'%s\\')'";
    assertThat(inScript("LC_ALL=C.UTF-8 " + upsert.formatted("\\xf8"), "sql").failed())
        .contains("locale");
    assertThat(rows("garbled")).isEmpty();
    inScript("LC_ALL=C.UTF-8 " + upsert.formatted("\\xef\\xbf\\xbd"), "sql").succeeded();
  }

  @Test
  void anExportToAnOpenDescriptorKeepsWhatItsFileHeld() throws Exception {
    table("ledger");
    sql("UPSERT INTO ledger VALUES (1, 'a')");
    Path ledger = Files.writeString(folder.resolve("ledger.csv"), "old\n");
    String script =
        """
        set -e
        { "$@" /dev/stdout; echo later; } >>ledger.csv
        "$@" /dev/fd/5 5>>ledger.csv
        "$@" /proc/self/fd/1 | cat >>ledger.csv
        """;
    inScript(script, "export", "ledger").succeeded();
    inScript("\"$@\" /dev/fd/5 5<ledger.csv", "export", "ledger").failed();
    assertThat(Files.readString(ledger))
        .isEqualTo("old\n%1$slater\n%1$s%1$s".formatted("id,note\n1,a\n"));
  }

  @Test
  void aLineThatWouldEndACopyIsARowLikeAnyOther() throws Exception {
    table("marked");
    assertThat(isochron("load", "marked", file("id,note\n1,a\n\\.\n2,b\n")).failed())
        .contains("line 3");
    assertThat(rows("marked")).isEmpty();

    sql("CREATE TABLE words (id TEXT PRIMARY KEY) WITH (engines = 'column')");
    isochron("load", "words", file("id\na\n\\.\nb\n")).succeeded();
    assertThat(rows("words")).isEqualTo("\"\\.\"\na\nb");
  }

  @Test
  void oneBadFileSavesNothing() throws Exception {
    table("spoilt");
    String good = file("1,a\n".repeat(1_000_000));
    String bad = file("2,b\nthree,c\n");
    assertThat(isochron("load", "spoilt", good, bad, "--no-header").failed())
        .contains(bad, "22P02", "line 2")
        .doesNotContain("trying again");
    assertThat(
            isochron("load", "spoilt", good, "missing.csv", "--no-header", "--wait", "1min")
                .failed())
        .contains("missing.csv");
    assertThat(rows("spoilt")).isEmpty();
  }

  @Test
  void aLoadGoesRoundADeadGatewayAndUpStartsItAgain() throws Exception {
    table("rerouted");
    cluster().kill("gateway-1");
    isochron("load", "rerouted", file("1,a\n"), file("2,b\n"), "--no-header").succeeded();
    isochron("load", "rerouted", file("2,b\n"), "--no-header", "--pack=always").succeeded();
    Map<String, Long> survivors = cluster().pids();
    isochron("cluster", "up").succeeded();
    assertThat(cluster().pids()).containsAllEntriesOf(survivors).containsKey("gateway-1");
    assertThat(rows("rerouted")).isEqualTo("1,a\n2,b");
  }

  @Test
  void nodesAreReplacedAndTheCatalogRecoveredWithoutLosingARow() throws Exception {
    table("moved");
    sql("UPSERT INTO moved VALUES (1, 'a'), (2, 'b')");
    assertThat(isochron("cluster", "add", "column").succeeded()).isEqualTo("added column-3");
    isochron("cluster", "remove", "column-1").succeeded();
    isochron("cluster", "add", "catalog").succeeded();
    isochron("cluster", "remove", "catalog-1").succeeded();
    isochron("cluster", "add", "catalog").succeeded();
    cluster().kill("catalog-2");
    while (isochron("cluster", "recover").failed().contains("has a leader")) {}
    assertThat(isochron("status").failed()).containsPattern("catalog-2 .* it does not answer");
    assertThat(isochron("cluster", "recover", "--yes").succeeded())
        .contains("from the log of catalog-3");
    assertThat(cluster().pids())
        .containsOnlyKeys("catalog-3", "gateway-1", "gateway-2", "column-2", "column-3");
    assertThat(rows("moved")).isEqualTo("1,a\n2,b");

    assertThat(isochron("cluster", "remove", "catalog-2").succeeded())
        .endsWith("removed catalog-2");
    assertThat(
            sql("COPY (SELECT kind, object FROM sys.events WHERE kind LIKE '%node' ORDER BY event LIMIT 6) TO STDOUT (FORMAT csv)")
                .lines())
        .startsWith("add_node,column-3", "retire_node,column-1", "remove_node,column-1")
        .contains("remove_node,catalog-1");
    assertThat(sql("SELECT detail FROM sys.events WHERE kind = 'recover'"))
        .containsPattern("the numbers between deltas [0-9]+ and [0-9]+ are skipped");
  }

  @Test
  void aWorkingClusterIsNeitherFormedAgainNorRecovered() throws Exception {
    assertThat(isochron("cluster", "bootstrap").failed()).contains("only once");
    assertThat(isochron("cluster", "recover", "--yes").failed()).contains("needs no recovery");
  }
}
