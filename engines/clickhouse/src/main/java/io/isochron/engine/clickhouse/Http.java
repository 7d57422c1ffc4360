package io.isochron.engine.clickhouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.server.ServerUrl;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests to the server, each of which ends in time. Reads never queue behind writes. */
final class Http implements AutoCloseable {
  /** For a statement that reads a few rows. */
  static final Duration BRIEF = Duration.ofSeconds(30);

  /** For a statement that may go through a whole shard. */
  static final Duration LONG = Duration.ofSeconds(60);

  private static final Duration CONNECT_PATIENCE = Duration.ofSeconds(5);
  private static final int USUAL_PORT = 8123;
  private static final int USUAL_TLS_PORT = 8443;
  private static final int MOST_AT_ONCE = 16;

  /** A client sends on one thread, which feeds about eight of a server's. */
  private static final int SENDERS = 4;

  /** Smaller requests all go through the first client, whose connections thus stay open. */
  private static final int LARGE_BYTES = 1 << 20;

  /** The server keeps its reply until the statement has ended, so an error shows in the status. */
  private static final String SETTINGS = "wait_end_of_query=1&buffer_size=67108864&max_threads=1";

  /** Each of these is turned off, in a server that has it. */
  private static final List<String> UNWANTED =
      List.of(
          "async_insert",
          "use_query_cache",
          "optimize_on_insert",
          "enable_optimize_predicate_expression",
          "extremes",
          "limit",
          "offset");

  private static final Logger LOG = LoggerFactory.getLogger(Http.class);
  private static final Pattern ABORTED = Pattern.compile("Code: (236|388)\\b");
  private static final Pattern UNKNOWN_SETTING = Pattern.compile("Code: 115\\b");
  private static final Pattern CODE = Pattern.compile("Code: (\\d{1,4})");

  /** A missing column, table, database or file, or data that fails a check. */
  private static final Set<Integer> LOSSES = Set.of(8, 10, 16, 40, 47, 60, 81, 107, 226, 246, 271);

  private final List<HttpClient> clients = Stream.generate(Http::newClient).limit(SENDERS).toList();
  private final AtomicInteger largeRequests = new AtomicInteger();
  private final Semaphore reads = new Semaphore(MOST_AT_ONCE, true);
  private final Semaphore writes = new Semaphore(MOST_AT_ONCE, true);
  private final String server;
  private final String address;
  private final String login;

  /** Null until the server has been asked which it has, and again after any trouble. */
  private volatile @Nullable String settings;

  Http(ServerUrl url, boolean encrypted) {
    server = url.toString();
    int port = url.port() >= 0 ? url.port() : encrypted ? USUAL_TLS_PORT : USUAL_PORT;
    address = (encrypted ? "https://" : "http://") + url.host() + ":" + port + "/?";
    String user = requireNonNullElse(url.user(), "default");
    String password = requireNonNullElse(url.password(), "");
    login = "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
  }

