package io.isochron.torture.faults;

import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import io.isochron.rpc.Address;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A proxy on loopback in front of each node. What it holds back arrives late, once it is let go, as
 * TCP would deliver it after a partition. Thread-safe.
 */
public final class Switchboard implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Switchboard.class);

  /** Each takes two of this process's files, and the clients and the rig need some too. */
  private static final long MOST_CONNECTIONS =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount()
          * 2
          / 5;

  /** A rule that is in force until it is lifted. */
  public final class Rule {
    private final BiPredicate<Flow, Frame> matches;
    private final Effect effect;
    private final AtomicLong hits = new AtomicLong();
    private final CompletableFuture<Boolean> lifted = new CompletableFuture<>();

    private Rule(BiPredicate<Flow, Frame> matches, Effect effect) {
      this.matches = matches;
      this.effect = effect;
    }

    /** Whether it has met a frame. */
    public boolean hasFired() {
      return hits.get() > 0;
    }

    public void lift() {
      rules.remove(this);
      lifted.complete(true);
    }
  }

  /** What a rule does to a frame that it matches. */
  public enum Effect {
    /** Holds it, and all that follows in its flow. */
    HOLD,
    /** Holds it alone, while later frames pass it. */
    DETAIN,
    /** Loses it, and closes its connection. */
    RESET,
    /** Only notices it, whatever other rules then do. */
    WATCH
  }

  private final Map<Integer, String> nodesByPort = new ConcurrentHashMap<>();
  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final Set<ServerSocket> servers = ConcurrentHashMap.newKeySet();

  /** The connections, and when each last carried a frame. */
  private final Map<Line, AtomicLong> lines = new ConcurrentHashMap<>();

  private record Line(Socket caller, Socket called) implements Closeable {
    @Override
    public void close() throws IOException {
      try (called) {
        caller.close();
      }
    }
  }

  /** Begins to take a node's connections at one port, and to pass them on to where it listens. */
  void front(String node, int port, Address listen) {
    // A new node may be given the ports of one that was removed.
    if (nodesByPort.put(port, node) != null) {
      return;
    }
    try {
      ServerSocket server = new ServerSocket();
      servers.add(server);
      server.setReuseAddress(true);
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 1024);
      spawn(
          () -> {
            while (true) {
              Socket caller = server.accept();
              makeRoom();
              spawn(() -> connect(caller, requireNonNull(nodesByPort.get(port)), listen));
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on port " + port, e);
    }
  }

  public Rule impose(Effect effect, BiPredicate<Flow, Frame> matches) {
    Rule rule = new Rule(matches, effect);
    rules.add(effect == Effect.WATCH ? 0 : rules.size(), rule);
    return rule;
  }

  public Rule cut(Predicate<Flow> flows) {
    return impose(Effect.HOLD, (flow, _) -> flows.test(flow));
  }

  public List<Rule> rules() {
    return List.copyOf(rules);
  }

  public void liftAll() {
    rules.forEach(Rule::lift);
  }

  /**
   * Hundreds of nodes come to have more connections than one process may. Then the tenth that have
   * been quiet for longest are closed, as by a firewall whose table is full.
   */
  private synchronized void makeRoom() throws IOException {
    if (lines.size() < MOST_CONNECTIONS) {
      return;
    }
    List<Line> quietest =
        lines.entrySet().stream()
            .map(line -> Map.entry(line.getKey(), line.getValue().get()))
            .sorted(Map.Entry.comparingByValue())
            .limit(MOST_CONNECTIONS / 10)
            .map(Map.Entry::getKey)
            .toList();
    for (Line line : quietest) {
      lines.remove(line);
      line.close();
    }
  }

  private void connect(Socket caller, String node, Address listen) throws IOException {
    Socket called = new Socket();
    Line line = new Line(caller, called);
    AtomicLong lastUsed = new AtomicLong(System.nanoTime());
    lines.put(line, lastUsed);
    try (line) {
      called.connect(new InetSocketAddress(listen.host(), listen.port()));
      DataInputStream requests = input(caller);
      DataInputStream replies = input(called);
      Frame hello = Frame.read(requests);
      spawn(
          () -> {
            try (caller) {
              pump(
                  new Flow(hello.caller(), node, true),
                  Frame.read(replies),
                  replies,
                  caller,
                  lastUsed);
            }
          });
      pump(new Flow(hello.caller(), node, false), hello, requests, called, lastUsed);
    } finally {
      lines.remove(line);
    }
  }

  private static DataInputStream input(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    return new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  private void pump(Flow flow, Frame first, DataInputStream in, Socket to, AtomicLong lastUsed)
      throws IOException {
    OutputStream out = to.getOutputStream();
    for (Frame frame = first; ; frame = Frame.read(in)) {
      lastUsed.set(System.nanoTime());
      pass(flow, frame, out);
    }
  }

  private void pass(Flow flow, Frame frame, OutputStream out) throws IOException {
    for (Rule rule : rules) {
      if (rule.matches.test(flow, frame)) {
        rule.hits.incrementAndGet();
        switch (rule.effect) {
          case WATCH -> {}
          case RESET -> throw new IOException("reset " + flow);
          case HOLD -> {
            passOnceLifted(rule, flow, frame, out);
            return;
          }
          case DETAIN -> {
            spawn(() -> passOnceLifted(rule, flow, frame, out));
            return;
          }
        }
      }
    }
    synchronized (out) {
      out.write(frame.bytes());
    }
  }

  private void passOnceLifted(Rule rule, Flow flow, Frame frame, OutputStream out)
      throws IOException {
    rule.lifted.join();
    pass(flow, frame, out);
  }

  private interface Task {
    void run() throws IOException;
  }

  private static void spawn(Task task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (IOException e) {
            // Every connection ends so, and its nodes see it close.
            LOG.trace("a connection ended", e);
          }
        });
  }

  @Override
  public void close() throws IOException {
    liftAll();
    for (Closeable each : Stream.concat(servers.stream(), lines.keySet().stream()).toList()) {
      each.close();
    }
  }
}
