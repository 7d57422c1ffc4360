package io.isochron.catalog.machine;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.SetAside;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.View;
import java.util.HashSet;
import java.util.Set;

/**
 * Makes a state {@linkplain Integrity sound} where no statement could: after a replay has lost a
 * table ahead of its purge, and after the rules of version 3. It takes no delta.
 */
final class Repairs {
  private Repairs() {}

  /** Drops whatever names a table that is gone. A follower gets back what no longer does. */
  static void dropDangling(Draft draft) {
    SetAside aside = draft.site.setAside();
    draft.views = draft.views.plusAll(aside.views());
    aside.sequences().values().forEach(it -> SequenceRules.put(draft, it));
    Access access = draft.access;
    draft.access =
        new Access(
            access.shared(),
            access.users(),
            Draft.persistent(access.grants()).plusAll(aside.grants()),
            access.schemas());
    draft.comments = draft.comments.plusAll(aside.comments());
    CatalogState whole = draft.state();
    drop(draft);
    Site.Upstream upstream = draft.site.upstream();
    if (upstream != null) {
      draft.site =
          draft.site.with(
              upstream.with(
                  new SetAside(
                      Diffs.changed(draft.views, whole.views()),
                      Diffs.changed(draft.sequences.byName(), whole.sequences().byName()),
                      Diffs.changed(draft.access.grants(), whole.access().grants()),
                      Diffs.changed(draft.comments, whole.comments()))));
    }
  }

  private static void drop(Draft draft) {
    Dependents.followLoss(draft);
    Set<Securable> things = Integrity.things(draft.state());
    draft.access.grants().keySet().stream()
        .filter(it -> !things.contains(it))
        .forEach(it -> Ownership.forget(draft, it));
    Comments.forgetGone(draft);
  }

  /** Gives each view an id of its own, with the rights that it has shared. */
  static void separateViews(Draft draft) {
    Set<Integer> ids = new HashSet<>();
    for (View view : draft.views.values()) {
      if (!ids.add(view.id())) {
        View apart = view.withId(Views.nextId(draft));
        draft.views = draft.views.plus(view.name(), apart);
        Ownership.put(
            draft, Securable.view(apart.id()), draft.access.on(Securable.view(view.id())));
      }
    }
  }
}
