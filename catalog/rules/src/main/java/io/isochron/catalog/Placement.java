package io.isochron.catalog;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which nodes should hold a shard. The answer is stable once it is followed.
 *
 * <p>Where a shard has holders to spare, the later in its list stay. So adding a holder at the end
 * is all that it takes to move a copy, and a new supervisor finishes what the last one began.
 */
public final class Placement {
  /** The machines that a shard is kept on where the table's engines have the nodes. */
  public static final int WANTED_MACHINES = 3;

  /** The machines without which a shard cannot be written. */
  public static final int FEWEST_MACHINES = 2;

  /** Smallest first. A real server has users of its own, and gets only the tables that name it. */
  private static final List<String> LENDING_ENGINES =
      List.of("column", "analytic", "row", "memory");

  /**
   * When a shard gets a copy in an engine that its table does not name. Its stages cannot be
   * released until it has copies in two failure domains.
   */
  public enum Borrowing {
    NEVER,
    /** If its own engines have no place for it in a second domain. */
    FOR_WANT_OF_NODES,
    /** Also if the nodes that they have there are excluded or leaving. */
    FOR_ABSENT_NODES_TOO
  }

  private final Map<String, Node> nodes;
  private final FailureDomains domains;
  private final Set<String> excluded;
  private final Set<String> shunned;
  private final Borrowing borrowing;
  private final Map<String, List<Node>> usable;
  private final Map<String, List<Node>> byMachine;

  /** A leaving node gets no copy. */
  public Placement(Map<String, Node> nodes, FailureDomains domains) {
    this(nodes, domains, Set.of(), Set.of());
  }

  /**
   * @param excluded get no copy either
   * @param shunned keep their copies, and get another only if that keeps a shard further apart
   */
  public Placement(
      Map<String, Node> nodes, FailureDomains domains, Set<String> excluded, Set<String> shunned) {
    this(nodes, domains, excluded, shunned, Borrowing.NEVER);
  }

  public Placement(
      Map<String, Node> nodes,
      FailureDomains domains,
      Set<String> excluded,
      Set<String> shunned,
      Borrowing borrowing) {
    this.borrowing = borrowing;
    this.domains = domains;
    this.nodes = nodes;
    this.shunned = shunned;
    this.excluded = excluded;
    usable =
        nodes.values().stream()
            .filter(this::isUsable)
            .sorted(Comparator.comparing(Node::name))
            .collect(Collectors.groupingBy(Node::role));
    byMachine = nodes.values().stream().collect(Collectors.groupingBy(Node::machine));
  }

  public boolean isUsable(Node node) {
    return !node.leaving() && !excluded.contains(node.name());
  }

  public boolean isExcluded(String node) {
    return excluded.contains(node);
  }

  /** The nodes of an engine that may get copies. */
  public List<Node> usable(String engine) {
    return usable.getOrDefault(engine, List.of());
  }

  public List<Node> nodes(List<String> names) {
    return names.stream().map(name -> requireNonNull(nodes.get(name))).toList();
  }

  boolean keepsSafe(List<Node> holders) {
    return domains.keepSafe(holders);
  }

  /** The present holders that would stay if no other node could be had. */
  public List<Node> kept(List<String> copies, List<String> present) {
    Choice choice = new Choice(copies, present, _ -> true);
    choice.keepSpares();
    choice.keepBorrowed();
    choice.keepLastResorts();
    return choice.chosen;
  }

  /**
   * A holder for each of the table's copies, then any that it takes to reach three machines and two
   * zones. Present holders stay where they can, in their order. New ones follow, and are added to
   * the loads.
   *
   * <p>An excluded node keeps a copy that no other can take. A leaving one does so only if its
   * engine would otherwise have none or has no room, or the shard would be in one failure domain.
   */
  public List<String> wanted(Table table, List<String> present, Loads loads) {
    return wanted(table, present, loads, _ -> true);
  }

