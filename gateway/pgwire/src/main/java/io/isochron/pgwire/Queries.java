package io.isochron.pgwire;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The simple and the extended query protocol. Runs on the connection's event loop. */
final class Queries {
  private static final long ALL_ROWS = Long.MAX_VALUE;

  /** Up to this length, a text is weighed by it alone, and counts only if it is kept by name. */
  private static final int SHORT_CHARACTERS = 4096;

  private static final int SHORT_CHARACTER_BYTES = 32;
  private static final int PARAMETER_BYTES = 160;
  private static final int OBJECT_BYTES = 1024;

  private static final CompletableFuture<Done> ADMITTED = completedFuture(Done.DONE);

  /** What is under way, which decides what follows a statement or an error. */
  private enum Mode {
    /** Messages are taken as they come. */
    EXTENDED,
    /** After an error in the extended protocol: all messages are dropped up to the next Sync. */
    SKIPPING,
    /** The statements of a simple query are running. */
    SCRIPT,
    /** The transaction is to be ended if it is implicit, and the client told to go on. */
    SYNCING
  }

  private final Conversation conversation;
  private final Session session;
  private final Replies replies;
  private final Namespace names;
  private final ResultFormats formats;
  private final Scheduler scheduler;
  private final Batches batches;

  /** For the simple query that is running, or the statement or portal that has no name yet. */
  private @Nullable Hold pending;

  /** The portal that the latest message runs, which cannot go on if that fails. */
  private @Nullable String executing;

  /**
   * A portal whose description waits for the next message. If that runs it, the client is told of
   * the columns that it then has.
   */
  private @Nullable Portal undescribed;

  /** The portal of the latest Bind, as long as nothing but Describe and Flush has followed. */
  private @Nullable Portal justBound;

  /** That portal, until anything else is bound or run. */
  private @Nullable Portal unovertaken;

  private volatile boolean limitsRows;
  private boolean atRest;

  /** Whether a simple query has come that the session has not been given yet. */
  private boolean unread;

  /** Whether a message has come since the session last knew it to be the client's turn. */
  private boolean awaitsSync;

  private Mode mode = Mode.EXTENDED;
  private Iterator<Session.Step> script = Collections.emptyIterator();
  private Map<String, String> reported = Map.of();

  Queries(Conversation conversation, Session session, Replies replies, Scheduler scheduler) {
    this.conversation = conversation;
    this.session = session;
    this.replies = replies;
    this.scheduler = scheduler;
    formats = new ResultFormats(session);
    batches = new Batches(conversation, session);
    this.names = new Namespace(scheduler);
  }

  /** Whether the last thing said was that the client may begin a transaction. */
  boolean isAtRest() {
    return atRest;
  }

  /** As {@link Client#limitsRows}. Any thread may ask. */
  boolean limitsRows() {
    return limitsRows;
  }

  /** Whether {@link #carryOn} has work to do before the next message. */
  boolean isMidway() {
    return mode == Mode.SCRIPT || mode == Mode.SYNCING;
  }

  /**
   * Whether an Execute should wait for the message after it. No answer is due to the client until
   * that has come.
   */
  boolean mustSeePastExecute() {
    return mode == Mode.EXTENDED && justBound != null && justBound.needsSync.getAsBoolean();
  }

  void carryOn() {
    if (mode == Mode.SYNCING || !script.hasNext()) {
      conversation.await(session.sync(), _ -> readyForQuery());
    } else {
      Portal portal =
          new Portal(
              script.next(),
              null,
              FormatCodes.TEXT,
              _ -> {},
              () -> false,
              conversation.memory().hold("a result"));
      names.addPortal("", portal);
      advance(portal, ALL_ROWS);
    }
  }

