package io.isochron.client.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.PackedCopy;
import io.isochron.pgvalues.PgTypes;
import io.isochron.rpc.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;

/**
 * One connection to a gateway, which is of no further use after an error. One thread at a time,
 * except for {@link #close}.
 */
public final class WireConnection implements AutoCloseable {
  private static final int LOGIN_MILLIS = 10_000;
  private static final int FILLER_BYTES = 256 << 10;

  /** Takes bytes, which are valid only during the call. */
  public interface Sink {
    void write(ByteBuffer bytes) throws SQLException;
  }

  /**
   * A column of a table or a result.
   *
   * @param isExact false if the type only stands in for one that a client cannot know
   */
  public record Field(String name, DataType type, boolean isExact) {
    public Field(String name, DataType type) {
      this(name, type, true);
    }

    /** Whether its values may be parsed here, and sent in COPY's packed format. */
    public boolean canBePacked() {
      return isExact && PackedCopy.carries(type);
    }
  }

  private final Address gateway;
  private final SocketChannel channel;
  private final Messages messages;
  private long streamOrder;
  private Consumer<String> warnings = _ -> {};
  private Runnable whenUnavailable = () -> {};

  /** Rises as each use of the socket begins and ends, so it is odd during one. */
  private final AtomicLong steps = new AtomicLong();

  private volatile boolean givenUp;
  private volatile boolean isSpared;

  WireConnection(Address gateway, SocketChannel channel, Messages messages) {
    this.gateway = gateway;
    this.channel = channel;
    this.messages = messages;
  }

  /** Any one answer may take as long as {@code patience}, or any time if that is zero. */
  public static WireConnection open(Address gateway, Login login, Duration patience)
      throws SQLException {
    try {
      InetSocketAddress address = gateway.resolve();
      if (address.isUnresolved()) {
        throw new UnknownHostException("the host is unknown");
      }
      SocketChannel channel = SocketChannel.open();
      try {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        probeWhenIdle(channel);
        channel.socket().connect(address, LOGIN_MILLIS);
        channel.socket().setSoTimeout(LOGIN_MILLIS);
        Messages messages = login.perform(channel, gateway);
        channel.socket().setSoTimeout(Math.toIntExact(patience.toMillis()));
        return new WireConnection(gateway, channel, messages);
      } catch (IOException | SQLException | RuntimeException e) {
        channel.close();
        throw e;
      }
    } catch (IOException e) {
      throw lost(gateway, e);
    }
  }

