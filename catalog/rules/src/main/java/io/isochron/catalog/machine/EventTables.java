package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Securable;
import java.util.List;
import java.util.stream.Stream;

/** Finds the tables that an event is about, whose auditors see it whatever becomes of the names. */
final class EventTables {
  private EventTables() {}

  /** One of the events of a command that has just run in a draft. */
  static AuditEvent of(AuditEvent event, Command.Definition command, Draft draft) {
    CatalogState before = draft.before;
    if (event.kind().equals("drop_view") || !event.tables().isEmpty()) {
      return event;
    }
    return event.about(
        switch (command) {
          case Command.CreateTable it ->
              List.of(requireNonNull(draft.tableIds.get(it.name())).getLast());
          case Command.DropTable it -> List.of(it.table());
          case Command.ChangeColumns it -> List.of(it.table());
          case Command.ChangeConstraints it -> List.of(it.table());
          case Command.RenameTable it -> List.of(it.table());
          case Command.RebuildTable it -> List.of(it.table());
          case Command.SetEngines it -> List.of(it.table());
          case Command.SetPolicies it -> List.of(it.table());
          case Command.RaiseFloor it -> List.of(it.table());
          case Command.CreateIndex it -> List.of(it.table());
          case Command.DropIndexes _ -> List.of(before.indexed(event.object()).id());
          case Command.CreateTag it -> requireNonNull(draft.tags.get(it.name())).tables();
          case Command.DropTag it -> before.tag(it.name()).tables();
          case Command.SetComment it -> tablesAmong(Stream.of(it.thing()));
          case Command.SetOwner it -> tablesAmong(Stream.of(it.thing()));
          case Command.Grant it ->
              tablesAmong(
                  it.things().stream()
                      .filter(thing -> before.nameOf(thing).equals(event.object())));
          default -> List.of();
        });
  }

  /** An event of a write, whose object lists tables by the names that the write sees. */
  static AuditEvent of(AuditEvent event, OpenWrite write, Draft draft) {
    CatalogState seen = Branches.seenBy(draft.before, write.id());
    String listed = "," + event.object() + ",";
    return event.about(
        Stream.concat(write.tables().stream(), write.newTables().stream())
            .filter(
                id ->
                    seen.findName(Securable.table(id))
                        .filter(name -> listed.contains("," + name + ","))
                        .isPresent())
            .distinct()
            .toList());
  }

  private static List<Integer> tablesAmong(Stream<Securable> things) {
    return things.filter(it -> it.kind() == Securable.Kind.TABLE).map(Securable::id).toList();
  }
}