  void handle(Message message) {
    atRest = false;
    awaitsSync = true;
    executing = null;
    char type = message.type();
    justBound = type == 'D' || type == 'H' ? justBound : null;
    if (mode == Mode.SKIPPING && type != 'S' && type != 'X') {
      return;
    }
    if (type != 'E') {
      describeNow();
    }
    switch (type) {
      case 'Q' -> query(message);
      case 'P' -> parse(message);
      case 'B' -> bind(message);
      case 'D' -> describe(message);
      case 'E' -> execute(message);
      case 'C' -> close(message);
      case 'H' -> conversation.flush();
      case 'S' -> mode = Mode.SYNCING;
      case 'X' -> conversation.hangUp();
      case 'c', 'f' -> {} // The end of a COPY that has already failed.
      case 'F' -> {
        mode = Mode.SYNCING;
        throw SqlState.NOT_SUPPORTED.error("fast-path function calls are not supported");
      }
      default -> {
        mode = Mode.SKIPPING;
        conversation.terminate(
            SqlState.PROTOCOL_VIOLATION.error("invalid frontend message type " + (int) type));
      }
    }
  }

  void fail(IsochronException error) {
    if (unread) {
      unread = false;
      session.queryRefusedUnread();
    }
    describeNow();
    dropPending();
    batches.drop();
    if (executing != null) {
      names.closePortal(executing);
    }
    names.closePortalsSince(session.latestSavepoint());
    mode = isMidway() ? Mode.SYNCING : Mode.SKIPPING;
    conversation.await(
        session.fail(error),
        told -> {
          replies.error(told);
          conversation.flush();
          session.sent(told);
        });
  }

  /** There is nothing to do until the client sends or reads more. */
  void rest() {
    if (awaitsSync) {
      awaitsSync = false;
      session.awaitClient();
    }
  }

  void close() {
    names.closePortals();
    session.close();
    conversation.memory().close();
  }

  @SuppressWarnings("ReferenceEquality") // The session keeps its map until a setting changes.
  void readyForQuery() {
    mode = Mode.EXTENDED;
    awaitsSync = false;
    script = Collections.emptyIterator();
    dropPending();
    Map<String, String> settings = session.reportedSettings();
    if (settings != reported) {
      settings.forEach(
          (name, value) -> {
            if (!value.equals(reported.get(name))) {
              replies.parameterStatus(name, value);
            }
          });
      reported = settings;
    }
    Session.Status status = session.status();
    atRest = status == Session.Status.IDLE;
    if (atRest) {
      names.closePortals();
    }
    replies.readyForQuery(status);
    conversation.answered();
  }

  private void query(Message message) {
    mode = Mode.SCRIPT;
    unread = true;
    Hold held = reserve("a statement", message);
    String sql = message.readString();
    message.end();
    names.closeStatement("");
    weigh(sql, held, () -> runScript(sql));
  }

  /** A hold for what a message will become, which for now covers the copies that reading makes. */
  private Hold reserve(String purpose, Message message) {
    Hold held = conversation.memory().hold(purpose);
    pending = held;
    held.set(message.body().length > SHORT_CHARACTERS ? 3L * message.body().length : 0);
    return held;
  }

  private void dropPending() {
    if (pending != null) {
      pending.close();
      pending = null;
    }
  }

  /** Takes the memory for a long text before anything is made of it. */
  private void weigh(String sql, Hold held, Runnable next) {
    if (sql.length() <= SHORT_CHARACTERS) {
      next.run();
      return;
    }
    conversation.await(
        scheduler.spawn(() -> session.footprint(sql)),
        bytes -> {
          held.set(bytes);
          next.run();
        });
  }

  private void runScript(String sql) {
    unread = false;
    conversation.await(
        session.script(sql),
        steps -> {
          script = steps.iterator();
          if (steps.isEmpty()) {
            replies.emptyQuery();
            mode = Mode.SYNCING;
          }
        });
  }

