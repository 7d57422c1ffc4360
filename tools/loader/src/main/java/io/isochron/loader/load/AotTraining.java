package io.isochron.loader.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.machine.Step;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Status;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Cores;
import io.isochron.core.run.Done;
import io.isochron.core.run.SystemScheduler;
import io.isochron.core.schema.DataType;
import io.isochron.loader.input.Scratch;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.pgwire.Backend;
import io.isochron.pgwire.Client;
import io.isochron.pgwire.PgServer;
import io.isochron.pgwire.Prepared;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.pgwire.RowSource;
import io.isochron.pgwire.ScramVerifier;
import io.isochron.pgwire.Seats;
import io.isochron.pgwire.Session;
import io.isochron.pgwire.Startup;
import io.isochron.rpc.LookupLoops;
import io.isochron.rpc.Transport;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs a load against a stand-in for a gateway, so that the launcher can have the JVM record its
 * ahead-of-time cache before there is any cluster. The arguments are the command that loads.
 */
public final class AotTraining implements Backend, Session, Prepared {
  private static final List<ResultColumn> COLUMNS =
      List.of(
          new ResultColumn("id", DataType.BIGINT),
          new ResultColumn("note", DataType.varchar(9)),
          new ResultColumn("price", DataType.decimal(9, 2)),
          new ResultColumn("day", DataType.DATE));

  private final String password = UUID.randomUUID().toString();
  private final ScramVerifier verifier = ScramVerifier.of(password);
  private final AtomicLong streams = new AtomicLong();

  private AotTraining() {}

  public static void main(String[] command) throws IOException, InterruptedException {
    AotTraining backend = new AotTraining();
    PgServer.Settings settings =
        new PgServer.Settings(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            false,
            100,
            Duration.ofMinutes(1));
    EventLoopGroup loop = Transport.loops("rehearsal", 1);
    int port =
        PgServer.start(
                settings,
                backend,
                new SystemScheduler(2, _ -> System.exit(1)),
                new Seats(loop, new LookupLoops(1, Cores.UNMANAGED)))
            .address()
            .getPort();

    Path file =
        Files.writeString(
            new Scratch().newFile(),
            "id,note,price,day,sys_op\n"
                + "1234567,a row,1.50,2027-01-01 00:00:00,0\n".repeat(1 << 19));
    Path folder = requireNonNull(file.getParent());
    ConnectionSettings.of(
            Map.of(
                "PGHOST",
                settings.address().getAddress().getHostAddress(),
                "PGPORT",
                String.valueOf(port),
                "PGPASSWORD",
                backend.password,
                ConnectionSettings.SPARED_CORES,
                "0"))
        .write(folder);
    // A cluster's folder has nodes, whose locks a load looks at.
    Path data = Files.createDirectories(folder.resolve("node/data"));
    List<Path> made =
        List.of(
            folder.resolve("env"),
            Files.createFile(data.resolve("lock")),
            data,
            Files.createFile(data.resolveSibling("node.log")),
            folder.resolve("node"));
    FileChannel running = FileChannel.open(data.resolve("lock"), StandardOpenOption.WRITE);
    var _ = running.lock();

    ProcessBuilder load = new ProcessBuilder(new ArrayList<>(List.of(command))).inheritIO();
    load.command().addAll(List.of("load", "rehearsal", file.toString(), "--wait", "1s"));
    load.command().addAll(List.of("--dir", folder.toString()));
    int status = load.start().waitFor();
    running.close();
    for (Path path : made) {
      Files.delete(path);
    }
    System.exit(status);
  }

  @Override
  public CompletableFuture<ScramVerifier> verifier(String user) {
    return CompletableFuture.completedFuture(verifier);
  }

  @Override
  public Session open(Startup startup, ScramVerifier met, Client client) {
    return this;
  }

  @Override
  public CompletableFuture<List<Step>> script(String sql) {
    Result result =
        sql.contains("COPY")
            ? new Result.CopyIn(
                false,
                COLUMNS.size(),
                streams.incrementAndGet(),
                input -> {
                  input.forEach(_ -> {});
                  return 0;
                })
            : new Result.Rows(COLUMNS.subList(0, 1), RowSource.of(1, LongVector.filled(1, 1)));
    return completedFuture(List.of(() -> completedFuture(result)));
  }

  @Override
  public CompletableFuture<Prepared> prepare(String sql, List<@Nullable DataType> declared) {
    return completedFuture(this);
  }

  @Override
  public List<DataType> parameterTypes() {
    return List.of();
  }

  @Override
  public List<ResultColumn> columns() {
    return COLUMNS;
  }

  @Override
  public CompletableFuture<Result> execute(Vector[] parameters) {
    return completedFuture(new Result.Empty());
  }

  @Override
  public CompletableFuture<Done> sync() {
    return completedFuture(Done.DONE);
  }

  @Override
  public Status status() {
    return Status.IDLE;
  }

  @Override
  public Map<String, String> reportedSettings() {
    return Map.of();
  }

  @Override
  public ValueFormat format(DataType type, boolean binary) {
    return ValueFormats.text(type, ZoneOffset.UTC);
  }

  @Override
  public CompletableFuture<IsochronException> fail(IsochronException error) {
    return CompletableFuture.completedFuture(error);
  }

  @Override
  public void cancel() {}

  @Override
  public void close() {}
}
