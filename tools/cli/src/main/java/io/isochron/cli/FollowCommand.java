package io.isochron.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import io.isochron.feeds.follow.Follow;
import io.isochron.feeds.follow.KafkaOutlet;
import io.isochron.feeds.follow.LineOutlet;
import io.isochron.feeds.follow.Outlet;
import io.isochron.feeds.follow.TableFollower;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Gives every delta's changes in order, with old and new values, as JSON.",
      "To Kafka it delivers each exactly once. On standard output it may repeat deltas after a crash."
    })
final class FollowCommand implements Callable<Integer> {
  /** How long a signal waits for the delta in hand to end. */
  private static final int STOP_SECONDS = 10;

  @Parameters(arity = "1..*", paramLabel = "TABLE")
  List<String> tables = new ArrayList<>();

  @Option(
      names = "--name",
      required = true,
      paramLabel = "CONSUMER",
      description =
          "The cluster keeps its position under this name. A new one begins with all that is retained.")
  String name = "";

  @Option(
      names = "--after-delta",
      paramLabel = "N",
      description = "Passes over the deltas up to this one. It never takes a consumer back.")
  @Nullable Long after;

  @Option(names = "--until-delta", paramLabel = "N", description = "Ends after this delta.")
  long until = Long.MAX_VALUE;

  @Option(
      names = "--to",
      paramLabel = "kafka://host:port/topic",
      description = "In place of standard output.")
  @Nullable String url;

  @Mixin KafkaOptions kafka = new KafkaOptions();

  @Option(
      names = "--max-lag",
      paramLabel = "AGE",
      description = "How far the consumer may hold back retention. At first it is '7 days'.")
  @Nullable String maxLag;

  @Option(
      names = "--streams",
      paramLabel = "N",
      description = "How many connections read at once, up to 64. The default is 8.")
  int streams = 8;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws SQLException {
    if (streams < 1 || streams > 64) {
      throw SqlState.INVALID_PARAMETER.error("--streams takes a number from 1 to 64");
    }
    if (name.isEmpty() || name.getBytes(UTF_8).length > 63) {
      throw SqlState.INVALID_PARAMETER.error("--name takes from 1 to 63 bytes");
    }
    if (until < 0 || after != null && (after < 0 || after > until)) {
      throw SqlState.INVALID_PARAMETER.error(
          "no delta is negative, and --after-delta may not be later than --until-delta");
    }
    Outlet outlet =
        url == null
            ? new LineOutlet(new FileOutputStream(FileDescriptor.out))
            : new KafkaOutlet(kafka.topic(url), after != null);
    TableFollower follower =
        new TableFollower(
            new Follow(tables, name, after, until, maxLag, streams),
            outlet,
            target.settings(),
            Main::tell);
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Runnable stop =
        () -> {
          follower.stop();
          ended.completeOnTimeout(false, STOP_SECONDS, TimeUnit.SECONDS).join();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop));
    try {
      follower.run();
      return 0;
    } finally {
      ended.complete(true);
    }
  }
}