  private static HttpClient newClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .executor(Runnable::run) // Each hop to another thread waits for a core.
        .proxy(HttpClient.Builder.NO_PROXY)
        .connectTimeout(CONNECT_PATIENCE)
        .build();
  }

  /** The columns of a query's answer, which must have these types. */
  Vector[] query(String sql, List<WireType> types, Duration patience) {
    return Block.read(read(settings(), text(sql + " FORMAT Native"), patience), types);
  }

  /** The answer to a query for one column of text. */
  List<String> texts(String sql) {
    return texts(query(sql, List.of(WireType.STRING), BRIEF));
  }

  private static List<String> texts(Vector[] answer) {
    BytesVector texts = (BytesVector) answer[0];
    return IntStream.range(0, texts.size()).mapToObj(i -> new String(texts.get(i), UTF_8)).toList();
  }

  /** The first field of each row of an answer, if those are plain words. */
  List<String> firstFields(String sql) {
    return rows(sql).stream().map(List::getFirst).toList();
  }

  /** The same for all fields. */
  List<List<String>> rows(String sql) {
    byte[] reply = read(settings(), text(sql + " FORMAT TSV"), BRIEF);
    return new String(reply, UTF_8).lines().map(line -> List.of(line.split("\t", -1))).toList();
  }

  void execute(String sql) {
    send(writes, settings(), text(sql), LONG);
  }

  /** The same, but it is no error if the server calls the work off. */
  void executeUnlessAborted(String sql) {
    try {
      execute(sql);
    } catch (IsochronException e) {
      if (!ABORTED.matcher(String.valueOf(e.getMessage())).find()) {
        throw e;
      }
      LOG.debug("{}", e.getMessage());
    }
  }

  /** As {@link #execute}, for a statement that grows with a table's shards and columns. */
  void executeLarge(String sql) {
    String limits =
        "&max_query_size=100000000&max_ast_elements=100000000&max_expanded_ast_elements=100000000";
    send(writes, settings() + limits, text(sql), LONG);
  }

  /** The server takes the rows whole or not at all, as one part. */
  void insert(String table, Block... blocks) {
    String sql = "INSERT INTO %s (%s) FORMAT Native".formatted(table, blocks[0].names());
    String query = "&query=" + URLEncoder.encode(sql, UTF_8).replace("+", "%20");
    send(writes, settings() + query, Block.body(List.of(blocks)), LONG);
  }

  /** No limit in the user's profile may cut an answer short, whichever ones this server has. */
  private String settings() {
    String known = settings;
    if (known == null) {
      String sql =
          """
          SELECT arrayStringConcat(groupArray(concat('&', name, if(name IN (%1$s), '=0', '=throw'))))
          FROM system.settings WHERE name IN (%1$s) OR name LIKE '%%overflow_mode%%' FORMAT Native
          """
              .formatted(UNWANTED.stream().map(Sql::literal).collect(Collectors.joining(", ")));
      byte[] reply = readUncached(SETTINGS + "&read_overflow_mode=throw", sql);
      String forced = String.join("", texts(Block.read(reply, List.of(WireType.STRING))));
      if (forced.isEmpty()) {
        throw SqlState.NODE_UNREACHABLE.error(
            server + ": its user's profile hides rows of every answer; remove its offset");
      }
      known = SETTINGS + forced;
      settings = known;
    }
    return known;
  }

  /** A query of a system table fails under the query cache, which an old server does not have. */
  private byte[] readUncached(String parameters, String sql) {
    try {
      return read(parameters + "&use_query_cache=0", text(sql), BRIEF);
    } catch (IsochronException e) {
      if (!UNKNOWN_SETTING.matcher(String.valueOf(e.getMessage())).find()) {
        throw e;
      }
      return read(parameters, text(sql), BRIEF);
    }
  }

  private static BodyPublisher text(String sql) {
    return BodyPublishers.ofString(sql);
  }

  /** Tries twice, since the server may have just closed the idle connection that a read gets. */
  private byte[] read(String parameters, BodyPublisher body, Duration patience) {
    try {
      return send(reads, parameters, body, patience);
    } catch (IsochronException e) {
      if (!(e.getCause() instanceof ExecutionException failed)
          || failed.getCause() instanceof ConnectException) {
        throw e;
      }
      return send(reads, parameters, body, patience);
    }
  }

  private byte[] send(Semaphore turns, String parameters, BodyPublisher body, Duration patience) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(address + parameters))
            .header("Authorization", login)
            .POST(body)
            .build();
    int sender = body.contentLength() < LARGE_BYTES ? 0 : largeRequests.getAndIncrement();
    HttpClient client = clients.get(Math.floorMod(sender, SENDERS));
    turns.acquireUninterruptibly();
    Future<HttpResponse<byte[]>> reply = null;
    try {
      reply = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
      HttpResponse<byte[]> response = reply.get(patience.toNanos(), TimeUnit.NANOSECONDS);
      if (response.statusCode() != 200) {
        throw explain(new String(response.body(), UTF_8));
      }
      return response.body();
    } catch (ExecutionException e) {
      throw unreachable("the connection failed: " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw unreachable("no answer in " + patience.toSeconds() + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw unreachable("the wait was interrupted", e);
    } finally {
      if (reply != null) {
        reply.cancel(true);
      }
      turns.release();
    }
  }

  private IsochronException unreachable(String reason, Exception cause) {
    settings = null;
    return SqlState.NODE_UNREACHABLE.error(server + ": " + reason, cause);
  }

  /** An error may go on to quote its statement, and with that the keys of rows. */
  private IsochronException explain(String reply) {
    Matcher code = CODE.matcher(reply);
    boolean isLoss = code.find() && LOSSES.contains(Integer.parseInt(code.group(1)));
    if (!isLoss) {
      settings = null;
    }
    String reason = reply.strip().split("\\R|, e\\.what|[Ii]n scope|while processing query", 2)[0];
    return (isLoss ? SqlState.DAMAGED : SqlState.NODE_UNREACHABLE)
        .error("%s: %.300s".formatted(server, reason));
  }

  @Override
  public void close() {
    clients.forEach(HttpClient::shutdownNow);
  }
}
