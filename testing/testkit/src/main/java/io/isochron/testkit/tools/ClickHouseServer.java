package io.isochron.testkit.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;

/** A ClickHouse on its HTTP port, with the user {@code isochron}. */
public final class ClickHouseServer extends RealServer {
  /** Which ClickHouse it is. */
  public enum Build {
    /** Debian's server, which is of 2018. */
    DEBIAN,
    /** Its makers' current engine, chDB, behind a script that takes requests as a server does. */
    EMBEDDED
  }

  private final Build build;
  private final List<String> command;

  /** Starts a server on this port, or on any free one if it is 0. */
  public ClickHouseServer(int port, Build build) throws IOException {
    super(port);
    this.build = build;
    command = build == Build.DEBIAN ? debian() : embedded();
    start();
  }

  private List<String> debian() throws IOException {
    Files.writeString(
        folder.resolve("config.xml"),
        """
      <yandex>
        <listen_host>127.0.0.1</listen_host><http_port>%s</http_port><path>./data/</path>
        <mark_cache_size>268435456</mark_cache_size><timezone>UTC</timezone>
        <logger><level>information</level><console>1</console></logger>
        <profiles><default/></profiles>
        <quotas><default/></quotas>
        <users>
          <isochron>
            <password>%s</password><profile>default</profile><quota>default</quota>
            <networks><ip>127.0.0.1</ip></networks>
          </isochron>
        </users>
      </yandex>
      """
            .formatted(port, password));
    List<String> program =
        DebianPackages.command("clickhouse-server", "usr/sbin/clickhouse-server");
    program.add("--config-file=config.xml");
    return program;
  }

  private List<String> embedded() throws IOException {
    Path node = Tools.find("node", "nodejs");
    Path modules = Tools.nodeModules("chdb", "chdb@3.4.0");
    try (InputStream script = requireNonNull(getClass().getResourceAsStream("chdb-server.js"))) {
      Files.copy(script, folder.resolve("server.js"));
    }
    Files.writeString(folder.resolve("login"), "isochron:" + password);
    return List.of(
        "env",
        "NODE_PATH=" + modules,
        "UV_THREADPOOL_SIZE=16",
        node.toString(),
        "server.js",
        "" + port);
  }

  @Override
  public String url() {
    return "clickhouse://isochron:%s@127.0.0.1:%s/kestrel".formatted(password, port);
  }

  @Override
  protected void initialize() throws IOException {
    Files.createDirectory(folder.resolve("data"));
  }

  @Override
  protected List<String> command() {
    return command;
  }

  @Override
  protected String readyLine() {
    return "Ready for connections";
  }

  /** Some columns of a table's view at a delta, asked for as the manual says. */
  public List<String> read(String table, long delta, String columns) {
    String source =
        build == Build.DEBIAN
            ? "`%s` SETTINGS insert_distributed_timeout = %s".formatted(table, delta)
            : "`%s`(delta = %s)".formatted(table, delta);
    return run("SELECT " + columns + " FROM kestrel." + source);
  }

  /** Runs a statement as its own users would, and returns its rows with tabs between fields. */
  public List<String> run(String sql) {
    return new String(send("", sql.getBytes(UTF_8)), UTF_8).lines().toList();
  }

  /** Runs a short statement that takes or gives any bytes. */
  public byte[] post(String sql, byte[] data) {
    return send("&query=" + URLEncoder.encode(sql, UTF_8).replace("+", "%20"), data);
  }

  private byte[] send(String parameters, byte[] body) {
    try {
      HttpURLConnection request =
          (HttpURLConnection)
              URI.create("http://127.0.0.1:" + port + "/?wait_end_of_query=1" + parameters)
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      request.setRequestProperty(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(("isochron:" + password).getBytes(UTF_8)));
      request.setDoOutput(true);
      request.getOutputStream().write(body);
      boolean failed = request.getResponseCode() != HttpURLConnection.HTTP_OK;
      try (InputStream reply = failed ? request.getErrorStream() : request.getInputStream()) {
        byte[] answer = reply.readAllBytes();
        if (failed) {
          throw new IOException(new String(answer, UTF_8));
        }
        return answer;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Restarts the embedded build with some settings, as XML, in its user's profile. */
  public void restartWithProfile(String settings) throws IOException {
    kill();
    Files.writeString(
        folder.resolve("config.xml"),
        """
        <clickhouse>
          <users_config>config.xml</users_config>
          <profiles><default>%s</default></profiles>
          <users><default><password/><profile>default</profile></default></users>
        </clickhouse>
        """
            .formatted(settings));
    start();
  }
}
