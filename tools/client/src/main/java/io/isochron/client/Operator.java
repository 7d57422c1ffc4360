package io.isochron.client;

import io.isochron.catalog.Command;
import io.isochron.catalog.raft.CatalogAdmin;
import io.isochron.catalog.raft.Recovery;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.config.Servers;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.isochron.rpc.Address;
import io.isochron.rpc.Method;
import io.isochron.rpc.NettyNetwork;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Speaks to a cluster's nodes, wherever they run, with the secret that lies beside its file. */
public final class Operator implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(25);
  private static final Duration QUICK = Duration.ofSeconds(2);

  private final ConfigFile file;
  private final ProgressLines progress;
  private final NettyNetwork network;
  private final Scheduler scheduler = new SystemScheduler(1, Operator::halt);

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

  public ProgressLines progress() {
    return progress;
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  public <Q, R> R call(String address, Method<Q, R> method, Q request, Duration timeout) {
    return Futures.join(network.call(address, method, request, timeout));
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

  /**
   * Makes a node a member. It is written down first, so that {@link #remove} can undo half a
   * change.
   *
   * @param start has the node started: before it gets a vote, or else after it is admitted
   */
  public void add(NodeConfig node, Runnable start, Duration patience) {
    save(file.read().with(node));
    if (node.role().equals(Node.CATALOG)) {
      start.run();
      admin().addMember(node.toNode(), scheduler.deadline(patience));
    } else {
      ask(OperatorMethods.SUBMIT, new Command.AddNode(node.toNode()));
      start.run();
    }
  }

  /** Has a node's copies moved away, waits until it is no member, and strikes it from the file. */
  public void remove(String name, Duration patience) {
    ClusterConfig before = file.read();
    if (before.find(name).isEmpty() && formerNodes().contains(name)) {
      return; // A recovery, or an earlier run of this command, has done it.
    }
    NodeConfig node = before.node(name);
    if (!node.toNode().isEngine() && before.withRole(node.role()).size() == 1) {
      throw SqlState.INVALID_PARAMETER.error(
          "%s is the last %s node; add another first".formatted(name, node.role()));
    }
    if (node.role().equals(Node.CATALOG)) {
      admin().removeMember(name, scheduler.deadline(OperatorMethods.PATIENCE));
    } else {
      retire(name, scheduler.deadline(patience));
    }
    save(file.read().without(name));
    new Servers(file.secrets()).forget(node);
  }

  private void retire(String name, Deadline deadline) {
    if (isMember(name)) {
      ask(OperatorMethods.SUBMIT, new Command.RetireNode(name));
    }
    while (isMember(name)) {
      if (deadline.hasPassed()) {
        throw SqlState.UNAVAILABLE.error(
            name
                + " is leaving, but still holds copies; see sys.shards, and run this again to go on waiting");
      }
      progress.offer(
          () ->
              "%s has %d copies left to hand over"
                  .formatted(name, ask(OperatorMethods.COPIES, name)));
      scheduler.sleep(POLL.multipliedBy(10));
    }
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
    lost.forEach(name -> save(file.read().without(name)));
    return lost;
  }

  /** The nodes that the catalog knows. */
  public Map<String, Node> members() {
    return ask(OperatorMethods.MEMBERS, Done.DONE).byName();
  }

  /** The names of the nodes that have left, which no new one should take. */
  public List<String> formerNodes() {
    return ask(OperatorMethods.MEMBERS, Done.DONE).former();
  }

  private boolean isMember(String name) {
    return members().containsKey(name);
  }

  private void save(ClusterConfig config) {
    file.write(config);
    ConnectionSettings.of(config, file.secrets()).write(file.folder());
  }

  /** Asks the first catalog member that can be reached. The request must be safe to repeat. */
  public <Q, R> R ask(Method<Q, R> method, Q request) {
    for (Iterator<String> members = file.read().catalogAddresses().iterator(); ; ) {
      String address = members.next();
      try {
        return call(address, method, request, OperatorMethods.PATIENCE.plus(QUICK));
      } catch (IsochronException e) {
        if (e.state() != SqlState.NODE_UNREACHABLE || !members.hasNext()) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    network.close();
  }
}
