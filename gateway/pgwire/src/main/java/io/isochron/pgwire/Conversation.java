package io.isochron.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.LookupLoops;
import io.isochron.rpc.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Paces a connection after its login: hands {@link Queries} one message at a time, waits for the
 * session without blocking, and stops reading when either side falls behind. Its state belongs to
 * the connection's event loop.
 */
final class Conversation extends ChannelInboundHandlerAdapter implements Client {
  private static final int INBOX_BYTES = 256 << 10;

  /** What each waiting message counts for beyond its bytes. */
  private static final int OVERHEAD_BYTES = 64;

  private final Channel channel;
  private final int processId;
  private final Seats seats;
  private final Scheduler scheduler;
  private final Replies replies;
  private final Session session;
  private final Queries queries;
  private final Frames frames;
  private final CommitDoubt doubt = new CommitDoubt();
  private final ArrayDeque<Object> inbox = new ArrayDeque<>();
  private long inboxBytes;
  private volatile long arrived;
  private long taken;
  private volatile long reached;
  private boolean lookedForSync;
  private @Nullable CompletableFuture<Done> awaitedRequest;
  private @Nullable CopyInput copy;
  private boolean waiting;
  private boolean advancing;
  private boolean flushWanted;
  private boolean leaving;
  private boolean closed;
  private boolean sessionClosed;

  /** Null before a point read, and after a COPY. */
  private LookupLoops.@Nullable Seat lookupSeat;

  /** The loop that a COPY should leave a reader's for. */
  private @Nullable EventLoop copyLoop;

  /** What has to wait while the connection moves to another loop; null at other times. */
  private volatile @Nullable CompletableFuture<Done> arrival;

  /** Whether the latest message has met one. A second would mean that ending it meets bugs too. */
  private boolean metBug;

  Conversation(
      Channel channel,
      int processId,
      Seats seats,
      Scheduler scheduler,
      Replies replies,
      Function<Client, Session> open) {
    this.channel = channel;
    frames = channel.pipeline().get(Frames.class);
    this.processId = processId;
    this.seats = seats;
    this.scheduler = scheduler;
    this.replies = replies;
    session = open.apply(this);
    queries = new Queries(this, session, replies, scheduler);
  }

  static IsochronException connectionLost() {
    return SqlState.NODE_UNREACHABLE.error("the connection to the client was lost");
  }