  private void parse(Message message) {
    if (batches.isAhead()) {
      replies.parseComplete(); // It repeats the one whose statement has run.
      return;
    }
    Hold held = reserve("a prepared statement", message);
    String name = message.readString();
    String sql = message.readString();
    int[] declared = new int[message.readShort()];
    List<@Nullable DataType> types = new ArrayList<>();
    for (int i = 0; i < declared.length; i++) {
      declared[i] = message.readInt();
      types.add(ParsedStatement.declaredType(declared[i]));
    }
    message.end();
    names.makeRoomForStatement(name);
    if (!name.isEmpty() && sql.length() <= SHORT_CHARACTERS) {
      held.add(OBJECT_BYTES + (long) SHORT_CHARACTER_BYTES * sql.length());
    }
    weigh(
        sql,
        held,
        () ->
            conversation.await(
                session.prepare(sql, types),
                prepared -> {
                  held.add(PARAMETER_BYTES * beyondFew(prepared.parameterTypes().size()));
                  if (!name.isEmpty()) {
                    prepared.countIn(held);
                  }
                  names.addStatement(
                      name,
                      ParsedStatement.of(
                          prepared, name.isEmpty() ? message.body() : null, declared, held));
                  pending = null;
                  replies.parseComplete();
                }));
  }

  private static long beyondFew(int parameters) {
    return Math.max(0, parameters - 100);
  }

  private void bind(Message message) {
    Hold held = reserve("a portal", message);
    String portal = message.readString();
    String name = message.readString();
    ParsedStatement statement = names.statement(name);
    if (portal.isEmpty()) {
      batches.runAhead(
          statement,
          name,
          message,
          () -> turnTo(null),
          () -> bind(message, portal, statement, held));
    } else {
      bind(message, portal, statement, held);
    }
  }

  private void bind(Message message, String portal, ParsedStatement statement, Hold held) {
    held.add(PARAMETER_BYTES * beyondFew(statement.oids().length));
    if (!portal.isEmpty()) {
      // It keeps its statement's plan alive, even once that is closed.
      held.add(OBJECT_BYTES + message.body().length + statement.memory().bytes());
    }
    Batches.Answer answer = batches.take();
    conversation.await(
        answer == null
            ? statement.bind(message, session, held)
            : completedFuture(statement.answered(answer::result, answer.formats(), held)),
        bound -> {
          bound.savepoint = session.latestSavepoint();
          names.addPortal(portal, bound);
          justBound = bound;
          turnTo(bound);
          pending = null;
          replies.bindComplete();
        });
  }

  private void describe(Message message) {
    boolean isPortal = readIsPortal(message);
    String name = message.readString();
    message.end();
    List<ResultColumn> ofCursor = isPortal ? session.cursorColumns(name) : null;
    if (ofCursor != null) {
      replies.rowDescription(ofCursor, FormatCodes.TEXT);
    } else if (isPortal && names.portal(name).mayGetOtherColumns()) {
      undescribed = names.portal(name);
    } else if (isPortal) {
      names.portal(name).describe(replies);
    } else {
      names.statement(name).describe(replies);
    }
  }

  private void describeNow() {
    if (undescribed != null) {
      undescribed.describe(replies);
      undescribed = null;
    }
  }

  private void close(Message message) {
    boolean isPortal = readIsPortal(message);
    String name = message.readString();
    message.end();
    if (isPortal) {
      names.closePortal(name);
    } else {
      names.closeStatement(name);
    }
    replies.closeComplete();
  }

  private static boolean readIsPortal(Message message) {
    int kind = message.readByte();
    if (kind != 'P' && kind != 'S') {
      throw SqlState.PROTOCOL_VIOLATION.error("invalid message subtype " + kind);
    }
    return kind == 'P';
  }

  private void execute(Message message) {
    String name = message.readString();
    int maxRows = message.readInt();
    message.end();
    Portal portal = names.portal(name);
    if (!portal.equals(undescribed)) {
      describeNow();
    }
    if (portal.isStarted() && session.status() == Session.Status.FAILED) {
      throw Session.aborted();
    }
    executing = name;
    if (portal.isStarted() && !portal.returnsRows()) {
      throw SqlState.UNAVAILABLE.error("portal \"" + name + "\" cannot be run again");
    }
    advance(portal, maxRows <= 0 ? ALL_ROWS : maxRows);
  }

