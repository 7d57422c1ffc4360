package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.TypeChange;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.UserType;
import io.isochron.catalog.state.View;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the rules of version 3 have damaged is mended by a restore, and by the upgrade. */
class RepairsTest {
  private final Script script = new Script(3);
  private final int kept = script.create("kept");
  private final int purged = script.create("purged");

  private void alone(Command.Definition command) {
    script.submit(new Command.As(User.ADMIN, command));
  }

  /** Commits something that its transaction had dropped while another definition ran. */
  private void revive(
      Command.Definition create, Command.Definition drop, Command.Definition other) {
    long write =
        script.submit(new Command.Open(User.ADMIN, Writes.NOTHING, false, 0, true)).index();
    script.submit(
        new Command.Define(write, 1, List.of(new Command.As(User.ADMIN, create)), List.of()));
    Branch.Mark mark = script.state().writes().get(write).definitions().mark();
    script.submit(
        new Command.Define(write, 2, List.of(new Command.As(User.ADMIN, drop)), List.of()));
    alone(other);
    script.submit(new Command.RewindBranch(write, 3, mark));
    script.submit(new Command.CommitBranch(write));
    assertThat(Integrity.flaws(script.state())).hasSize(1);
  }

  private void reviveTag() {
    revive(
        new Command.CreateTag("close", script.state().lastDelta(), List.of(), User.ADMIN),
        new Command.DropTag("close"),
        new Command.DropTable(purged, true, false, User.ADMIN, null));
  }

  private static Command.Definition view(String name) {
    return new Command.CreateView(
        new View(
            0,
            name,
            "SELECT 1",
            List.of(),
            0,
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(),
            "UTC",
            Map.of()),
        false);
  }

  private static Command.Definition type(String name) {
    return new Command.ChangeType(name, new TypeChange.Create(List.of("x"), User.ADMIN));
  }

  @Test
  void aBackupWithATagOfAPurgedTableIsRestored() {
    reviveTag();
    CatalogState old = script.state();
    CatalogState restored =
        RestoredState.of(
            old,
            new UUID(3, 4),
            List.copyOf(old.nodes().values()),
            id -> script.table(id).history(),
            _ -> true);
    assertThat(restored.tag("close").tables()).containsExactly(kept);
  }

  @Test
  void theUpgradeTakesAPurgedTableOutOfATag() {
    reviveTag();
    script.submit(new Command.Upgrade(4));
    assertThat(script.state().tag("close").tables()).containsExactly(kept);
    alone(new Command.DropTag("close"));
  }

  @Test
  void theUpgradeGivesTwoViewsRightsOfTheirOwn() {
    revive(view("a"), new Command.DropViews(List.of("a"), false), view("b"));
    alone(new Command.CreateUser("ann", false, null));
    alone(
        new Command.Grant(
            false, List.of(Right.SELECT), List.of(Securable.view(1)), List.of("ann"), Map.of()));
    script.submit(new Command.Upgrade(4));
    assertThat(Integrity.flaws(script.state())).isEmpty();
    assertThat(script.state().views().values())
        .hasSize(2)
        .allMatch(it -> script.state().rights("ann").has(Right.SELECT, Securable.view(it.id())));
  }

  @Test
  void afterTheUpgradeTwoTypesOfOneIdLeaveEachOthersColumnsAlone() {
    revive(type("a"), new Command.ChangeType("a", new TypeChange.Drop()), type("b"));
    DataType used = script.state().type("b").type();
    alone(
        new Command.ChangeColumns(
            kept, new ColumnChange.Add("c", used, false, null, null, null), User.ADMIN, null));
    script.submit(new Command.Upgrade(4));
    alone(new Command.ChangeType("a", new TypeChange.Rename("z")));
    alone(new Command.ChangeType("z", new TypeChange.Drop()));
    assertThat(script.table(kept).column("c").type()).isEqualTo(used);
  }

  @Test
  void atVersion5TwoTypesGetIdsOfTheirOwnAndTheirColumnsFollow() {
    revive(type("a"), new Command.ChangeType("a", new TypeChange.Drop()), type("b"));
    DataType shared = script.state().type("b").type();
    alone(
        new Command.ChangeColumns(
            kept, new ColumnChange.Add("c", shared, false, null, null, null), User.ADMIN, null));
    script.submit(new Command.Upgrade(4));
    assertThat(UserType.toRenumber(script.state())).isEmpty();
    script.submit(new Command.Upgrade(5));
    script.format = 5;
    assertThat(UserType.toRenumber(script.state())).containsExactly("b");

    alone(new Command.ChangeType("b", new TypeChange.Renumber()));
    DataType own = script.state().type("b").type();
    alone(new Command.ChangeType("b", new TypeChange.Renumber()));
    assertThat(Integrity.flaws(script.state())).isEmpty();
    assertThat(script.table(kept).column("c").type()).isEqualTo(own).isNotEqualTo(shared);
  }

  /** Makes the cluster a standby that is upgraded before its primary, with two views of one id. */
  private void upgradeAsStandby() {
    revive(view("a"), new Command.DropViews(List.of("a"), false), view("b"));
    script.submit(new Command.OfSite(new SiteCommand.Fence(new UUID(5, 6))));
    StreamPosition end = StreamPosition.of(script.state());
    script.submit(
        new Command.OfSite(new SiteCommand.Demote(new Site.Promotion(end, end), Bytes.EMPTY)));
    script.submit(new Command.Upgrade(4));
  }

  @ParameterizedTest
  @EnumSource
  void aFollowerThatTakesOverBeforeItsPrimarysUpgradeGivesViewsIdsOfTheirOwn(
      SiteCommand.Promote.Kind kind) {
    upgradeAsStandby();
    script.submit(new Command.OfSite(new SiteCommand.Promote(kind, 1L << 51)));
    assertThat(Integrity.flaws(script.state())).isEmpty();
  }

  @Test
  void aRestoreOfAStandbysBackupGivesViewsIdsOfTheirOwn() {
    upgradeAsStandby();
    CatalogState old = script.state();
    CatalogState restored =
        RestoredState.of(
            old,
            new UUID(3, 4),
            List.copyOf(old.nodes().values()),
            id -> script.table(id).history(),
            _ -> true);
    assertThat(Integrity.flaws(RestoredState.skipping(restored, 1L << 51))).isEmpty();
  }
}