  Session session() {
    return session;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    advance(queries::readyForQuery);
    // The pipeline is not told of a socket that closes between two loops.
    onClose(() -> advance(this::ended));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closed) {
      ReferenceCountUtil.release(message);
    } else {
      inbox.add(message);
      arrived = taken + inbox.size();
      inboxBytes += weight(message);
      if (awaitedRequest != null && (inboxBytes >= INBOX_BYTES || isRequest(message))) {
        awaitedRequest.complete(Done.DONE);
      }
    }
  }

  private static int weight(Object message) {
    return OVERHEAD_BYTES
        + (message instanceof Message whole
            ? whole.body().length
            : ((ByteBuf) message).readableBytes());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    advance(() -> {});
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      advance(() -> {});
    }
  }

  private void ended() {
    closed = true;
    leaveLookupLoop();
    inbox.forEach(ReferenceCountUtil::release);
    inbox.clear();
    if (copy != null) {
      copy.abort(connectionLost());
    }
    if (waiting) {
      session.cancel();
    }
    closeSession();
  }

  /** Waits for its last call, which may be the rollback after an error. */
  private void closeSession() {
    if (!waiting && !sessionClosed) {
      sessionClosed = true;
      queries.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Hangups.handle(channel, cause, scheduler, this::terminate);
  }

  @Override
  public Account memory() {
    return frames.memory();
  }

  @Override
  public boolean limitsRows() {
    return queries.limitsRows();
  }

  @Override
  public boolean syncsNext() {
    // Some drivers send Flush after every message.
    return queries.isMidway()
        || channel.eventLoop().inEventLoop()
            && inbox.stream()
                .dropWhile(next -> isOfType(next, 'H'))
                .limit(1)
                .anyMatch(next -> isOfType(next, 'S'));
  }

  @Override
  public long arrived() {
    return arrived;
  }

  @Override
  public long reached() {
    return reached;
  }

  /** The messages that wait, in their order. */
  Iterator<Object> queued() {
    return inbox.iterator();
  }

  /** So many of those belong to the statement that is starting. */
  void reach(int messages) {
    reached = taken + messages;
  }

  /** Goes on once the client asks for an answer or fills the queue, or else after a span. */
  void awaitRequest(Duration span, Runnable next) {
    CompletableFuture<Done> asked = new CompletableFuture<>();
    awaitedRequest = asked;
    Future<?> timer =
        channel
            .eventLoop()
            .schedule(() -> asked.complete(Done.DONE), span.toNanos(), TimeUnit.NANOSECONDS);
    await(
        asked,
        _ -> {
          awaitedRequest = null;
          timer.cancel(false);
          next.run();
        });
  }

  /** Whether the client may be waiting, or can send no more, with what is in the queue. */
  boolean hasRequest() {
    return inboxBytes >= INBOX_BYTES || inbox.stream().anyMatch(Conversation::isRequest);
  }

  private static boolean isRequest(Object received) {
    return !(received instanceof Message message) || "PBDE".indexOf(message.type()) < 0;
  }

  private boolean endsWithExecute() {
    return isOfType(inbox.getFirst(), 'E')
        && !isOfType(inbox.getLast(), 'S')
        && inbox.stream().skip(1).allMatch(next -> isOfType(next, 'H'));
  }

  /** A loop looks at its sockets before it runs what one of its own tasks has scheduled. */
  private void afterNextRead(Runnable action) {
    advance(
        () -> {
          var _ = channel.eventLoop().schedule(action, 0, TimeUnit.NANOSECONDS);
        });
  }

  private static boolean isOfType(Object received, char type) {
    return received instanceof Message message && message.type() == type;
  }

  @Override
  public int processId() {
    return processId;
  }

  @Override
  public @Nullable InetSocketAddress address() {
    return channel.remoteAddress() instanceof InetSocketAddress it ? it : null;
  }

  @Override
  public void requireConnected() {
    CompletableFuture<Boolean> open = new CompletableFuture<>();
    ChannelFutureListener closing = _ -> open.complete(false);
    channel.closeFuture().addListener(closing);
    afterNextRead(() -> open.complete(!closed && channel.isActive()));
    boolean isOpen = Futures.join(open);
    channel.closeFuture().removeListener(closing);
    if (!isOpen) {
      throw connectionLost();
    }
  }

  @Override
  public void warn(IsochronException warning) {
    Replies alone = new Replies();
    alone.warning(warning);
    var _ = alone.sendTo(channel);
  }

  @Override
  public void beginCommit() {
    doubt.beginCommit();
  }

  /** The client is about to hear that its request has ended. */
  void answered() {
    doubt.told();
    flush();
  }

  @Override
  public void terminate(IsochronException reason) {
    Hangups.fatal(channel, new Replies(), doubt.end(reason));
  }

  @Override
  public void onClose(Runnable action) {
    channel.closeFuture().addListener(_ -> action.run());
  }

  /** Ends the connection as soon as it is between transactions. Any thread may call it. */
  void leaveAtRest() {
    advance(() -> leaving = true);
  }

  /** The client said goodbye. */
  void hangUp() {
    inbox.forEach(ReferenceCountUtil::release);
    inbox.clear();
    replies.sendTo(channel).addListener(ChannelFutureListener.CLOSE);
  }

  /** Sends the replies so far once there is nothing more to do at the moment. */
  void flush() {
    flushWanted = true;
  }

  /** A statement has been answered with no thread but the loop's, as a point read is. */
  void answeredOnLoop() {
    if (lookupSeat == null && !closed) {
      lookupSeat = seats.lookups().join();
    }
  }

  private void leaveLookupLoop() {
    if (lookupSeat != null) {
      lookupSeat.leave();
      lookupSeat = null;
    }
  }

  /** Takes no further message until the future has completed and {@code next} has run. */
  <T> void await(CompletableFuture<T> future, Consumer<T> next) {
    if (future.isDone()) {
      next.accept(Futures.join(future));
      return;
    }
    waiting = true;
    Futures.always(
        future,
        () ->
            advance(
                () -> {
                  waiting = false;
                  try {
                    next.accept(Futures.join(future));
                  } finally {
                    if (closed) {
                      advance(this::closeSession);
                    }
                  }
                }));
  }

  /** Runs a task that sends rows on a virtual thread, and then {@code next} with their count. */
  void stream(ToLongFunction<Outflow> task, Consumer<Long> next) {
    send();
    Outflow outflow = new Outflow(channel);
    await(
        scheduler.spawn(
            () -> {
              try {
                long rows = task.applyAsLong(outflow);
                outflow.finish();
                return rows;
              } finally {
                outflow.awaitWritten();
              }
            }),
        next);
  }

  /** Runs a task that reads COPY data on a virtual thread, and then {@code next} with its count. */
  void receive(ToLongFunction<CopyInput> task, Consumer<Long> next) {
    CopyInput input = new CopyInput(() -> advance(() -> {}));
    copy = input;
    copyLoop = lookupSeat == null ? null : seats.ordinary().next();
    leaveLookupLoop();
    flush();
    if (closed) {
      input.abort(connectionLost());
    }

    CompletableFuture<Long> loaded = scheduler.spawn(() -> task.applyAsLong(input));
    await(
        loaded.handle((_, _) -> Done.DONE),
        _ -> {
          copy = null;
          input.release();

          long rows = Futures.join(loaded);
          IsochronException warning = input.warning();
          if (warning != null) {
            replies.warning(warning);
          }
          next.accept(rows);
        });
  }

  /** Runs an action on the event loop, and then deals with as many messages as it can. */
  private void advance(Runnable action) {
    if (!channel.eventLoop().inEventLoop() || advancing) {
      Hangups.execute(channel, () -> advance(action));
      return;
    }
    CompletableFuture<Done> moving = arrival;
    if (moving != null) {
      Futures.always(moving, () -> advance(action));
      return;
    }
    advancing = true;
    try {
      guarded(action);
      while (!closed && !mayLeave() && hasWork()) {
        guarded(this::step);
        if (replies.isFull()) {
          send();
        }
      }
      if (!closed && !waiting) {
        queries.rest();
      }
      if (!closed && mayLeave()) {
        closed = true;
        replies.fatal(SqlState.TERMINATED.error("this gateway is stopping; connect to another"));
        hangUp();
      } else if (flushWanted) {
        send();
      }
      channel.config().setAutoRead(inboxBytes < INBOX_BYTES && (copy == null || !copy.isFull()));
      takeSeat();
    } catch (RuntimeException | Error e) {
      // Not even the failure could be dealt with, so nothing more is asked of this session.
      closed = true;
      terminate(scheduler.errorFor(e));
    } finally {
      advancing = false;
    }
  }

  /** Moves to the loop where it belongs, at a moment when nothing is being sent. */
  private void takeSeat() {
    EventLoop seat =
        copy != null ? copyLoop : waiting || lookupSeat == null ? null : lookupSeat.loop();
    if (seat == null || seat.inEventLoop() || closed || !Transport.hasSentAll(channel)) {
      return;
    }
    CompletableFuture<Done> moving = new CompletableFuture<>();
    arrival = moving;
    Transport.move(
        channel,
        seat,
        () -> {
          arrival = null;
          moving.complete(Done.DONE);
        });
  }

  private void guarded(Runnable action) {
    try {
      action.run();
    } catch (IsochronException e) {
      queries.fail(doubt.explain(e));
    } catch (RuntimeException | Error bug) {
      if (metBug) {
        throw bug;
      }
      metBug = true;
      queries.fail(scheduler.errorFor(bug));
    }
  }

  private boolean mayLeave() {
    return leaving && queries.isAtRest();
  }

  private boolean hasWork() {
    if (copy != null) {
      return !inbox.isEmpty();
    }
    return !waiting && channel.isWritable() && (queries.isMidway() || hasMessageToTake());
  }

  private boolean hasMessageToTake() {
    return inbox.size() == 1 && isOfType(inbox.getFirst(), 'E')
        ? !queries.mustSeePastExecute()
        : !inbox.isEmpty();
  }

  private void step() {
    if (copy == null && queries.isMidway()) {
      queries.carryOn();
      return;
    }
    if (copy == null && !lookedForSync && endsWithExecute()) {
      // The last read may have stopped just short of a Sync, which decides how a change runs.
      lookedForSync = true;
      CompletableFuture<Done> looked = new CompletableFuture<>();
      afterNextRead(() -> looked.complete(Done.DONE));
      await(looked, _ -> {});
      return;
    }
    lookedForSync = false;
    Object next = inbox.removeFirst();
    reached = ++taken;
    metBug = false;
    inboxBytes -= weight(next);
    if (next instanceof Message message) {
      frames.taken(message);
    }
    if (copy != null) {
      feed(copy, next);
    } else if (next instanceof Message message) {
      queries.handle(message);
    } else {
      // A client goes on sending COPY data until it notices that the COPY has failed.
      ReferenceCountUtil.release(next);
    }
  }

  private void feed(CopyInput input, Object next) {
    if (!(next instanceof Message message)) {
      input.add((ByteBuf) next);
      return;
    }
    switch (message.type()) {
      case 'H', 'S' -> {
        // Sent by clients that do not know that their statement was a COPY.
        return;
      }
      case 'c' -> input.end();
      case 'f' -> {
        byte[] reason = message.body();
        input.abort(
            SqlState.CANCELLED.error(
                "COPY from stdin failed: "
                    + new String(reason, 0, Math.max(0, reason.length - 1), UTF_8)));
      }
      default ->
          input.abort(
              SqlState.PROTOCOL_VIOLATION.error(
                  "unexpected message type 0x%02X during COPY from stdin"
                      .formatted((int) message.type())));
    }
    copy = null;
  }

  private void send() {
    flushWanted = false;
    if (!replies.isEmpty()) {
      replies.sendTo(channel).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }
}