  /** The same, where only some nodes may take a new copy. */
  public List<String> wanted(
      Table table, List<String> present, Loads loads, Predicate<Node> mayTake) {
    Choice choice = new Choice(table.copies(), present, mayTake);
    choice.fillEngines(table, loads);
    choice.keepSpares();
    choice.addMachines(table, loads);
    choice.addDomain(choice.engines, table, loads);
    choice.keepBorrowed();
    choice.borrow(table, loads);
    choice.keepLastResorts();
    List<String> names = choice.chosen.stream().map(Node::name).toList();
    List<String> order = Stream.concat(present.stream(), names.stream()).distinct().toList();
    if (order.size() == present.size()) {
      return order.stream().filter(names::contains).toList();
    }
    nodes(order.subList(present.size(), order.size())).forEach(node -> loads.add(node, table.id()));
    // A node that was added for its machine may make an earlier one of its engine needless.
    return wanted(table, order, loads, mayTake);
  }

  /** A node that could take a copy, with what speaks for and against it. */
  private record Candidate(
      Node node,
      Separation separation,
      boolean isShunned,
      boolean hasItsShare,
      boolean addsNoMachine,
      int copies,
      int copiesOnMachine,
      long bytes) {
    static final Comparator<Candidate> BEST_FIRST =
        Comparator.comparing(Candidate::separation, Comparator.reverseOrder())
            .thenComparing(Candidate::isShunned)
            .thenComparing(Candidate::hasItsShare)
            .thenComparing(Candidate::addsNoMachine)
            .thenComparingInt(Candidate::copies)
            .thenComparingInt(Candidate::copiesOnMachine)
            .thenComparingLong(Candidate::bytes);
  }

  /** The holders of one shard, as they are chosen. */
  private final class Choice {
    final List<Node> chosen = new ArrayList<>();
    private final List<String> copies;
    private final List<String> engines;
    private final List<Node> latestFirst;
    private final List<Node> borrowed;
    private final Predicate<Node> mayTake;

    Choice(List<String> copies, List<String> present, Predicate<Node> mayTake) {
      this.mayTake = mayTake;
      this.copies = copies;
      engines = copies.stream().distinct().toList();
      latestFirst =
          nodes(present.reversed()).stream().filter(node -> engines.contains(node.role())).toList();
      borrowed = nodes(present.reversed()).stream().filter(node -> mayLend(node.role())).toList();
      for (Node node : latestFirst) {
        if (isUsable(node) && lacking(node.role()) > 0) {
          chosen.add(node);
        }
      }
    }

    private boolean mayLend(String engine) {
      return borrowing != Borrowing.NEVER
          && LENDING_ENGINES.contains(engine)
          && !engines.contains(engine);
    }

    private int lacking(String engine) {
      return Collections.frequency(copies, engine) - chosenIn(engine);
    }

    private int chosenIn(String engine) {
      return (int) chosen.stream().filter(node -> node.role().equals(engine)).count();
    }

    /** The engines with the least choice go first, so that the others can avoid their machines. */
    void fillEngines(Table table, Loads loads) {
      List<String> wanting =
          engines.stream()
              .filter(engine -> lacking(engine) > 0)
              .sorted(Comparator.comparingInt(engine -> usable(engine).size()))
              .toList();
      for (String engine : wanting) {
        for (int more = lacking(engine); more > 0; more--) {
          best(usable(engine).stream(), table, loads).ifPresent(chosen::add);
        }
      }
    }

    void keepSpares() {
      for (Node node : latestFirst) {
        boolean irreplaceable = usable(node.role()).isEmpty() && chosenIn(node.role()) == 0;
        if (irreplaceable && !isExcluded(node.name())) {
          chosen.add(node);
        }
      }
      List<Node> spares = latestFirst.stream().filter(Placement.this::isUsable).toList();
      keepUpTo(WANTED_MACHINES, spares);
      keepSecondDomain(spares);
    }

