package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.TaggedDeltas;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules take the generations of a rebuilt table for one table. */
class GenerationsTest {
  private static final Age TWO_DELTAS = Age.parse("2 deltas");

  private final Script script = new Script();
  private final int first = script.create("t");

  private static Command as(Command.Definition command) {
    return new Command.As(User.ADMIN, command, null);
  }

  private int rebuild(int id) {
    long delta = script.submit(as(new Command.RebuildTable(id, Script.SCHEMA, false))).delta();
    return script.state().table("t", delta).orElseThrow().id();
  }

  @Test
  void retentionStopsAtATagFromBeforeARebuild() {
    long tagged = script.write(first, 0);
    script.submit(as(new Command.CreateTag("hold", tagged, List.of(first), User.ADMIN)));
    script.submit(as(new Command.SetPolicies(first, null, TWO_DELTAS, true, false, null)));
    int latest = rebuild(rebuild(first));
    script.write(latest, 0);
    Command byPolicy = new Command.RaiseFloor(latest, script.write(latest, 0), TWO_DELTAS);

    assertThat(TaggedDeltas.highestFloor(script.state(), script.table(latest))).isEqualTo(tagged);
    assertThat(script.refusal(byPolicy).state()).isEqualTo(SqlState.DEPENDED_ON);

    script.submit(as(new Command.SetPolicies(latest, null, null, true, true, true)));
    script.submit(byPolicy);
    assertThat(script.table(first).history().isReadable(tagged)).isTrue();
  }

  @Test
  void everyGenerationGetsTheTablesEngines() {
    script.submit(as(new Command.SetEngines(first, List.of("row", "column"))));
    script.submit(as(new Command.SetEngines(rebuild(first), List.of("row", "memory"))));
    assertThat(script.table(first).copies()).containsExactly("row", "memory");
  }

  @Test
  void aRevokeTakesBackAGrantThatFormat3LeftOnOneGeneration() {
    Script old = new Script(3);
    Securable ended = Securable.table(old.create("t"));
    long delta = old.submit(as(new Command.RebuildTable(ended.id(), Script.SCHEMA, false))).delta();
    Securable latest = Securable.table(old.state().table("t", delta).orElseThrow().id());
    old.submit(publicSelect(false, ended));
    assertThat(old.state().access().on(ended).given()).containsKey(User.PUBLIC);

    old.format = 4;
    old.submit(publicSelect(true, latest));
    assertThat(old.state().access().on(ended).given()).isEmpty();
  }

  private static Command publicSelect(boolean revoke, Securable table) {
    return as(
        new Command.Grant(
            revoke, List.of(Right.SELECT), List.of(table), List.of(User.PUBLIC), Map.of()));
  }

  @Test
  void aDefinitionThatARebuildHasOvertakenChangesNoPartOfTheTable() {
    rebuild(first);
    for (Command.Definition late :
        List.of(
            new Command.DropTable(first, true, false, User.ADMIN, null),
            new Command.RaiseFloor(first, script.state().lastDelta()),
            new Command.SetOwner(Securable.table(first), User.ADMIN, Map.of()),
            new Command.SetPolicies(first, null, TWO_DELTAS, true, false, null))) {
      assertThat(script.refusal(as(late)).state()).isEqualTo(SqlState.ROLLED_BACK);
    }
  }
}