  /** A machine that loses power closes no socket. So the wait for its answer ends within 8 s. */
  private static void probeWhenIdle(SocketChannel channel) throws IOException {
    channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    if (channel.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 3);
      channel.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1);
      channel.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 5);
    }
  }

  private static SQLException lost(Address gateway, IOException cause) {
    return new SQLException(
        "the connection to %s failed: %s"
            .formatted(gateway, Objects.toString(cause.getMessage(), "it was closed")),
        SqlState.NODE_UNREACHABLE.code(),
        cause);
  }

  private SQLException lost(IOException cause) {
    return lost(gateway, givenUp ? new IOException("it has stopped answering", cause) : cause);
  }

  /** Whether the gateway is on this machine. */
  public boolean isLocal() {
    InetAddress remote = channel.socket().getInetAddress();
    return remote != null
        && (remote.isLoopbackAddress() || remote.equals(channel.socket().getLocalAddress()));
  }

  public boolean sharesGatewayWith(WireConnection other) {
    // The first equals of a record takes a new JVM some 20 ms.
    return gateway.toString().equals(other.gateway.toString());
  }

  Address gateway() {
    return gateway;
  }

  /** Has the action run whenever the gateway says that it cannot reach the cluster. */
  void whenUnavailable(Runnable action) {
    whenUnavailable = action;
  }

  long steps() {
    return steps.get();
  }

  boolean isWaiting() {
    return steps() % 2 != 0;
  }

  private void step() {
    if (steps.incrementAndGet() % 2 != 0 && givenUp) {
      close();
    }
  }

  /**
   * Cuts the connection because the gateway is silent. An idle one is cut at its next use, since a
   * gateway that saw it close would roll back a write that another is about to take over.
   */
  void giveUp() {
    givenUp = true;
    if (isWaiting()) {
      close();
    }
  }

  /** Any one answer may take this long from now on, or any time if that is zero. */
  public void setPatience(Duration patience) throws SQLException {
    try {
      channel.socket().setSoTimeout(Math.toIntExact(patience.toMillis()));
    } catch (IOException e) {
      throw lost(e);
    }
  }

  /** From now on its warnings are not passed over. */
  public void tellWarnings(Consumer<String> to) {
    warnings = to;
  }

  /** From now on only a long silence cuts it. Its user has a better answer to a short one. */
  public void spare() {
    isSpared = true;
  }

  boolean isSpared() {
    return isSpared;
  }

  /** Names its gateway. */
  @Override
  public String toString() {
    return gateway.toString();
  }

  /** Runs statements, and returns the values of their rows, one after another. NULL is empty. */
  public List<String> run(String sql) throws SQLException {
    ask(sql);
    return answer();
  }

  /** Sends statements without waiting. Each call needs one of {@link #answer}, in order. */
  public void ask(String sql) throws SQLException {
    send('Q', sql + "\0");
  }

  public List<String> answer() throws SQLException {
    List<String> values = new ArrayList<>();
    for (char type = receive(); type != 'Z'; type = receive()) {
      for (int left = type == 'D' ? messages.next(Short.BYTES).getShort() : 0; left > 0; left--) {
        values.add(messages.string(Math.max(0, messages.next(Integer.BYTES).getInt())));
      }
    }
    return values;
  }

  /** The columns of a query, which is not run. */
  public List<Field> describe(String query) throws SQLException {
    askToDescribe(query);
    return description();
  }

  /** As {@link #ask}, for an answer that {@link #description} reads. */
  public void askToDescribe(String query) throws SQLException {
    send('P', "\0" + query + "\0\0\0");
    send('D', "S\0");
    send('S', "");
  }

  public List<Field> description() throws SQLException {
    List<Field> fields = new ArrayList<>();
    for (char type = receive(); type != 'Z'; type = receive()) {
      ByteBuffer content = messages.content();
      for (int left = type == 'T' ? messages.next(Short.BYTES).getShort() : 0; left > 0; left--) {
        String name = messages.string();
        // After the name: table 4, column 2, type 4, size 2, modifier 4, format 2.
        int at = messages.next(18).position();
        int oid = content.getInt(at + 6);
        int modifier = content.getInt(at + 12);
        DataType known = PgTypes.fromOid(oid, modifier);
        boolean isExact =
            known != null && PgTypes.oid(known) == oid && PgTypes.typmod(known) == modifier;
        fields.add(new Field(name, Objects.requireNonNullElse(known, DataType.TEXT), isExact));
        content.position(at + 18);
      }
    }
    return fields;
  }

  /** Begins a COPY into a joined write. Of two, the one with the greater result is the later. */
  public long beginCopy(String sql) throws SQLException {
    ask(sql);
    while (receive() != 'G') {}
    return streamOrder;
  }

  /** Sends COPY data, and throws an error that earlier data has met. */
  public void copy(ByteBuffer data) throws SQLException {
    try {
      while (messages.hasArrived()) {
        receive();
      }
      step();
      try {
        messages.send('d', data);
      } finally {
        step();
      }
    } catch (IOException e) {
      throw lost(e);
    }
  }

  /** Sends bytes that the gateway ignores, as it does COPY data at other times, and awaits that. */
  public void sendFiller(int bytes) throws SQLException {
    ByteBuffer filler = ByteBuffer.allocateDirect(Math.min(bytes, FILLER_BYTES));
    for (int left = bytes; left > 0; left -= filler.capacity()) {
      copy(filler.clear().limit(Math.min(left, filler.capacity())));
    }
    send('S', "");
    answer();
  }

  public void endCopy() throws SQLException {
    send('c', "");
    answer();
  }

  /** Runs a COPY TO STDOUT. The sink gets one row at a time. */
  public void copyOut(String sql, Sink sink) throws SQLException {
    ask(sql);
    for (char type = receive(); type != 'Z'; type = receive()) {
      if (type == 'd') {
        sink.write(messages.content());
      }
    }
  }

  private void send(char type, String body) throws SQLException {
    step();
    try {
      messages.send(type, body.getBytes(UTF_8));
    } catch (IOException e) {
      throw lost(e);
    } finally {
      step();
    }
  }

  private char receive() throws SQLException {
    step();
    try {
      char type = messages.receive();
      if (type == 'S' && messages.string().equals("stream_order")) {
        streamOrder = Long.parseLong(messages.string());
      } else if (type == 'N') {
        warnings.accept(String.valueOf(messages.error().getMessage()));
      }
      return type;
    } catch (NumberFormatException e) {
      throw SqlState.PROTOCOL_VIOLATION.error("the server's stream_order is not a number", e);
    } catch (ServerError e) {
      if (ServerError.is(e, SqlState.UNAVAILABLE)) {
        whenUnavailable.run();
      }
      throw e;
    } catch (IOException e) {
      throw lost(e);
    } finally {
      step();
    }
  }

  /** Cuts the connection, even while another thread waits on it. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
