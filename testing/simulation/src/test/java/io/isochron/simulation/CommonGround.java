package io.isochron.simulation;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.isochron.catalog.Command;
import io.isochron.catalog.feed.StateDigest;
import io.isochron.catalog.machine.Branches;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.Audit;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableOptions;
import io.isochron.core.bytes.Since;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What today's rules and the frozen ones must agree on after one request: all that format 4 has,
 * but for the single fields that differ on purpose.
 */
final class CommonGround {
  private static final StateDigest FORMAT_4 = new StateDigest(4);

  private final CatalogState before;
  private final CatalogState after;
  private final Command command;

  /** The frozen rules have no event for a foreign key or a default that goes by cascade. */
  private final boolean hasCascaded;

  CommonGround(CatalogState before, Request request, Step frozen, Step decided) {
    this.before = before;
    after = decided.state();
    command = request instanceof Request.Submit submit ? submit.command() : null;
    hasCascaded = dropsRecorded(decided) > dropsRecorded(frozen);
  }

  /** Plain maps and lists, which are equal if the rules agree. */
  Object of(Object value) {
    return switch (value) {
      case null -> "null";
      case Record record -> partsOf(record);
      case Map<?, ?> map ->
          map.entrySet().stream().collect(toMap(it -> of(it.getKey()), it -> of(it.getValue())));
      case Set<?> set -> set.stream().map(this::of).collect(toSet());
      case List<?> list ->
          list.stream().filter(it -> !(hasCascaded && isDrop(it))).map(this::of).toList();
      default -> value.getClass().isArray() ? FORMAT_4.of(value) : value;
    };
  }

  private Map<String, Object> partsOf(Record record) {
    Map<String, Object> parts = new TreeMap<>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      Since since = component.getAnnotation(Since.class);
      if (since == null || since.value() <= FORMAT_4.format()) {
        parts.put(component.getName(), valueOf(component, record));
      }
    }
    parts.putAll(excused(record));
    parts.replaceAll((_, part) -> of(part));
    return parts;
  }

  private static Object valueOf(RecordComponent component, Record record) {
    try {
      var accessor = component.getAccessor();
      accessor.setAccessible(true);
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(component.toString(), e);
    }
  }

  /** What to compare in place of some of a record's components. */
  private Map<String, Object> excused(Record record) {
    return switch (record) {
      case Table table when Branches.findPlaced(before, table.id()) == null ->
          Map.of("shards", unpartnered(table.shards()));
      case DeltaRecord delta when delta.leftOut() > 0 ->
          Map.of("rowCount", delta.rowCount() + leftOutOfSeals(command));
      case AuditEvent event when event.kind().equals("set_policy") && setsOption(command) ->
          Map.of("detail", "");
      case AuditEvent event when event.kind().equals("create_tag") ->
          Map.of("detail", event.detail().replaceFirst(", sealed as \\p{XDigit}+,", ""));
      case EventRecord _ when hasCascaded -> Map.of("number", 0);
      case Audit _ when hasCascaded -> Map.of("lastEvent", 0);
      case Branch _ when hasCascaded || hasNewFields(ownEdits()) -> Map.of("bytes", 0);
      case Edits edits -> {
        Map<Integer, Edits.TableEdit> tables = new HashMap<>(edits.tables());
        tables.keySet().removeIf(this::getsOtherOptions);
        yield Map.of("tables", tables);
      }
      case CatalogState state when command instanceof Command.CommitEach -> {
        // A group's commits count as one stage, and the frozen rules keep only the last's count.
        Map<Long, Integer> stages = new HashMap<>(state.stages());
        stages.replace(state.index(), 0);
        yield Map.of("stages", stages);
      }
      default -> Map.of();
    };
  }

  /** A new table's shards trade holders, but each node keeps its copies in each place. */
  private static List<Object> unpartnered(List<Shard> shards) {
    List<String> places = new ArrayList<>();
    for (Shard shard : shards) {
      shard.holders().forEach(it -> places.add(shard.holders().indexOf(it) + " " + it));
    }
    return List.of(
        places.stream().sorted().toList(),
        shards.stream()
            .map(it -> List.of(it.holders().size(), it.released(), it.pending()))
            .toList());
  }

  private static long dropsRecorded(Step step) {
    Stream<AuditEvent> uncommitted =
        step.state().writes().values().stream().flatMap(it -> it.definitions().events().stream());
    return Stream.concat(step.events().stream(), uncommitted).filter(CommonGround::isDrop).count();
  }

  private static boolean isDrop(Object value) {
    return value instanceof EventRecord record
        ? isDrop(record.action())
        : value instanceof AuditEvent event
            && event.detail().matches("drop (constraint|the default of) .*");
  }

  /** The frozen rules count these among a delta's rows. */
  private static long leftOutOfSeals(Command command) {
    return switch (command) {
      case Command.Commit commit -> commit.leftOutOfSeals();
      case Command.IfUnchanged it -> leftOutOfSeals(it.commit());
      case null, default -> 0;
    };
  }

  private static boolean setsOption(Command command) {
    return switch (command) {
      case Command.SetPolicies set -> set.readLease() != null || set.expectEvery() != null;
      case Command.As as -> setsOption(as.command());
      case Command.Define define -> define.parts().stream().anyMatch(CommonGround::setsOption);
      case null, default -> false;
    };
  }

  /** Those of the write that the request defines something in, if it does. */
  private Edits ownEdits() {
    return command instanceof Command.Define define && after.writes().containsKey(define.write())
        ? after.writes().get(define.write()).definitions().edits()
        : Edits.NONE;
  }

  /** The frozen rules see no edit in that. */
  private boolean getsOtherOptions(int table) {
    Edits.TableEdit edit = ownEdits().tables().get(table);
    Table committed = before.tables().get(table);
    return edit != null && committed != null && !edit.options().equals(committed.options());
  }

  private boolean hasNewFields(Edits edits) {
    return edits.tags().values().stream().anyMatch(it -> it.seal() != null)
        || edits.tables().keySet().stream().anyMatch(this::getsOtherOptions)
        || edits.tables().values().stream().anyMatch(it -> !it.options().equals(TableOptions.NONE));
  }
}
