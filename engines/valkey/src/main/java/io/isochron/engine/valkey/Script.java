package io.isochron.engine.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.FoundRows;
import io.isochron.engine.server.Mark;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Protocol.Command;

/**
 * The requests of {@code store.lua}, about one sorted set. Its first member is the mark, so that
 * whatever evicts, flushes or restores the rows takes the mark along.
 *
 * @param writerKey where the namespace has its token
 * @param writerSeen is told the token at each read
 */
record Script(
    Connections connections, String key, String writerKey, Consumer<@Nullable String> writerSeen) {
  /** Begins the step of a copy in which no apply is unfinished. Its signature may follow. */
  static final String AT_REST = "-";

  /** The most members in one request, which holds up all of the server's other clients. */
  static final int MOST_MEMBERS = 512;

  /** It goes with each request, so that no restart or failover can find it missing. */
  private static final byte[] SOURCE = load();

  /**
   * What a read found.
   *
   * @param step the last one of an unfinished apply, or {@link #AT_REST}
   */
  record Reply(Mark mark, String step, List<byte[]> members) {}

  private static byte[] load() {
    try (InputStream in = requireNonNull(Script.class.getResourceAsStream("store.lua"))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void create() {
    connections.run(new CommandArguments(Command.ZADD).addObjects(key, 0, "#1 0 0 " + AT_REST));
  }

  CommandArguments request(String name) {
    return new CommandArguments(Command.EVAL).addObjects(SOURCE, 2, key, writerKey, name);
  }

  /** For each of the first keys, its last member up to a delta, or an empty one. */
  Reply last(long delta, BytesVector keys) {
    CommandArguments request = request("last").add(FoundRows.MOST_BYTES);
    for (int row = 0; row < keys.size(); row++) {
      request
          .add(bound(Members.at(keys.get(row), 0)))
          .add(bound(Members.at(keys.get(row), delta + 1)));
    }
    return read(request);
  }

  /** No member equals a place, so it makes no difference that both ends are left out. */
  private static byte[] bound(byte[] place) {
    return ByteBuffer.allocate(1 + place.length).put((byte) '(').put(place).array();
  }

  /** Some members from one place on: at least two, if there are so many. */
  Reply page(byte[] from) {
    return read(request("page").addObjects(from, MOST_MEMBERS, Batch.BYTES));
  }

  void purge(long floor, List<byte[]> members) {
    connections.run(request("purge").add(floor).addObjects(members));
  }

  private Reply read(CommandArguments request) {
    List<byte[]> parts =
        ((List<?>) connections.run(request)).stream().map(byte[].class::cast).toList();
    List<String> head = parts.stream().limit(4).map(part -> new String(part, UTF_8)).toList();
    if (head.get(0).length() > 18 || head.get(1).length() > 18) {
      throw Mark.lost();
    }
    writerSeen.accept(head.get(3).isEmpty() ? null : head.get(3));
    Mark mark = new Mark(Long.parseLong(head.get(0)), Long.parseLong(head.get(1)));
    return new Reply(mark, head.get(2), parts.subList(4, parts.size()));
  }
}
