package io.isochron.engine.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Schema;
import io.isochron.engine.server.Generation;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Protocol.Command;

/** The keys that a node has in the server: one for each copy, all with the same prefix. */
final class Keyspace implements Server {
  /** Each command that {@code store.lua} uses, in a form that changes nothing. */
  private static final String TRIAL =
      """
      redis.call('ZADD', KEYS[1], 'XX', 0, '')
      redis.call('ZREM', KEYS[1], '')
      redis.call('ZRANGE', KEYS[1], '-', '+', 'BYLEX')
      redis.call('ZLEXCOUNT', KEYS[1], '-', '+')
      return redis.call('ZCARD', KEYS[1])
      """;

  /** A script that has removed something may add, even in a server that is full. */
  private static final String REPLACE =
      """
      if (redis.call('ZRANGE', KEYS[1], 0, 0)[1] or '') ~= ARGV[1] then
        return 0
      end
      redis.call('ZREM', KEYS[1], ARGV[1])
      return redis.call('ZADD', KEYS[1], 0, ARGV[2])
      """;

  private static final String NOTE = "note";
  private static final String WRITER = "writer";

  private final Connections connections;
  private final String prefix;

  Keyspace(Connections connections, String namespace) {
    this.connections = connections;
    prefix = namespace + ":";
  }

  @Override
  public void check() {
    String info = new String((byte[]) connections.run(new CommandArguments(Command.INFO)), UTF_8);
    if (info.contains("cluster_enabled:1") || !info.contains("role:master")) {
      throw SqlState.BAD_CONFIGURATION.error(
          "the server is unfit: it must be a primary, and not part of a Valkey cluster");
    }
    String absent = prefix + "absent";
    try {
      connections.pipeline(
          List.of(
              new CommandArguments(Command.PING),
              new CommandArguments(Command.SCAN).addObjects(0, "MATCH", absent, "COUNT", 1),
              new CommandArguments(Command.UNLINK).add(absent),
              new CommandArguments(Command.EVAL).addObjects(TRIAL, 1, absent)));
    } catch (IsochronException e) {
      throw SqlState.BAD_CONFIGURATION.error("the server is unfit: " + e.getMessage(), e);
    }
  }

  @Override
  public List<Generation> list() {
    List<Generation> found = new ArrayList<>();
    String cursor = "0";
    do {
      List<?> reply =
          (List<?>)
              connections.run(
                  new CommandArguments(Command.SCAN)
                      .addObjects(cursor, "MATCH", prefix + "*", "COUNT", 1000));
      cursor = new String((byte[]) reply.getFirst(), UTF_8);
      for (Object key : (List<?>) reply.getLast()) {
        Generation.parse(new String((byte[]) key, UTF_8).substring(prefix.length()))
            .ifPresent(found::add);
      }
    } while (!cursor.equals("0"));
    return found;
  }

  @Override
  public Store create(Generation generation, Schema schema) {
    Script script = script(generation);
    script.create();
    return new ValkeyStore(script);
  }

  @Override
  public Store open(Generation generation) {
    return new ValkeyStore(script(generation));
  }

  @Override
  public void drop(Generation generation) {
    connections.run(new CommandArguments(Command.UNLINK).add(prefix + generation));
  }

  @Override
  public Optional<String> writer() {
    return onlyMember(WRITER);
  }

  @Override
  public boolean replaceWriter(@Nullable String expected, String next) {
    Object added =
        connections.run(
            new CommandArguments(Command.EVAL)
                .addObjects(REPLACE, 1, prefix + WRITER, expected == null ? "" : expected, next));
    return added.equals(1L);
  }

  @Override
  public Optional<String> note() {
    return onlyMember(NOTE);
  }

  private Optional<String> onlyMember(String key) {
    List<?> members =
        (List<?>)
            connections.run(new CommandArguments(Command.ZRANGE).addObjects(prefix + key, 0, 0));
    return members.stream().map(text -> new String((byte[]) text, UTF_8)).findFirst();
  }

  @Override
  public void setNote(long number) {
    connections.pipeline(
        List.of(
            new CommandArguments(Command.UNLINK).add(prefix + NOTE),
            new CommandArguments(Command.ZADD).addObjects(prefix + NOTE, 0, number)));
  }

  private Script script(Generation generation) {
    return new Script(connections, prefix + generation, prefix + WRITER, _ -> {});
  }

  @Override
  public void close() {
    connections.close();
  }
}
