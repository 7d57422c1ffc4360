package io.isochron.engine.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.bytes.Hash;
import io.isochron.core.disk.Disk;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Snapshot;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * An engine whose copies lie in a database server. Its calls wait for a socket, and any of them may
 * throw {@code NODE_UNREACHABLE}, after which the copy is to be opened afresh.
 */
public final class ServerEngine implements Engine {
  private final Server server;
  private final Claims claims;
  private final Pins pins = new Pins();
  private final RandomGenerator tokens;
  private final Runnable afterSweep;
  private final Publisher publisher;

  /** Takes over the client, and does not need the server to be up. */
  public ServerEngine(Server server, Disk disk) {
    this(server, disk, new SecureRandom());
  }

  /** The same with a source of generations' tokens, which must be safe for many threads. */
  public ServerEngine(Server server, Disk disk, RandomGenerator tokens) {
    this(server, disk, tokens, () -> {});
  }

  private ServerEngine(Server server, Disk disk, RandomGenerator tokens, Runnable afterSweep) {
    this.server = server;
    this.afterSweep = afterSweep;
    this.tokens = tokens;
    claims = new Claims(disk);
    publisher = new Publisher(server);
  }

  /**
   * The engine of a node's folder. In a copy of the node it never touches the server.
   *
   * @param clients makes a client for a namespace
   * @param secretsFolder the {@link Disk#identity} of the folder that has the server's URL
   */
  public static ServerEngine ofNode(
      Function<String, Server> clients, Disk disk, String node, long secretsFolder) {
    Home home = Home.settle(disk, node, secretsFolder);
    String foreign = home.foreign();
    if (foreign != null) {
      return new ServerEngine(new ForeignServer(foreign), disk);
    }
    SecureRandom random = new SecureRandom();
    Server server =
        new LeasedServer(
            clients.apply(home.namespace()),
            new Lease(disk, random),
            () -> clients.apply(Home.leave(disk, node, random.nextLong())));
    String name = namespace(disk.clusterId(), node);
    FirstNamespace first = new FirstNamespace(clients, name, secretsFolder);
    return new ServerEngine(
        server,
        disk,
        random,
        home.namespace().equals(name) ? () -> first.claim(server) : first::clearIfOurs);
  }

  /**
   * The empty files that show a namespace to be a folder's own, or none. The first is named after
   * that namespace.
   */
  public static List<String> titleToNamespace(Disk disk) {
    List<String> files =
        Stream.of("namespace.", "home.", "writer.")
            .flatMap(prefix -> disk.list().stream().filter(it -> it.startsWith(prefix)))
            .toList();
    return files.isEmpty() || !files.getFirst().startsWith("namespace.") ? List.of() : files;
  }

  /** Empties the namespace of a folder that has only those files, unless it may be another's. */
  public static void clearNamespace(
      Function<String, Server> clients, Disk title, String node, long secretsFolder) {
    try (ServerEngine engine = ofNode(clients, title, node, secretsFolder)) {
      if (engine.server instanceof LeasedServer) {
        engine.publish(List.of());
        engine.sweep();
      }
    }
  }

  /** A namespace that no other node of any cluster has. */
  public static String namespace(UUID cluster, String node) {
    return namespace(cluster, node, "");
  }

  static String namespace(UUID cluster, String node, String place) {
    String plain = node.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    return "isochron_%.30s_%016x"
        .formatted(plain, Hash.of((cluster + node + place).getBytes(UTF_8)));
  }

  @Override
  public List<CopyId> stored() {
    return claims.copies();
  }

  /** Half of a node's threads for applies. */
  @Override
  public int smallAppliesAtOnce() {
    return 16;
  }

  @Override
  public Duration gathering() {
    return server.gathering();
  }

  @Override
  public Duration floorPause() {
    return Duration.ofMinutes(1);
  }

  @Override
  public Copy open(CopyId id) {
    Generation claimed = claims.of(id);
    if (claimed == null) {
      Generation first = new Generation(id, tokens.nextLong());
      return new ServerCopy(pins.pin(first, 0), schema -> begin(first, schema));
    }
    Store store = server.open(claimed);
    Mark mark = store.mark();
    return new ServerCopy(pins.pin(claimed, mark.floor()), store, mark.applied());
  }

  private Store begin(Generation first, Schema schema) {
    Store store = server.create(first, schema);
    claims.put(first);
    return store;
  }

  @Override
  public Copy restore(CopyId id, Snapshot snapshot, BatchCursor versions) {
    Generation next = new Generation(id, tokens.nextLong());
    try (Pins.Pin pin = pins.pin(next, snapshot.historyFloor())) {
      Store store = server.create(next, snapshot.schema());
      store.fill(snapshot, versions);
      claims.put(next);
      return new ServerCopy(pin.copy(), store, snapshot.delta());
    }
  }

  @Override
  public List<String> keepAsDisputed(CopyId id) {
    return claims.dispute(id);
  }

  @Override
  public void drop(CopyId id) {
    claims.remove(id);
  }

  /**
   * Has the copies found lost if the server ever returns to a state from before this run. For a
   * recovery, since such a state may hold deltas whose numbers are used again. Runs before any
   * other call.
   */
  public void disownEarlierStates() {
    if (server instanceof LeasedServer leased) {
      leased.disownEarlierStates();
    }
  }

  /**
   * The part that one of this engine's copies has in a view, unless that is none.
   *
   * @param needed at most the delta that it has applied
   */
  public Optional<TableView.Part> partOf(Copy copy, long needed) {
    return ((ServerCopy) copy).part(needed);
  }

  /** As {@link Server#nameAsRead}. */
  public String nameAsRead(String view) {
    return server.nameAsRead(view);
  }

  /** Shows just these tables to the server's own users. It costs nothing unless they differ. */
  public void publish(List<TableView> tables) {
    publisher.publish(tables);
  }

  /**
   * Removes from the server what was dropped, replaced or never finished, once nobody reads it.
   * Also renews the lease.
   */
  public void sweep() {
    for (Generation generation : server.list()) {
      // In this order, since a new generation is claimed while it is pinned.
      if (!pins.holds(generation) && !claims.keeps(generation)) {
        server.drop(generation);
      }
    }
    afterSweep.run();
    if (server instanceof LeasedServer leased) {
      leased.outdateSnapshots();
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
