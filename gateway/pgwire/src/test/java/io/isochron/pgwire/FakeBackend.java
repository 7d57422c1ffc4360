package io.isochron.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A backend with a tiny language: {@code echo $1}, {@code count N}, {@code sleep}, {@code fail},
 * {@code doom} (its commit fails), {@code load}, {@code stall}, {@code unload N}, {@code bug
 * PLACE}, BEGIN and COMMIT.
 */
final class FakeBackend implements Backend {
  static final String USER = "ada";
  static final String PASSWORD = "correct horse";
  private static final ScramVerifier VERIFIER = ScramVerifier.of(PASSWORD);
  private static final List<ResultColumn> NUMBER = List.of(new ResultColumn("n", DataType.BIGINT));

  final CompletableFuture<Startup> startup = new CompletableFuture<>();
  final CompletableFuture<Done> closed = new CompletableFuture<>();
  final CompletableFuture<Done> sourceClosed = new CompletableFuture<>();
  final CompletableFuture<Done> sleeping = new CompletableFuture<>();
  final CompletableFuture<Done> unstall = new CompletableFuture<>();
  final AtomicLong rowsMade = new AtomicLong();
  final List<String> threads = new CopyOnWriteArrayList<>();
  final CompletableFuture<Client> connected = new CompletableFuture<>();
  final AtomicLong cancels = new AtomicLong();
  final CompletableFuture<Done> awaitingClient = new CompletableFuture<>();
  volatile Function<IsochronException, CompletableFuture<IsochronException>> rollingBack =
      CompletableFuture::completedFuture;

  @Override
  public CompletableFuture<ScramVerifier> verifier(String user) {
    return CompletableFuture.completedFuture(
        user.equals(USER) ? VERIFIER : ScramVerifier.decoy(user, PASSWORD));
  }

  @Override
  public Session open(Startup opened, ScramVerifier met, Client client) {
    startup.complete(opened);
    connected.complete(client);
    return new FakeSession();
  }

  private final class FakeSession implements Session {
    private final CompletableFuture<Result> sleep = new CompletableFuture<>();
    private Status status = Status.IDLE;
    private boolean doomed;
    private boolean broken;

    @Override
    public CompletableFuture<List<Step>> script(String sql) {
      return CompletableFuture.completedFuture(
          Stream.of(sql.split(";", -1))
              .filter(part -> !part.isBlank())
              .<Step>map(part -> () -> run(part.strip(), List.of()))
              .toList());
    }

    @Override
    public CompletableFuture<Prepared> prepare(String sql, List<DataType> declared) {
      List<DataType> types = declared.stream().map(it -> it == null ? DataType.TEXT : it).toList();
      return CompletableFuture.supplyAsync(
          () ->
              new Prepared() {
                @Override
                public List<DataType> parameterTypes() {
                  return types;
                }

                @Override
                public List<ResultColumn> columns() {
                  return sql.startsWith("echo")
                      ? echo(types)
                      : sql.startsWith("count") ? NUMBER : null;
                }

                @Override
                public CompletableFuture<Result> execute(Vector[] parameters) {
                  return run(sql, types, parameters);
                }
              });
    }

    private static List<ResultColumn> echo(List<DataType> types) {
      return types.stream().map(type -> new ResultColumn("echo", type)).toList();
    }

    private CompletableFuture<Result> run(String sql, List<DataType> types, Vector... parameters) {
      String[] words = sql.split(" ", -1);
      if (words[0].equals("sleep")) {
        sleeping.complete(Done.DONE);
        return sleep;
      }
      doomed |= words[0].equals("doom");
      status = words[0].equals("BEGIN") ? Status.IN_TRANSACTION : status;
      status = words[0].equals("COMMIT") ? Status.IDLE : status;
      return CompletableFuture.completedFuture(
          switch (words[0]) {
            case "" -> new Result.Empty();
            case "echo" -> new Result.Rows(echo(types), RowSource.of(1, parameters));
            case "count" -> new Result.Rows(NUMBER, count(Long.parseLong(words[1])));
            case "fail" -> throw SqlState.DIVISION_BY_ZERO.error("as asked");
            case "bug" -> meetBug(words[1]);
            case "where" -> {
              threads.add(Thread.currentThread().getName());
              yield new Result.Completed("where");
            }
            case "load" -> new Result.CopyIn(false, 1, 0, FakeSession::countBytes);
            case "stall" ->
                new Result.CopyIn(
                    false,
                    1,
                    0,
                    input -> {
                      unstall.join();
                      return countBytes(input);
                    });
            case "unload" -> new Result.CopyOut(false, 1, out -> unload(words[1], out));
            default -> new Result.Completed(words[0]);
          });
    }

    private Result meetBug(String place) {
      return switch (place) {
        case "loop" -> throw new ArithmeticException("planted");
        case "library" -> throw new UnsatisfiedLinkError("planted");
        case "thread" -> new Result.CopyOut(false, 1, out -> unload("planted", out));
        case "row" -> new Result.Rows(NUMBER, RowSource.of(1, new Vector[] {null}));
        default -> {
          broken = true;
          yield new Result.Completed("bug");
        }
      };
    }

    private RowSource count(long rows) {
      return new RowSource() {
        private long made;

        @Override
        public Block next() {
          int size = (int) Math.min(100, rows - made);
          long[] values = LongStream.range(made, made + size).toArray();
          made += size;
          rowsMade.set(made);
          return size == 0 ? null : new Block(size, new Vector[] {new LongVector(values, size)});
        }

        @Override
        public boolean blocks() {
          return true;
        }

        @Override
        public void close() {
          sourceClosed.complete(Done.DONE);
        }
      };
    }

    private static long countBytes(CopyInput input) {
      AtomicLong total = new AtomicLong();
      input.forEach(
          bytes -> {
            if (bytes.get(bytes.position()) == '!') {
              throw SqlState.BAD_COPY_FORMAT.error("a bad row");
            }
            total.addAndGet(bytes.remaining());
          });
      return total.get();
    }

    private static long unload(String count, CopyOutput out) {
      long rows = Long.parseLong(count);
      for (long row = 0; row < rows; row++) {
        out.beginRow().write((row + "\n").getBytes(UTF_8));
        out.endRow();
      }
      return rows;
    }

    @Override
    public CompletableFuture<IsochronException> fail(IsochronException error) {
      status = status == Status.IDLE ? status : Status.FAILED;
      doomed = false;
      return rollingBack.apply(error);
    }

    @Override
    public void awaitClient() {
      awaitingClient.complete(Done.DONE);
    }

    @Override
    public CompletableFuture<Done> sync() {
      if (broken) {
        throw new IllegalStateException("planted");
      }
      return doomed
          ? CompletableFuture.failedFuture(SqlState.ROLLED_BACK.error("doomed"))
          : CompletableFuture.completedFuture(Done.DONE);
    }

    @Override
    public Status status() {
      return status;
    }

    @Override
    public Map<String, String> reportedSettings() {
      return Map.of(
          "server_version", "15.0",
          "client_encoding", "UTF8",
          "integer_datetimes", "on",
          "standard_conforming_strings", "on");
    }

    @Override
    public ValueFormat format(DataType type, boolean binary) {
      return binary ? ValueFormats.binary(type) : ValueFormats.text(type, ZoneOffset.UTC);
    }

    @Override
    public void cancel() {
      cancels.incrementAndGet();
      sleep.completeExceptionally(SqlState.CANCELLED.error("cancelled"));
    }

    @Override
    public void close() {
      closed.complete(Done.DONE);
    }
  }
}
