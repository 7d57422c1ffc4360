package io.isochron.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.User;
import io.isochron.client.OperatorMethods;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.run.Futures;
import io.isochron.core.run.SystemScheduler;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.rpc.Address;
import io.isochron.rpc.Method;
import io.isochron.rpc.NettyNetwork;
import io.isochron.rpc.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;

/** A cluster in this process that has a catalog and no engines, so its deltas have no rows. */
public final class BareSite implements Network, AutoCloseable {
  private static final String MEMBER = "catalog-1";
  private static final String GATEWAY = "gateway-1";
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  public final ConfigFile file;

  /** The formats of the requests that commands have sent. */
  public final Set<Integer> formats = ConcurrentHashMap.newKeySet();

  /** Sees each request of a command, and may refuse it. */
  public volatile Consumer<Object> beforeAnswer = _ -> {};

  private final List<Throwable> halts = new CopyOnWriteArrayList<>();
  private final SystemScheduler scheduler = new SystemScheduler(1, halts::add);
  private final NettyNetwork port;
  private final CatalogClient catalog;

  public BareSite(Path folder) {
    TextFiles.createFolder(folder);
    file = ConfigFile.in(folder);
    file.write(ClusterConfig.local(20_000, Map.of(Node.CATALOG, 1)));
    file.secrets().generate();
    port = new NettyNetwork(file.secrets().credentials(MEMBER, false), 1, 1, halts::add);
    String address = "127.0.0.1:" + port.listen(new Address("127.0.0.1", 0));
    TextFiles.write(
        file.path(),
        TextFiles.read(file.path()).replace(file.read().catalogAddresses().getFirst(), address));
    UUID id = UUID.randomUUID();
    MemoryLog.serve(
        MEMBER,
        this,
        scheduler,
        new LocalDisk(folder.resolve("log"), id),
        List.of(
            Node.of(MEMBER, Node.CATALOG, address, MEMBER),
            Node.of(GATEWAY, Node.GATEWAY, address.replace("127.0.0.1", "localhost"), GATEWAY)));
    catalog = CatalogClient.join(new Caller(port), scheduler, List.of(address), GATEWAY, id);
    OperatorMethods.serve(this, catalog, scheduler);
    BackupCatalogServer.serve(this, catalog, scheduler);
  }

  /** Leaves the port's answers to the member. */
  private record Caller(Network port) implements Network {
    @Override
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      return port.call(address, method, request, timeout);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return port.call(address, method, request, timeout);
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    if (!method.name().matches("(operator|backup|stream)\\..*")) {
      port.serve(method, handler);
      return;
    }
    Codec<Q> noting =
        new Codec<>() {
          @Override
          public void write(Q value, ByteSink out) {
            method.request().write(value, out);
          }

          @Override
          public Q read(ByteSource in) {
            formats.add((int) in.array()[in.position()]);
            return method.request().read(in);
          }
        };
    port.serve(
        new Method<>(method.name(), method.version(), method.lane(), noting, method.reply()),
        request ->
            scheduler.spawn(
                () -> {
                  beforeAnswer.accept(request);
                  return Futures.join(handler.apply(request));
                }));
  }

  public CatalogState state() {
    return Futures.join(catalog.fresh(PATIENCE));
  }

  public Accepted submit(Command command) {
    return catalog.submit(command, scheduler.deadline(PATIENCE));
  }

  public void submit(SiteCommand command) {
    submit(new Command.OfSite(command));
  }

  /** Commits a delta, and returns its number. */
  public long write() {
    long write =
        submit(
                new Command.Open(
                    User.ADMIN,
                    new Command.Claim(List.of(), null, UUID.randomUUID().toString(), false)))
            .index();
    return submit(new Command.Commit(write, List.of(), List.of(), null)).delta();
  }

  @Override
  public void close() {
    List<Throwable> seen = List.copyOf(halts);
    catalog.close();
    scheduler.close();
    port.close();
    assertThat(seen).isEmpty();
  }
}
