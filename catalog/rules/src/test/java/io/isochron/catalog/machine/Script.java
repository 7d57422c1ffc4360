package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.feed.StateDigest;
import io.isochron.catalog.member.Decider;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.Failure;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Drives a machine one entry at a time, beside a follower that gets only what the log holds. */
final class Script {
  static final List<String> ENGINES = List.of("row", "column", "memory");
  static final Schema SCHEMA =
      new Schema(List.of(new Column(6, "id", DataType.BIGINT, true, null)), List.of(6));
  static final Manifest MANIFEST = new Manifest(1, 10, 100, 7);

  final List<DeltaRecord> deltas = new ArrayList<>();
  final List<EventRecord> events = new ArrayList<>();
  Instant clock = Instant.parse("2027-01-05T12:00:00Z");

  /** That of the entries which it logs from now on. */
  int format = Format.CURRENT;

  private final Labels labels =
      label -> deltas.stream().filter(delta -> label.equals(delta.label())).findFirst();
  private Machine machine = new Machine(labels);
  private final Machine follower = new Machine(labels);
  private long index;
  private long sequence;

  Script() {
    this(Format.CURRENT);
  }

  /** Of a cluster that is formed at a version. */
  Script(int version) {
    this(
        version,
        Stream.of("gateway-1", "gateway-2", "row-1", "column-1", "memory-1")
            .map(Script::node)
            .toList());
  }

  Script(List<Node> nodes) {
    this(Format.CURRENT, nodes);
  }

  Script(int version, List<Node> nodes) {
    format = version;
    log(new Request.Bootstrap(new UUID(1, 2), nodes)).accepted();
    nodes.forEach(node -> start(node.name()));
  }

  static Node node(String name) {
    return Node.of(name, name.substring(0, name.indexOf('-')), name + ":1", name);
  }

  CatalogState state() {
    return machine.image().state();
  }

  Machine.Image image() {
    return machine.image();
  }

  /** For long scripts. The follower falls behind, so no other command may follow. */
  void submitUnchecked(Command command) {
    machine.apply(++index, new Entry(clock, request("gateway-1", command))).outcome().accepted();
  }

  Boot boot(String node) {
    return state().nodes().get(node).currentBoot();
  }

  Outcome log(Request request) {
    Entry entry = Entry.decode(new Entry(clock, request, true, 0, format).encode());
    index++;
    Step step = Rules.areFrozenFor(state(), entry) ? runEverywhere(entry) : decide(entry);
    deltas.addAll(step.deltas());
    events.addAll(step.events());
    if (!follower.image().state().equals(state())) {
      assertThat(digestOf(follower.image().state())).isEqualTo(digestOf(state()));
    }
    return step.outcome();
  }

  private Step runEverywhere(Entry entry) {
    follower.apply(index, entry);
    return machine.apply(index, entry);
  }

  private Step decide(Entry entry) {
    Decision decision = Decision.of(machine.image(), labels, 0, index, index, entry);
    machine = new Machine(decision.after(), labels);
    Result logged = (Result) Entry.decode(Decider.encoded(decision.entry())).request();
    follower.accept(logged, logged.effectOn(follower.image().state()).step());
    assertThat(follower.image().runs().equals(machine.image().runs())).isTrue();
    return decision.effect().step();
  }

  /** For states with arrays in their records, which are never equal. */
  private static long digestOf(CatalogState state) {
    return new StateDigest(Format.CURRENT).of(state);
  }

  void restartFromSnapshot() {
    Codec<Machine.Image> codec = Codec.of(Machine.Image.class);
    machine = new Machine(codec.decode(codec.encode(machine.image())), labels);
  }

  Machine.Run runOf(String node) {
    return machine.image().runs().get(node);
  }

  void start(String node) {
    start(node, 1 << 30);
  }

  void start(String node, long heapBytes) {
    log(new Request.Start(node, boot(node).index(), index, heapBytes)).accepted();
  }

  /** A command whose sender still waits for all its earlier ones. */
  Request.Submit request(String node, Command command) {
    return new Request.Submit(boot(node), sequence++, 0, command);
  }

  Accepted submit(String node, Command command) {
    return log(request(node, command)).accepted();
  }

  Accepted submit(Command command) {
    return submit("gateway-1", command);
  }

  Failure refusal(String node, Command command) {
    return requireNonNull(log(request(node, command)).refusal(), "the command was accepted");
  }

  Failure refusal(Command command) {
    return refusal("gateway-1", command);
  }

  int create(String name) {
    long delta = submit(new Command.CreateTable(name, SCHEMA, ENGINES, "ada", null)).delta();
    return state().table(name, delta).orElseThrow().id();
  }

  static Command.Open open(String label, Integer... tables) {
    return new Command.Open("ada", new Command.Claim(List.of(tables), null, label, true));
  }

  long begin(String label, Integer... tables) {
    return submit(open(label, tables)).index();
  }

  Command.Seal seal(Staged staged) {
    return new Command.Seal(staged, List.of(boot("row-1"), boot("column-1")));
  }

  Command.Commit commit(long write, int table, int... shards) {
    List<Staged> own =
        IntStream.of(shards).mapToObj(shard -> new Staged(table, shard, MANIFEST)).toList();
    return new Command.Commit(write, own, own.stream().map(this::seal).toList(), null);
  }

  long write(int table, int... shards) {
    return submit(commit(begin(null, table), table, shards)).delta();
  }

  Table table(int id) {
    return state().tables().get(id);
  }
}
