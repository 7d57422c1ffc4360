package io.isochron.engine.tarantool;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.Hash;
import io.isochron.core.error.SqlState;
import io.isochron.engine.server.Mark;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.msgpack.value.Value;
import org.msgpack.value.ValueFactory;

/**
 * The requests of {@code store.lua}. One thread does all of a server's work, in the order in which
 * it came. So a lookup waits only for the few small pages and steps that are let in at once.
 */
final class Requests implements AutoCloseable {
  /** The most rows that one request handles: about 2 ms of the server's time. */
  static final int MOST_ROWS = 500;

  /** Enough for the server to work on one step while others are synced or on their way. */
  private static final int STEPS_AT_ONCE = 4;

  private static final int PAGES_AT_ONCE = 2;
  private static final int LOOKUPS_AT_ONCE = 64;

  private static final byte[] SOURCE = source("store.lua");

  /** The server keeps the script under this name, beside those of other releases. */
  private static final Value MODULE = value("isochron.store_%016x".formatted(Hash.of(SOURCE)));

  private static final String CALL =
      "local run = package.loaded[...] if run then return run(select(2, ...)) end return 'LOAD'";
  private static final String LOAD =
      "local name, source = ... package.loaded[name] = assert(loadstring(source, '=isochron'))()";

  private final Connections connections;
  private final Connections.Lane lookups;
  private final Connections.Lane pages;
  private final Connections.Lane steps;

  Requests(Connections connections) {
    this.connections = connections;
    lookups = connections.new Lane(LOOKUPS_AT_ONCE);
    pages = connections.new Lane(PAGES_AT_ONCE);
    steps = connections.new Lane(STEPS_AT_ONCE);
  }

  static byte[] source(String name) {
    try (InputStream in = requireNonNull(Requests.class.getResourceAsStream(name))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A read of a few rows. */
  List<Value> lookup(String request, Object... arguments) {
    return call(lookups, request, arguments);
  }

  List<Value> page(String request, Object... arguments) {
    return call(pages, request, arguments);
  }

  /** A transaction, which is on the server's disk when this returns. */
  List<Value> write(String request, Object... arguments) {
    return call(steps, request, arguments);
  }

  private static List<Value> call(Connections.Lane lane, String request, Object[] arguments) {
    List<Value> all = new ArrayList<>(List.of(MODULE, value(request)));
    for (Object argument : arguments) {
      all.add(value(argument));
    }
    List<Value> reply = lane.eval(CALL, all);
    if (text(reply.getFirst()).equals("LOAD")) {
      lane.eval(LOAD, List.of(MODULE, value(SOURCE)));
      reply = lane.eval(CALL, all);
    }
    String outcome = text(reply.getFirst());
    return switch (outcome) {
      case "OK" -> reply.subList(1, reply.size());
      case "LOST" -> throw Mark.lost();
      case "MOVED", "LOAD" -> throw Mark.moved();
      default -> throw SqlState.NODE_UNREACHABLE.error("its server is unfit: " + outcome);
    };
  }

  static Value value(Object argument) {
    return switch (argument) {
      case Value value -> value;
      case String text -> ValueFactory.newString(text);
      case byte[] bytes -> ValueFactory.newString(bytes, true);
      case Number number -> ValueFactory.newInteger(number.longValue());
      case Boolean truth -> ValueFactory.newBoolean(truth);
      case List<?> list -> ValueFactory.newArray(list.stream().map(Requests::value).toList());
      default -> throw new IllegalArgumentException("Lua has no " + argument.getClass());
    };
  }

  static String text(Value value) {
    return value.asStringValue().toString();
  }

  static byte[] bytes(Value value) {
    return value.asRawValue().asByteArray();
  }

  static long number(Value value) {
    return value.asNumberValue().toLong();
  }

  @Override
  public void close() {
    connections.close();
  }
}
