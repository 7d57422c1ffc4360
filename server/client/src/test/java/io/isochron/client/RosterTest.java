package io.isochron.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.NettyNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Map<String, Node> admitted = new ConcurrentHashMap<>();
  private volatile boolean refusing;
  private PretendMembers members;
  private Roster roster;

  @BeforeEach
  void serve(@TempDir Path folder) {
    members = new PretendMembers(folder, 1);
    NettyNetwork port = members.ports.getFirst();
    port.serve(
        OperatorMethods.MEMBERS,
        _ -> completedFuture(new OperatorMethods.Members(Map.copyOf(admitted), List.of())));
    port.serve(OperatorMethods.SUBMIT, command -> completedFuture(obey(command)));
    roster = new Roster(new Operator(members.file));
  }

  private Accepted obey(Command command) {
    if (refusing) {
      throw SqlState.DUPLICATE_OBJECT.error("that address is taken");
    } else if (command instanceof Command.AddNode(Node node)) {
      admitted.put(node.name(), node);
    } else {
      admitted.remove(((Command.RetireNode) command).name());
    }
    return new Accepted(1, 0);
  }

  @AfterEach
  void close() {
    roster.operator().close();
    members.close();
  }

  private String addGateway(Consumer<NodeConfig> start) {
    return roster
        .add((config, used) -> config.next("gateway", null, used), null, start, _ -> {}, PATIENCE)
        .name();
  }

  @Test
  void nodesThatAreAddedAtOnceAreAllInTheFile() {
    List<CompletableFuture<String>> adding =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> addGateway(_ -> {}), Thread::startVirtualThread))
            .limit(8)
            .toList();

    List<String> names = adding.stream().map(CompletableFuture::join).toList();

    assertThat(names).doesNotHaveDuplicates();
    assertThat(members.config().without("first").withRole("gateway"))
        .map(NodeConfig::toNode)
        .hasSize(8)
        .containsExactlyInAnyOrderElementsOf(admitted.values());
  }

  @Test
  void anAdditionThatWasCutOffIsFinishedByTheNext() {
    assertThatThrownBy(() -> addGateway(RosterTest::interrupt))
        .isInstanceOf(CancellationException.class);

    assertThat(addGateway(_ -> {})).isEqualTo("gateway-1");
    assertThat(addGateway(_ -> {})).isEqualTo("gateway-2");
  }

  @Test
  void aRemovalThatFailsLeavesAnAdditionUnfinished() {
    assertThatThrownBy(() -> addGateway(RosterTest::interrupt))
        .isInstanceOf(CancellationException.class);
    refusing = true;
    assertThatThrownBy(() -> roster.remove("gateway-1", PATIENCE)).hasMessageContaining("is taken");
    assertThat(roster.isBeingAdded("gateway-1")).isTrue();

    refusing = false;
    roster.remove("gateway-1", PATIENCE);
    assertThat(roster.isBeingAdded("gateway-1")).isFalse();
  }

  @Test
  void aSpareThatVotesOutlastsEveryFirstMemberInTheFile() {
    for (int i = 0; i < 2; i++) {
      members.file.write(members.config().with(members.config().next("spare", null, _ -> false)));
    }

    roster.strike(List.of("catalog-1"), () -> Set.of("catalog-3"));

    assertThat(members.config().withRole("catalog"))
        .map(it -> it.name() + " " + it.spare())
        .containsExactly("catalog-2 true", "catalog-3 false");
  }

  private static void interrupt(NodeConfig node) {
    throw new CancellationException(node.name());
  }

  @Test
  void anAdditionThatIsUnderWayIsLeftAlone() {
    addGateway(
        node -> {
          assertThat(addGateway(_ -> {})).isEqualTo("gateway-2");
          assertThatThrownBy(() -> roster.remove(node.name(), PATIENCE))
              .hasMessageContaining("another command is adding gateway-1");
        });
    assertThat(admitted).containsOnlyKeys("gateway-1", "gateway-2");
  }

  @Test
  void anAdditionThatIsRefusedLeavesNothingInTheFile() {
    refusing = true;
    assertThatThrownBy(() -> addGateway(_ -> {})).hasMessageContaining("is taken");
    assertThat(members.config().names()).containsExactly("first", "catalog-1");
  }

  @Test
  void aMemberThatTheFileLacksKeepsItsNameAndCanBeRemoved() {
    admitted.put("gateway-1", Node.of("gateway-1", "gateway", "127.0.0.1:19050", "gateway-1"));
    assertThat(addGateway(_ -> {})).isEqualTo("gateway-2");
    roster.remove("gateway-1", PATIENCE);
    assertThat(admitted).containsOnlyKeys("gateway-2");
  }
}
