package io.isochron.gateway.activity;

import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import io.isochron.core.run.Scheduler;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.gateway.settings.Setting;
import io.isochron.pgwire.Client;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one session is doing, for {@code pg_stat_activity}. Only its own thread writes it. Others
 * read it without a lock, so that a statement pays nothing for being watched, and may see it late.
 */
public final class Activity {
  private static final int MOST_CHARACTERS = 1024;
  private static final Pattern UP_TO_PASSWORD =
      Pattern.compile(
          "(?is)(?>.*?\\b(?:create|alter)\\b)(?>.*?\\b(?:user|role|group)\\b).*?\\bpassword\\b");

  /**
   * One session at one moment.
   *
   * @param write the id of the write that it has opened, or 0
   * @param awaited the ids of the tables that it is asking for
   */
  public record Report(
      int pid,
      String gateway,
      String user,
      String application,
      @Nullable String clientHost,
      int clientPort,
      Instant connectedAt,
      @Nullable Instant transactionAt,
      Instant queryAt,
      Instant changedAt,
      String state,
      String query,
      long write,
      List<Integer> awaited,
      @Since(5) boolean waitsForTurn) {}

  private final Scheduler clock;
  private final Instant connectedAt;
  private String query = "";
  private boolean active;
  private volatile @Nullable StoppedFeed feed;
  private long queryNanos;
  private long changedNanos;

  public Activity(Scheduler clock) {
    this.clock = clock;
    connectedAt = clock.now();
    queryNanos = clock.nanoTime();
    changedNanos = queryNanos;
  }

  /** A statement begins. */
  public void begins(String sql) {
    query = sql.length() <= MOST_CHARACTERS ? sql : sql.substring(0, MOST_CHARACTERS);
    queryNanos = clock.nanoTime();
    changedNanos = queryNanos;
    active = true;
  }

  public boolean isActive() {
    return active;
  }

  /** The client says what keeps it from loading a table; or, with no words, that nothing does. */
  public void reportFeed(int table, String trouble) {
    StoppedFeed before = feed;
    Instant since = before != null && before.table() == table ? before.since() : clock.now();
    String words =
        trouble
            .substring(0, Math.min(trouble.length(), MOST_CHARACTERS))
            .replaceAll("\\p{Cc}", " ");
    feed = trouble.isEmpty() ? null : new StoppedFeed(table, words, since);
  }

  @Nullable StoppedFeed feed() {
    return feed;
  }

  public String query() {
    return query;
  }

  /** It is the client's turn. */
  public void rests() {
    changedNanos = clock.nanoTime();
    active = false;
  }

  /** Any thread may call it. */
  public Report report(SessionState session, @Nullable Transaction open, Client client) {
    Instant origin = clock.now().minusNanos(clock.nanoTime());
    InetSocketAddress address = client.address();
    String state =
        active
            ? "active"
            : open == null || !open.isExplicit()
                ? "idle"
                : open.hasFailed() ? "idle in transaction (aborted)" : "idle in transaction";
    return new Report(
        client.processId(),
        session.cluster().catalog().boot().node(),
        session.login().name(),
        session.settings().get(Setting.APPLICATION_NAME),
        address == null ? null : address.getHostString(),
        address == null ? -1 : address.getPort(),
        connectedAt,
        open == null || state.equals("idle") ? null : open.startedAt(),
        origin.plusNanos(queryNanos),
        origin.plusNanos(changedNanos),
        state,
        withoutPassword(query),
        open == null ? 0 : open.writeId(),
        open == null || open.awaited().isEmpty() ? session.definitions().awaited() : open.awaited(),
        Format.written() >= 5 && session.limits().waitsForTurn());
  }

  private static String withoutPassword(String sql) {
    Matcher start = UP_TO_PASSWORD.matcher(sql);
    return start.lookingAt() ? start.group() + " ..." : sql;
  }
}
