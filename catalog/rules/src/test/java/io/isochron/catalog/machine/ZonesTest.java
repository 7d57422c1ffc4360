package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Staged;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The catalog's own checks that a commit is on disks in two zones. */
class ZonesTest {
  private static final String ENGINES = "row-1=a column-1=a memory-1=b";

  @Test
  void sealersInOneZoneAreRefusedAndTheWriteCanBeSealedAgain() {
    Script script = cluster(ENGINES);
    int table = script.create("t");
    long write = script.begin(null, table);

    assertThat(script.refusal(sealedBy(script, write, table, "row-1", "column-1")).message())
        .contains("two zones");
    assertThat(script.submit(sealedBy(script, write, table, "row-1", "memory-1")).delta())
        .isEqualTo(2);
  }

  @Test
  void anEntryOfAnEarlierFormatStillCommitsWithSealersInOneZone() {
    Script script = cluster(4, ENGINES);
    script.format = 0;
    script.submit(create("in_one_zone", "row", "column"));

    assertThat(script.write(script.create("t"), 0)).isEqualTo(3);
  }

  @Test
  void machinesAreEnoughInAClusterOfOneZoneAndWhereTheyHaveNone() {
    for (String nodes : List.of("row-1=a column-1=a memory-1=a", "row-1= column-1= memory-1=b")) {
      Script script = cluster(nodes);
      assertThat(script.write(script.create("t"), 0)).isEqualTo(2);
    }
  }

  @Test
  void aSecondZoneCountsOnceANodeThereHasStartedAndUntilAllAreLeaving() {
    Script script = cluster("row-1=a column-1=a memory-1=a");
    int table = script.create("t");
    script.submit(new Command.AddNode(Script.node("row-2").inZone("b")));
    script.write(table, 0);

    script.start("row-2");
    Command commit = script.commit(script.begin(null, table), table, 0);
    assertThat(script.refusal(commit).state()).isEqualTo(SqlState.UNAVAILABLE);

    script.submit(new Command.RetireNode("row-2"));
    assertThat(script.submit(commit).delta()).isEqualTo(3);
  }

  @Test
  void noTableIsMadeInOneZoneOrLeftThere() {
    Script script = cluster(ENGINES + " row-2=b row-3=a");
    assertThat(script.refusal(create("t", "column")).state()).isEqualTo(SqlState.UNAVAILABLE);
    script.submit(create("t", "row", "column"));
    assertThat(script.table(1).shards()).allMatch(shard -> shard.holders().contains("row-2"));

    assertThat(script.refusal(new Command.RetireNode("row-2")).message())
        .contains("no other node could take");

    Script narrow = cluster(ENGINES);
    assertThat(narrow.refusal(create("t", "row", "column")).message()).contains("two zones");
    assertThat(
            narrow
                .refusal(new Command.SetEngines(narrow.create("u"), List.of("row", "column")))
                .message())
        .contains("two zones");
  }

  @Test
  void aLogInOneZoneCarriesNoRows() {
    Script script = cluster(ENGINES + " catalog-1=a catalog-2=a catalog-3=a");
    assertThat(script.refusal(carrying(script, script.create("t"))).message()).contains("one zone");
  }

  @Test
  void aZoneWithMostMembersCommitsNothingAlone() {
    Script script = cluster(ENGINES + " catalog-1=a catalog-2=a catalog-3=b");
    Command commit = carrying(script, script.create("t"));
    script.submit(new Command.Mark(script.boot("catalog-3"), false));
    assertThat(script.refusal(commit).message()).contains("two zones");

    script.submit(new Command.Mark(script.boot("catalog-3"), true));
    script.submit(new Command.Mark(script.boot("catalog-1"), false));
    assertThat(script.submit(commit).delta()).isEqualTo(2);
  }

  private static Script cluster(String zones) {
    return cluster(Format.CURRENT, zones);
  }

  private static Script cluster(int version, String zones) {
    return new Script(
        version,
        Stream.of(("gateway-1=a " + zones).split(" ", -1))
            .map(it -> it.split("=", -1))
            .map(it -> Script.node(it[0]).inZone(it[1]))
            .toList());
  }

  private static Command create(String name, String... engines) {
    return new Command.CreateTable(name, Script.SCHEMA, List.of(engines), "ada", null);
  }

  private static Command sealedBy(Script script, long write, int table, String... nodes) {
    Staged staged = new Staged(table, 0, Script.MANIFEST);
    Command.Seal seal = new Command.Seal(staged, Stream.of(nodes).map(script::boot).toList());
    return new Command.Commit(write, List.of(staged), List.of(seal), null);
  }

  private static Command carrying(Script script, int table) {
    Command.Claim claim = new Command.Claim(List.of(table), null, null, false);
    long write = script.submit(new Command.Open("ada", claim)).index();
    return new Command.CommitRows(write, List.of(new Command.Rows(table, 0, 1, new byte[8])), null);
  }
}
