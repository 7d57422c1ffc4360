package io.isochron.catalog.machine;

import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.FormerView;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the deltas at which views have their names, so that no old delta's name changes its schema.
 */
final class ViewLives {
  private ViewLives() {}

  /** Deltas and tags may have come since the views of a committing write were made. */
  static void dateFromCommit(Draft draft, Edits edits) {
    long earliest = joinedDelta(draft.before.tags(), draft.before.lastDelta());
    for (View view : edits.views().values()) {
      View old = draft.before.views().get(view.name());
      if ((old == null || old.id() != view.id())) {
        boolean followsOwnDelta = edits.makeDelta() && view.since() >= edits.delta();
        long since = view.since() + (followsOwnDelta ? draft.nextDelta() - edits.delta() : 0);
        draft.views = draft.views.plus(view.name(), view.withSince(Math.max(since, earliest)));
      }
    }
  }

  /**
   * Making or dropping a view takes no delta. It joins the latest one, unless a tag has fixed what
   * that shows.
   */
  static long joinedDelta(Map<String, Tag> tags, long latest) {
    return tags.values().stream().anyMatch(it -> it.delta() == latest) ? latest + 1 : latest;
  }

  /** The former views, with those that a draft has lost, in whatever way. */
  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  static List<FormerView> formerAfter(Draft draft, long lastDelta) {
    if (draft.views == draft.before.views()) {
      return draft.before.formerViews();
    }
    List<FormerView> all = new ArrayList<>(draft.before.formerViews());
    for (View old : draft.before.views().values()) {
      View now = draft.views.get(old.name());
      long until = now != null ? now.since() : joinedDelta(draft.tags, lastDelta);
      if (old.since() < until && !Namespace.isTemporary(old.name())) {
        add(all, new FormerView(old.name(), old.since(), until));
      }
    }
    return all.equals(draft.before.formerViews())
        ? draft.before.formerViews()
        : withNamesakes(draft, all);
  }

  /** A view that is made again and again takes one entry. */
  private static void add(List<FormerView> all, FormerView next) {
    for (int i = 0; i < all.size(); i++) {
      FormerView last = all.get(i);
      if (last.name().equals(next.name()) && last.until() == next.since()) {
        all.set(i, new FormerView(last.name(), last.since(), next.until()));
        return;
      }
    }
    all.add(next);
  }

  /** The others hid nothing that can still be read. */
  private static List<FormerView> withNamesakes(Draft draft, List<FormerView> all) {
    Map<String, Set<String>> byBareName =
        Stream.concat(
                draft.tables.values().stream().flatMap(Table::names), draft.views.keySet().stream())
            .collect(Collectors.groupingBy(draft.access::bareName, Collectors.toSet()));
    return all.stream()
        .filter(
            view ->
                byBareName.getOrDefault(draft.access.bareName(view.name()), Set.of()).stream()
                    .anyMatch(name -> !name.equals(view.name())))
        .toList();
  }
}
