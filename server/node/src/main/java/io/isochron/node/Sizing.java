package io.isochron.node;

import static java.util.Objects.requireNonNullElse;

import com.sun.management.OperatingSystemMXBean;
import io.isochron.catalog.state.Node;
import io.isochron.config.ClusterConfig;
import io.isochron.config.NodeConfig;
import io.isochron.config.Servers;
import io.isochron.core.run.Cores;
import io.isochron.rpc.Address;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How much of the machine a node takes. All of a node's JVM options come from here.
 *
 * @param engineBytes what its engine may keep, on and off the heap
 * @param writeBackBytes what may hold its engine's new files until a checkpoint
 * @param bulkCores those of its cores that are not left to lookups
 * @param sparedCores how many its bulk work stays off. Under a limit on processor time none is its
 *     own to spare, and only its fewer threads leave time for lookups.
 * @param writeCores its share of the cores while the nodes of its kind all work on one write
 * @param neighbours the nodes on its machine, itself included
 * @param isHeapFixed whether it takes its whole heap as it starts, as no local cluster does
 * @param idlesBulkWork whether its bulk work takes only the time that lookups leave. A local
 *     cluster shares its machine with its user's programs, and would too often be starved.
 */
public record Sizing(
    long heapBytes,
    long engineBytes,
    long writeBackBytes,
    int cores,
    int bulkCores,
    int sparedCores,
    int writeCores,
    int neighbours,
    boolean isHeapFixed,
    boolean idlesBulkWork) {
  private static final long MIB = 1 << 20;
  private static final long LEAST_HEAP_BYTES = 192 * MIB;

  /** ZGC needs room to spare while it collects, and so small a heap has none beside large rows. */
  private static final long SMALL_HEAP_BYTES = 256 * MIB;

  /** Under this, ZGC's half-empty pages fill a heap, and threads wait for it until it runs out. */
  private static final long LEAST_ZGC_HEAP_BYTES = 180 * MIB;

  private static final long MOST_CATALOG_BYTES = 1024 * MIB;

  /** A collector fills whatever heap it gets, so more than this only takes from the page cache. */
  private static final long MOST_HEAP_BYTES = 3072 * MIB;

  private static final long MOST_MACHINE_HEAP_BYTES = 24_576 * MIB;

  /** Each brings half a merging thread and half a rebuild with it, and all of them hold batches. */
  private static final long HEAP_A_WRITE_THREAD = 24 * MIB;

  /**
   * Beyond this heap, an engine with files leaves a third of its share to hold them. The system
   * would write them out in floods, which commits' syncs wait behind.
   */
  private static final long HEAP_BEFORE_WRITE_BACK = 1024 * MIB;

  private static final long MOST_WRITE_BACK_BYTES = 4096 * MIB;

  /** The rest is left to the JVMs themselves and to the page cache. */
  private static final int USABLE_PERCENT = 70;

  /** So many nodes on a machine are there to try out a large cluster, and each has little to do. */
  private static final int CROWD = 24;

  /** A node's parts of the machine. What a memory engine has beyond a heap's is for its rows. */
  private static final int HEAP_PARTS = 3;

  private static final int MEMORY_PARTS = 8;

  static final String MEMORY_ENGINE = "memory";
  private static final String ROW_ENGINE = "row";

  private static final int FEWEST_TO_SPARE = 8;

  /** The size of a node that runs on this machine. */
  public static Sizing of(ClusterConfig config, NodeConfig node) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int cores = Runtime.getRuntime().availableProcessors();
    Rights rights =
        Cores.allowed() > cores
            ? Rights.LIMITED_TIME
            : !isLocal(node) && Cores.mayIdleBulkWork() ? Rights.IDLE_CLASS : Rights.ORDINARY;
    return of(config, node, system.getTotalMemorySize(), cores, rights);
  }

  /** What the system lets a node do with its cores. */
  enum Rights {
    /** It may use only a share of their time. */
    LIMITED_TIME,
    ORDINARY,
    /** It may put threads in the idle class, and take them out again. */
    IDLE_CLASS
  }

  static Sizing of(
      ClusterConfig config, NodeConfig node, long machineBytes, int machineCores, Rights rights) {
    boolean hasTimeLimit = rights == Rights.LIMITED_TIME;
    List<NodeConfig> here = beside(config, node);
    int cores = here.size() >= CROWD ? coresInACrowd(node, machineCores) : machineCores;
    long share =
        node.memoryMb() != 0
            ? node.memoryMb() * MIB
            : machineBytes
                / 100
                * USABLE_PERCENT
                * weight(node, here)
                / here.stream().mapToInt(it -> weight(it, here)).sum();
    boolean inMemory = node.role().equals(MEMORY_ENGINE);
    int parts = node.memoryMb() == 0 ? weight(node, here) : MEMORY_PARTS;
    long heap = inMemory ? share * HEAP_PARTS / parts : share;
    if (node.memoryMb() == 0) {
      heap =
          Math.clamp(
              heap,
              LEAST_HEAP_BYTES,
              node.role().equals(Node.CATALOG)
                  ? MOST_CATALOG_BYTES
                  : Math.max(MOST_HEAP_BYTES, MOST_MACHINE_HEAP_BYTES / here.size()));
    }
    boolean isEngine = node.toNode().isEngine();
    if (isEngine && !inMemory && !Servers.areBehind(node.role())) {
      heap = Math.min(heap, Math.max(HEAP_BEFORE_WRITE_BACK, share / 3 * 2));
    }
    // Some engines finish sooner than others, so together they get over twice the cores there are.
    long rivals =
        here.stream()
            .filter(
                other -> isEngine ? other.toNode().isEngine() : other.role().equals(node.role()))
            .count();
    long portions = hasTimeLimit ? 1 : inMemory ? 4 : isEngine ? 3 : 1;
    boolean idlesBulkWork =
        !isLocal(node)
            && !hasTimeLimit
            && here.size() < CROWD
            && here.stream().anyMatch(Sizing::answersReads);
    // Lookups take an idle thread's core at once, so one that was spared would mostly stand unused.
    int usuallyLeft =
        idlesBulkWork && rights == Rights.IDLE_CLASS ? 0 : leftToLookups(node, here, cores);
    int bulkCores =
        cores - Math.min(cores - 1, requireNonNullElse(node.sparedCores(), usuallyLeft));
    int writeCores =
        Math.clamp(
            Math.min(portions * bulkCores / rivals, heap / HEAP_A_WRITE_THREAD), 1, bulkCores);
    long engine = inMemory ? share * (parts - HEAP_PARTS) / parts : heap / 3;
    long unused = share - heap - (inMemory ? engine : 0);
    long writeBack = unused < LEAST_HEAP_BYTES ? 0 : Math.min(unused, MOST_WRITE_BACK_BYTES);
    return new Sizing(
        heap,
        engine,
        writeBack,
        cores,
        bulkCores,
        hasTimeLimit ? 0 : cores - bulkCores,
        writeCores,
        here.size(),
        !isLocal(node) && answersReads(node),
        idlesBulkWork);
  }

  /** The nodes of a node's machine, itself included. */
  static List<NodeConfig> beside(ClusterConfig config, NodeConfig node) {
    String host = node.rpc().address().host();
    return config.nodes().stream().filter(it -> it.rpc().address().host().equals(host)).toList();
  }

  private static boolean isLocal(NodeConfig node) {
    return Address.isLoopback(node.rpc().address().toString());
  }

  private static boolean answersReads(NodeConfig node) {
    return answersFirst(node) || servesLookups(node);
  }

  /** The same for every node of a machine. */
  private static int leftToLookups(NodeConfig node, List<NodeConfig> here, int cores) {
    boolean servesLookups = here.stream().anyMatch(Sizing::servesLookups);
    if (!servesLookups || (isLocal(node) && cores < FEWEST_TO_SPARE) || here.size() >= CROWD) {
      return 0;
    }
    return cores / 4;
  }

  private static int coresInACrowd(NodeConfig node, int machineCores) {
    return Math.min(machineCores, node.toNode().isEngine() ? 2 : 8);
  }

  private static int weight(NodeConfig node, List<NodeConfig> here) {
    if (here.size() >= CROWD && !node.toNode().isEngine()) {
      return 16; // Its work does not shrink as the engine nodes' does.
    }
    return switch (node.role()) {
      case Node.CATALOG -> 1;
      // A machine's only memory engine holds all the rows that two would share.
      case MEMORY_ENGINE ->
          here.stream().filter(other -> other.role().equals(MEMORY_ENGINE)).count() == 1
              ? 2 * MEMORY_PARTS
              : MEMORY_PARTS;
      default -> HEAP_PARTS;
    };
  }

  /** Event loops for lookups. They sleep between reads, so all nodes together may have many. */
  int lookupThreads(String role) {
    return switch (role) {
      case Node.GATEWAY -> Math.clamp(idlesBulkWork ? 2 * cores / 3 : cores / 2, 1, 16);
      case MEMORY_ENGINE -> Math.max(networkThreads(), Math.min(cores / 4, 16));
      default -> networkThreads();
    };
  }

  /** The row engine does for tables that are not in memory, and when a memory node is away. */
  static boolean servesLookups(NodeConfig node) {
    return List.of(Node.GATEWAY, MEMORY_ENGINE, ROW_ENGINE).contains(node.role());
  }

  /** Whether point reads go through a node while all is well. */
  static boolean answersFirst(NodeConfig node) {
    return List.of(Node.GATEWAY, Node.CATALOG, MEMORY_ENGINE).contains(node.role());
  }

  /**
   * Event loops for rows. All of a write passes through a gateway's, and in the idle class each
   * gets only what is left of the one core that it is on.
   */
  int bulkThreads(String role) {
    return idlesBulkWork && role.equals(Node.GATEWAY)
        ? Math.clamp(cores / 2, 1, 16)
        : networkThreads();
  }

  /** Nodes that share a machine take fewer event loops. */
  int networkThreads() {
    return Math.clamp(cores / Math.min(2 * neighbours, 8), 1, 16);
  }

  /** These come before any in {@code ISOCHRON_JAVA_OPTS}, which therefore win. */
  public List<String> jvmOptions() {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xmx" + heapBytes / MIB + "m",
                "-XX:MaxDirectMemorySize=" + (heapBytes + engineBytes) / MIB + "m",
                "-XX:+UseZGC",
                "-XX:ConcGCThreads=" + Math.max(1, writeCores / 4),
                "-XX:SoftMaxHeapSize=" + heapBytes * 9 / 10 / MIB + "m",
                // Each collection stops the reads three times, so none is begun early.
                "-XX:ZAllocationSpikeTolerance=1",
                // A store to the counters' mapped file can wait for the disk, inside a safepoint.
                "-XX:+PerfDisableSharedMem",
                // This halves the optimizing compiler's time, and costs the work on rows nothing.
                "-XX:FreqInlineSize=120",
                "-XX:InlineSmallCode=1200",
                "-XX:MaxInlineLevel=8",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.leakDetection.level=disabled",
                "-Disochron.log=INFO"));
    if ((sparedCores > 0 || idlesBulkWork) && heapBytes > SMALL_HEAP_BYTES) {
      // To use fewer threads, ZGC would begin at every burst of allocation, amid a write.
      options.add("-XX:-UseDynamicNumberOfGCThreads");
      // Its two generations then divide the threads between them.
      options.add("-XX:ConcGCThreads=" + (1 + Math.max(1, writeCores / 4)));
      // LullCollector chooses better moments to collect before it is needed.
      options.add("-XX:-ZProactive");
    }
    if (isHeapFixed) {
      // A heap grows under one lock. Where a host supplies each new page, that stalls for seconds.
      options.add("-Xms" + heapBytes / MIB + "m");
    }
    if (neighbours >= CROWD) {
      options.add("-XX:ActiveProcessorCount=" + cores);
    }
    if (neighbours >= CROWD && cores <= 2) {
      // Hundreds of optimizing compilers and concurrent collectors would leave no core for work.
      options.addAll(
          List.of("-XX:-UseZGC", "-XX:+UseSerialGC", "-Xms32m", "-XX:TieredStopAtLevel=1"));
    } else if (heapBytes < LEAST_ZGC_HEAP_BYTES
        || (heapBytes <= SMALL_HEAP_BYTES && engineBytes < heapBytes)) {
      // A memory node, whose rows outweigh its heap, keeps the shortest pauses if it can.
      options.addAll(List.of("-XX:-UseZGC", "-XX:+UseG1GC"));
    }

    String extra = System.getenv().getOrDefault("ISOCHRON_JAVA_OPTS", "");
    if (extra.contains("-Xmx")) {
      // The JVM would refuse to start if these were above that heap.
      options.removeIf(
          option -> option.startsWith("-XX:SoftMaxHeapSize") || option.startsWith("-Xms"));
    }
    Arrays.stream(extra.split("\\s+", -1))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return options;
  }
}
