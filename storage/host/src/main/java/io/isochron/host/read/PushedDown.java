package io.isochron.host.read;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.IsochronException;
import io.isochron.engine.Aggregation;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Fragments;
import io.isochron.engine.fragment.Page;
import io.isochron.host.copy.CopyHandle;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.ReadCalls;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One scan's try at having the engine compute its program. One thread at a time. */
final class PushedDown {
  private final Fragments fragments;
  private final ReadCalls.OpenScan request;
  private final CopyHandle handle;
  private @Nullable List<Page> pages;

  PushedDown(Fragments fragments, ReadCalls.OpenScan request, CopyHandle handle) {
    this.fragments = fragments;
    this.request = request;
    this.handle = handle;
  }

  /** The scan's rows, or none if the engine has made its {@link #pages}. */
  BatchCursor orElse(Supplier<BatchCursor> rows) {
    Scan scan = request.scan();
    if (handle.copy().aggregates()
        && request.program() instanceof Program.Fragment fragment
        && scan.first() == scan.last()
        && !scan.changedOnly()
        && scan.keys().isAll()
        && scan.first() >= handle.copy().historyFloor()
        && fragment.backfills().stream().noneMatch(it -> scan.returns(it.column()))) {
      fragments.pushdown(fragment.bytes()).ifPresent(this::ask);
    }
    return pages == null ? rows.get() : BatchCursor.of(List.of());
  }

  private void ask(Fragments.Pushdown pushdown) {
    Aggregation.Totals totals;
    try {
      totals = handle.copy().aggregate(request.scan().last(), pushdown.wanted());
    } catch (IsochronException e) {
      throw handle.screen(e);
    }
    handle.requireHistory(request.scan().last());
    if (totals != null) {
      pages = totals.groups() == 0 ? List.of() : List.of(pushdown.page().apply(totals));
    }
  }

  Optional<List<Page>> pages() {
    return Optional.ofNullable(pages);
  }
}
