package io.isochron.client;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.raft.CatalogAdmin;
import io.isochron.catalog.raft.Recovery;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.isochron.rpc.Address;
import io.isochron.rpc.Method;
import io.isochron.rpc.NettyNetwork;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Speaks to a cluster's nodes, wherever they run, with the secret that lies beside its file. */
public final class Operator implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(25);
  private static final Duration QUICK = Duration.ofSeconds(2);

  /** What a member that is away or cut off gives; the one that tells the most comes last. */
  private static final List<SqlState> NO_ANSWERS =
      List.of(SqlState.NODE_UNREACHABLE, SqlState.UNAVAILABLE, SqlState.OUTCOME_UNKNOWN);

  private final ConfigFile file;
  private final ProgressLines progress;
  private final NettyNetwork network;
  private final Scheduler scheduler = new SystemScheduler(1, Operator::halt);

  /** The member that last answered. */
  private volatile String helpful = "";

  public Operator(ConfigFile file) {
    this(file, _ -> {});
  }

  /** Tells {@code listener} how long waits are going. */
  public Operator(ConfigFile file, Consumer<String> listener) {
    this.file = file;
    progress = new ProgressLines(listener);
    network =
        new NettyNetwork(
            file.secrets().credentials("operator", file.read().tls()), 1, 1, Operator::halt);
    network.awaitArrivingReplies();
  }

  /** Returns this, for a command that speaks to two clusters, whose versions may differ. */
  public Operator ofAnotherCluster() {
    network.callAnotherCluster();
    return this;
  }

  private static void halt(Throwable cause) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, cause);
  }

  public static void pause() {
    LockSupport.parkNanos(POLL.toNanos());
  }

  public boolean isServing(Address address, String name) {
    return network
        .call(address.toString(), OperatorMethods.SERVING, Done.DONE, QUICK)
        .handle((answer, _) -> name.equals(answer))
        .join();
  }

  /** What the node at an address waits for or has wrong with it; empty if nothing. */
  public String troubleAt(Address address) {
    return network
        .call(address.toString(), CatalogMethods.TROUBLE, Done.DONE, QUICK)
        .exceptionally(_ -> "it does not answer")
        .join();
  }

  /** Which process answers at an address, if one with this cluster's secret does. */
  public Optional<OperatorMethods.Occupant> occupantOf(Address address) {
    return network
        .call(address.toString(), OperatorMethods.OCCUPANT, Done.DONE, QUICK)
        .handle((answer, _) -> Optional.ofNullable(answer))
        .join();
  }

  public ConfigFile file() {
    return file;
  }

  public ProgressLines progress() {
    return progress;
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  public <Q, R> R call(String address, Method<Q, R> method, Q request, Duration timeout) {
    return Futures.join(network.call(address, method, request, timeout));
  }

  /** The network, for calls that only the nodes of one era of the catalog may answer. */
  public Network within(long era) {
    return network.enter(era);
  }

  public CatalogAdmin admin() {
    return new CatalogAdmin(network, scheduler, file.read().catalogAddresses());
  }

  /** Forms the cluster once all its catalog members run, or fails with {@code DUPLICATE_OBJECT}. */
  public UUID bootstrap(Duration patience) {
    return admin()
        .bootstrap(
            file.read().nodes().stream().map(NodeConfig::toNode).toList(),
            scheduler.deadline(patience));
  }

  /** Works out what a recovery of the catalog would keep and lose, and changes nothing. */
  public Recovery planRecovery() {
    return admin().planRecovery();
  }

  /** Carries a plan out, and returns the members that it left out, now struck from the file. */
  public List<String> recover(Recovery plan, Duration patience) {
    admin()
        .recover(
            plan,
            file.read().nodes().stream().map(NodeConfig::toNode).toList(),
            scheduler.deadline(patience));
    List<String> lost =
        file.read().withRole(Node.CATALOG).stream()
            .map(NodeConfig::name)
            .filter(name -> !plan.voters().containsKey(name))
            .toList();
    new Roster(this).strike(lost, () -> plan.voters().keySet());
    return lost;
  }

  /** The nodes that the catalog knows. */
  public Map<String, Node> members() {
    return ask(OperatorMethods.MEMBERS, Done.DONE).byName();
  }

  /**
   * Asks the members in turn, until one that is in touch with a majority answers. The request must
   * be safe to repeat.
   */
  public <Q, R> R ask(Method<Q, R> method, Q request) {
    List<String> members = new ArrayList<>(file.read().catalogAddresses());
    Collections.rotate(members, -Math.max(0, members.indexOf(helpful)));
    IsochronException worst = null;
    for (String address : members) {
      try {
        R answer = call(address, method, request, OperatorMethods.PATIENCE.plus(QUICK));
        helpful = address;
        return answer;
      } catch (IsochronException e) {
        if (!NO_ANSWERS.contains(e.state())) {
          throw e;
        }
        if (worst == null || NO_ANSWERS.indexOf(e.state()) > NO_ANSWERS.indexOf(worst.state())) {
          worst = e;
        }
      }
    }
    throw requireNonNull(worst);
  }

  @Override
  public void close() {
    network.close();
  }
}
