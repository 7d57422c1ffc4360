package io.isochron.loader.load;

import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.core.error.IsochronException;
import io.isochron.loader.input.BadRows;
import io.isochron.loader.input.Piece;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Once a load has met a bad row, looks for the others, so that the files need mending only once.
 * Their rows go to the same write, as further parts, and so meet the same rules.
 */
final class BadRowSearch {
  /** A tidied piece of a table's files. */
  record Suspect(String table, Piece piece) {}

  private final Connections connections;
  private final String setUp;
  private final Progress progress;
  private final AtomicInteger nextPart;

  /** {@code setUp} joins the write, which has no part from {@code firstPart} on. */
  BadRowSearch(Connections connections, String setUp, int firstPart, Progress progress) {
    this.connections = connections;
    this.setUp = setUp;
    this.progress = progress;
    nextPart = new AtomicInteger(firstPart);
  }

  /** Whether an error may be that of a row: a bad value, a broken constraint, or too large. */
  static boolean mayBeOfRow(SQLException failure) {
    return !(failure instanceof Piece.NotPlain)
        && String.valueOf(failure.getSQLState()).matches("(?:22|23|54)...");
  }

  /** The same error, with the first bad rows in its place if there are several. */
  SQLException widen(SQLException first, List<Suspect> suspects, int threads) {
    progress.startOver("looking for further bad rows");
    List<Set<String>> found = new ArrayList<>();
    suspects.forEach(_ -> found.add(Collections.synchronizedSet(new LinkedHashSet<>())));
    WorkerGroup workers = new WorkerGroup(() -> {});
    workers.share(
        Math.min(threads, suspects.size()),
        suspects.size(),
        i -> {
          if (found.subList(0, i).stream().mapToInt(Set::size).sum() < BadRows.MOST) {
            try (Judge judge = new Judge(suspects.get(i).table, i)) {
              BadRows.find(suspects.get(i).piece, judge, progress::add, found.get(i));
            }
          }
        });
    String end = "";
    try {
      workers.finish();
    } catch (SQLException | IsochronException e) {
      first.addSuppressed(e);
      end = ", and there may be more";
    }
    List<String> problems =
        found.stream().flatMap(Set::stream).distinct().limit(BadRows.MOST).toList();
    if (problems.size() < 2) {
      return first;
    }
    return new SQLException(
        "%s\n  These are %s%d bad rows%s. Nothing was saved."
            .formatted(
                String.join("\n  ", problems),
                problems.size() == BadRows.MOST ? "the first " : "",
                problems.size(),
                end),
        first.getSQLState(),
        first);
  }

  private final class Judge implements BadRows.Judge, AutoCloseable {
    private final String table;
    private final int turn;
    private @Nullable WireConnection connection;

    Judge(String table, int turn) {
      this.table = table;
      this.turn = turn;
    }

    @Override
    public BadRows.@Nullable Verdict judge(Piece.Form form, ByteBuffer lines) throws SQLException {
      WireConnection used =
          connection == null ? connections.open(turn, Attempt.PATIENCE) : connection;
      connection = used;
      try {
        var _ =
            used.beginCopy(
                "SET write_part = "
                    + nextPart.getAndIncrement()
                    + "; "
                    + setUp
                    + form.statement(table));
        used.copy(lines);
        used.endCopy();
        return null;
      } catch (ServerError e) {
        close();
        if (e.line(table) == 0) {
          throw e;
        }
        return new BadRows.Verdict(e.line(table), e);
      }
    }

    @Override
    public void close() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }
  }
}