  /** Every request of either protocol that runs or reads anything comes through here. */
  private void advance(Portal portal, long limit) {
    conversation.await(
        portal.ranAhead ? ADMITTED : session.admit(),
        _ -> {
          if (portal.isStarted()) {
            fetch(portal, limit);
          } else {
            run(portal, limit);
          }
        });
  }

  private void run(Portal portal, long limit) {
    turnTo(portal);
    unovertaken = null;
    limitsRows = limit != ALL_ROWS;
    portal.savepoint = session.latestSavepoint();
    conversation.await(portal.start(), result -> deliver(result, portal, limit));
  }

  /** Other statements may now run before a portal that has been bound. */
  private void turnTo(@Nullable Portal next) {
    if (unovertaken != null && !unovertaken.equals(next)) {
      unovertaken.noteNames();
    }
    unovertaken = next;
  }

  private void deliver(Result result, Portal portal, long limit) {
    if (!(result instanceof Result.Rows)) {
      describeNow();
    }
    switch (result) {
      case Result.Rows rows -> {
        portal.open(rows, formats);
        describeNow();
        if (rows.warning() != null) {
          replies.warning(rows.warning());
        }
        if (mode == Mode.SCRIPT) {
          replies.rowDescription(rows.columns(), FormatCodes.TEXT);
        }
        fetch(portal, limit);
      }
      case Result.Completed(String tag, IsochronException warning) -> {
        if (warning != null) {
          replies.warning(warning);
        }
        complete(tag);
      }
      case Result.Ended(Result inner) -> {
        names.closePortals();
        deliver(inner, portal, limit);
      }
      case Result.WentBack(Result inner) -> {
        names.closePortalsSince(session.latestSavepoint());
        deliver(inner, portal, limit);
      }
      case Result.Deallocate(String name, String tag) -> {
        if (name == null) {
          names.closeStatements();
        } else {
          var _ = names.statement(name);
          names.closeStatement(name);
        }
        complete(tag);
      }
      case Result.CopyIn copy -> {
        if (copy.order() != 0) {
          replies.parameterStatus("stream_order", String.valueOf(copy.order()));
        }
        replies.copyInResponse(copy.binary(), copy.columns());
        conversation.receive(copy.load(), rows -> complete("COPY " + rows));
      }
      case Result.CopyOut copy -> {
        replies.copyOutResponse(copy.binary(), copy.columns());
        conversation.stream(
            outflow -> copy.unload().applyAsLong(new CopyOutput(outflow)),
            rows -> {
              replies.copyDone();
              complete("COPY " + rows);
            });
      }
      case Result.Empty _ -> replies.emptyQuery();
    }
  }

  private void fetch(Portal portal, long limit) {
    if (portal.blocks()) {
      stream(portal, 0, limit);
      return;
    }
    if (!portal.ranAhead) {
      conversation.answeredOnLoop();
    }
    long rows = portal.fetchOnLoop(limit, replies);
    if (rows == limit || portal.hasEnded()) {
      fetched(portal, rows, limit);
    } else {
      stream(
          portal, rows,
          limit); // Rows that are small at hand can be large on the wire, or slow to write.
    }
  }

  private void stream(Portal portal, long done, long limit) {
    conversation.stream(
        outflow -> portal.fetch(limit - done, outflow.replies(), outflow::sendIfFull),
        rows -> fetched(portal, done + rows, limit));
  }

  private void fetched(Portal portal, long rows, long limit) {
    if (rows == limit) {
      replies.portalSuspended();
    } else {
      complete(portal.tag(rows));
    }
  }

  private void complete(String tag) {
    if (mode != Mode.SCRIPT || script.hasNext()) {
      replies.commandComplete(tag);
      return;
    }
    // As in PostgreSQL, the last statement is complete only once its transaction has committed.
    mode = Mode.SYNCING;
    conversation.await(
        session.sync(),
        _ -> {
          replies.commandComplete(tag);
          readyForQuery();
        });
  }
}