    void addMachines(Table table, Loads loads) {
      for (int more = WANTED_MACHINES - Separation.allMachines(chosen); more > 0; more--) {
        Stream<Node> candidates = engines.stream().flatMap(engine -> usable(engine).stream());
        best(candidates.filter(this::isOnNewMachine), table, loads).ifPresent(chosen::add);
      }
    }

    void addDomain(List<String> among, Table table, Loads loads) {
      if (!domains.keepSafe(chosen)) {
        Stream<Node> candidates = among.stream().flatMap(engine -> usable(engine).stream());
        best(candidates.filter(this::isInSecondDomain), table, loads).ifPresent(chosen::add);
      }
    }

    void keepBorrowed() {
      keepSecondDomain(borrowed.stream().filter(Placement.this::isUsable).toList());
    }

    void borrow(Table table, Loads loads) {
      if (borrowing == Borrowing.FOR_ABSENT_NODES_TOO || !domains.keepSafe(latestFirst)) {
        for (String engine : LENDING_ENGINES) {
          if (mayLend(engine)) {
            addDomain(List.of(engine), table, loads);
          }
        }
      }
    }

    void keepLastResorts() {
      for (Node node : latestFirst) {
        boolean findsNoRoom = usable(node.role()).size() > chosenIn(node.role());
        if (lacking(node.role()) > 0
            && !chosen.contains(node)
            && (isExcluded(node.name()) || findsNoRoom)) {
          chosen.add(node);
        }
      }
      keepUpTo(FEWEST_MACHINES, latestFirst);
      keepSecondDomain(latestFirst);
      keepSecondDomain(borrowed);
    }

    private void keepSecondDomain(List<Node> holders) {
      if (!domains.keepSafe(chosen)) {
        holders.stream().filter(this::isInSecondDomain).findFirst().ifPresent(chosen::add);
      }
    }

    private boolean isInSecondDomain(Node node) {
      return node.durable()
          && chosen.stream().anyMatch(it -> it.durable() && domains.areApart(it, node));
    }

    private void keepUpTo(int machines, List<Node> holders) {
      for (Node node : holders) {
        if (isOnNewMachine(node) && Separation.allMachines(chosen) < machines) {
          chosen.add(node);
        }
      }
    }

    private boolean isOnNewMachine(Node node) {
      return node.durable()
          && chosen.stream()
              .noneMatch(other -> other.durable() && other.machine().equals(node.machine()));
    }

    /**
     * For a new shard, a fourth machine is worth less than an even spread; the first three are not.
     */
    private Optional<Node> best(Stream<Node> candidates, Table table, Loads loads) {
      List<Node> with = new ArrayList<>(chosen);
      Set<String> machines =
          chosen.stream().filter(Node::durable).map(Node::machine).collect(Collectors.toSet());
      return candidates
          .filter(node -> !chosen.contains(node) && mayTake.test(node))
          .map(
              node -> {
                with.add(node);
                Separation separation = Separation.of(with);
                with.removeLast();
                int held = loads.copies(node, table.id());
                return new Candidate(
                    node,
                    separation,
                    shunned.contains(node.name()),
                    latestFirst.isEmpty() && held >= fairShare(node, table),
                    !node.durable() || machines.contains(node.machine()),
                    held,
                    // New copies of several engines would else be built on the same few machines.
                    latestFirst.isEmpty() ? 0 : copiesOnMachine(node, table, loads),
                    loads.bytes(node));
              })
          .min(Candidate.BEST_FIRST)
          .map(Candidate::node);
    }

    private int copiesOnMachine(Node node, Table table, Loads loads) {
      return byMachine.getOrDefault(node.machine(), List.of()).stream()
          .mapToInt(it -> loads.copies(it, table.id()))
          .sum();
    }

    private int fairShare(Node node, Table table) {
      return Math.ceilDiv(
          table.shardCount() * Collections.frequency(copies, node.role()),
          usable(node.role()).size());
    }
  }
}
