package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.client.ConnectionSettings;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.CopyPace;
import io.isochron.console.health.Metric;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Metrics and readiness as a scraper meets them, and the console in a real browser. */
class MonitoringTest extends OnCluster {
  private static final String SLOW = "analytic-1";
  private static final String IN_FAST_ENGINES = " WITH (engines = 'row,column,memory')";

  private record Page(int status, String text) {}

  private Browser browser;

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    // The slow node must come back to its copies, however long it takes to start.
    CopyPace patient = new CopyPace(0, 0, 900, 0);
    return new ClusterConfig(usual.tls(), usual.cold(), patient, usual.nodes())
        .with(usual.node(SLOW).withApplyRowsPerSecond(1));
  }

  @BeforeAll
  void startBrowser(@TempDir Path home) throws IOException {
    browser = new Browser(home);
  }

  @AfterAll
  void stopBrowser() {
    browser.close();
  }

  @Test
  void nothingIsToldWithoutTheRightCredential() throws IOException {
    for (String node : cluster.config().names()) {
      for (String path : List.of("/metrics", "/ready")) {
        assertThat(get(node, path, "").status).isEqualTo(401);
        assertThat(get(node, path, password()).status).isEqualTo(401);
      }
    }
    assertThat(get("gateway-1", "/api/overview", "").status).isEqualTo(401);
    assertThat(get("gateway-1", "/api/overview", token()).status).isEqualTo(401);
    assertThat(get("gateway-1", "/Console.class", token()).status).isEqualTo(404);
    assertThat(get("row-1", "/", token()).status).isEqualTo(404);
  }

  @Test
  void aGatewayCountsItsRowsReadsAndErrors() throws Exception {
    second.run("CREATE TABLE counted (id INTEGER PRIMARY KEY)" + IN_FAST_ENGINES);
    second.run("UPSERT INTO counted VALUES (1), (2), (3)");
    for (int id = 0; id < 5; id++) {
      second.rows("SELECT * FROM counted WHERE id = ?", id);
    }
    second.refusal("22012", "SELECT 1 / 0");

    assertThat(get("gateway-2", "/metrics", token()).text.lines())
        .contains(
            "isochron_rows_received_total 3.0",
            "isochron_point_read_seconds_count 5",
            "isochron_errors_total{sqlstate=\"22012\"} 1.0");
    while (first.number(
            "SELECT coalesce(sum(point_reads), 0) FROM sys.traffic WHERE gateway = 'gateway-2'")
        < 5) {
      Thread.sleep(100);
    }
  }

  @Test
  void everyMetricIsGivenAndDocumentedAndTheAlertsUseNoOther() throws IOException {
    StringBuilder given = new StringBuilder();
    for (String node : List.of("catalog-1", "catalog-2", "catalog-3", "gateway-1", "row-1")) {
      given.append(get(node, "/metrics", token()).text);
    }
    Path docs = Tools.checkout().resolve("docs");

    for (Metric metric : Metric.values()) {
      assertThat(given).contains("\n" + metric.fullName());
      assertThat(Files.readString(docs.resolve("monitoring.md"))).contains(metric.fullName());
    }
    assertThat(
            Pattern.compile("(isochron|process)_\\w+")
                .matcher(Files.readString(docs.resolve("alerts.yml")))
                .results()
                .map(MatchResult::group))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(given).containsPattern("\n" + name + "[ {]"));
  }

  @Test
  void anEngineIsSeenToStopHalfwayAndToCatchUp() throws Exception {
    String marks = "#map td[data-engine=analytic] i";
    first.run("CREATE TABLE shipments (id INTEGER PRIMARY KEY)");
    signIn("isochron", password());
    browser.type("#filter", "shipments");
    first.run("UPSERT INTO shipments SELECT g FROM generate_series(1, 6400) g");

    browser.awaitText("#headline", "behind, by");
    browser.awaitText("#nodes", "apply_rows_per_second holds it to 1 rows a second");
    assertThat(
            first.rows(
                "SELECT name FROM sys.nodes WHERE trouble LIKE '%copies are behind%apply_rows%'"))
        .containsExactly(SLOW);
    assertThat(first.rows("SELECT name FROM sys.nodes WHERE votes AND trouble IS NULL ORDER BY 1"))
        .containsExactly("catalog-1", "catalog-2", "catalog-3");
    cluster.kill(SLOW);
    browser.awaitText("#headline", SLOW + " is down");
    browser.await("the other node's half", () -> browser.count(marks + ".current") == 32);
    assertThat(browser.count(marks + ".stranded")).isBetween(24L, 32L);
    browser.pointAt(marks + ".stranded");
    browser.awaitText("#tip", SLOW + ": down, was behind");
    browser.photograph(Path.of("target", "console.png"));

    cluster.start(SLOW);
    cluster.awaitServing(SLOW);
    browser.await(
        "the node to tell why it is not ready",
        () -> readiness().text.contains("Copies are behind"));
    assertThat(readiness().status).isEqualTo(503);
    assertThat(readiness().text).contains("\"shipments\"", "apply_rows_per_second");

    cluster.kill(SLOW);
    cluster.configure(SLOW, node -> node.withApplyRowsPerSecond(0));
    cluster.start(SLOW);
    browser.await("all shards", () -> browser.count(marks + ".current") == 64);
    // Other tests may be filling this machine's disk, which the headline then says instead.
    browser.await(
        "a headline with no word of nodes or copies",
        () ->
            String.valueOf(browser.text("#headline")).matches("(Every node is up|The disk of).*"));
    assertThat(readiness()).isEqualTo(new Page(200, "ready\n"));
    first.run("SELECT report_feed('shipments', 'a bad file')");
    browser.awaitText("#headline", "The feed of shipments has stopped: a bad file");
  }

  @Test
  void theDisksThatFillFirstAreShown() throws Exception {
    signIn("isochron", password());
    browser.awaitText("#disks", " the last ");
  }

  @Test
  void namesAndLabelsStayText() throws Exception {
    String markup = "<img src=x><b>&amp;</b>";
    first.run("CREATE TABLE \"" + markup + "\" (id INTEGER PRIMARY KEY)" + IN_FAST_ENGINES);
    first.run(
        "BEGIN",
        "SET LOCAL label = 'a " + markup + "'",
        "UPSERT INTO \"" + markup + "\" VALUES (1)",
        "SELECT write_id()");

    signIn("isochron", password());

    browser.awaitText("#map", markup);
    browser.awaitText("#writes", "a " + markup);
    first.run("COMMIT");
    browser.awaitText("#deltas", "a " + markup);
    assertThat(browser.count("main img, tbody b")).isZero();
  }

  @Test
  void aUserSeesWhatSqlShowsThemUntilTheyAreDropped() throws Exception {
    first.run(
        "CREATE TABLE rates (id INTEGER PRIMARY KEY)" + IN_FAST_ENGINES,
        "CREATE TABLE salaries (id INTEGER PRIMARY KEY)" + IN_FAST_ENGINES,
        "CREATE USER \"dispatch & co\" PASSWORD 'pä ss+word=1'",
        "GRANT SELECT ON rates TO \"dispatch & co\"");
    submit("dispatch & co", "wrong");
    browser.awaitText("#refusal", "password authentication failed");

    signIn("dispatch & co", "pä ss+word=1");

    assertThat(browser.text("body")).contains("rates").doesNotContain("salaries");
    first.run("REVOKE SELECT ON rates FROM \"dispatch & co\"");
    browser.awaitText("#map-note", "no table that you may see");
    first.run("DROP USER \"dispatch & co\"");
    browser.awaitText("#refusal", "Your session has ended");
  }

  private void signIn(String user, String password) throws InterruptedException {
    submit(user, password);
    browser.awaitText("#user", user);
  }

  private void submit(String user, String password) throws InterruptedException {
    browser.open(ConnectionSettings.read(cluster.folder()).variables().get("ISOCHRON_CONSOLE"));
    if (!browser.text("#logout").isEmpty()) {
      browser.click("#logout");
    }
    browser.awaitText("#login", "Sign in");
    browser.type("[name=user]", user);
    browser.type("[name=password]", password);
    browser.click("#login button");
  }

  private String password() {
    return ConfigFile.in(cluster.folder()).secrets().password();
  }

  private String token() {
    return ConfigFile.in(cluster.folder()).secrets().monitorToken();
  }

  private Page readiness() {
    return get(SLOW, "/ready", token());
  }

  private Page get(String node, String path, String bearer) {
    URI page = URI.create("http://" + cluster.config().node(node).http().address() + path);
    try {
      HttpURLConnection connection =
          (HttpURLConnection) page.toURL().openConnection(Proxy.NO_PROXY);
      connection.setRequestProperty("Authorization", "Bearer " + bearer);
      int status = connection.getResponseCode();
      try (var body = status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
        return new Page(status, new String(body.readAllBytes(), UTF_8));
      }
    } catch (IOException e) {
      throw new AssertionError("cannot get " + page, e);
    }
  }
}
