package io.isochron.engine.tarantool;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Schema;
import io.isochron.engine.server.Generation;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.Store;
import io.isochron.engine.server.Views;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The spaces that a node has in the server: one for each copy, all with the same prefix. */
final class Namespace implements Server {
  private final Requests requests;
  private final String prefix;
  private final String writer;

  Namespace(Requests requests, String namespace) {
    this.requests = requests;
    prefix = namespace + "_";
    writer = prefix + "writer";
  }

  /** Only a trial shows what a user may do, so this makes a space and drops it again. */
  @Override
  public void check() {
    String trial = prefix + "trial_" + Long.toHexString(new SecureRandom().nextLong());
    try {
      requests.write("create", trial);
      requests.write("drop", trial);
    } catch (IsochronException e) {
      throw SqlState.BAD_CONFIGURATION.error(e.getMessage(), e);
    }
  }

  @Override
  public List<Generation> list() {
    return requests.page("list", prefix).getFirst().asArrayValue().list().stream()
        .flatMap(name -> Generation.parse(Requests.text(name).substring(prefix.length())).stream())
        .toList();
  }

  @Override
  public Store create(Generation generation, Schema schema) {
    requests.write("create", prefix + generation);
    return store(generation);
  }

  /** Reads see a commit that is not yet synced, so the mark is written again before it counts. */
  @Override
  public Store open(Generation generation) {
    requests.write("settle", prefix + generation);
    return store(generation);
  }

  private Store store(Generation generation) {
    return new TarantoolStore(requests, prefix + generation, writer, _ -> {}, () -> "");
  }

  @Override
  public void drop(Generation generation) {
    requests.write("drop", prefix + generation);
  }

  @Override
  public Optional<String> writer() {
    return Optional.of(Requests.text(requests.lookup("writer", writer).getFirst()))
        .filter(token -> !token.isEmpty());
  }

  @Override
  public boolean replaceWriter(@Nullable String expected, String next) {
    return requests
        .write("replace_writer", writer, expected == null ? "" : expected, next)
        .getFirst()
        .asBooleanValue()
        .getBoolean();
  }

  @Override
  public Optional<Views> views() {
    return Optional.of(new Functions(requests, prefix));
  }

  @Override
  public void close() {
    requests.close();
  }
}
