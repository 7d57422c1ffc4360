package io.isochron.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.cold.ColdReader;
import io.isochron.cold.ColdWriter;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.core.batch.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Changes a whole backup, and makes every checksum in it fit. */
public final class Forger {
  private final Path folder;
  private final BackupLocation place;
  private final Contents old;

  public Forger(Path folder) {
    this.folder = folder;
    place = BackupLocation.of(folder.toString(), Map.of());
    old = place.contents();
  }

  /** Rewrites every Parquet file of a table that has never been rebuilt. */
  public void changeVersions(String name, UnaryOperator<Batch> change) throws IOException {
    Table table = old.state().table(name, old.state().lastDelta()).orElseThrow();
    UnaryOperator<List<ColdFile>> forge =
        files -> files.stream().map(it -> rewritten(table, it, change)).toList();
    Contents.Versions versions = old.table(table.id());
    TableHistory history = versions.history();
    Map<Integer, Contents.Versions> tables = new TreeMap<>(old.tables());
    tables.put(
        table.id(),
        new Contents.Versions(
            history.withStored(history.stored().map(it -> it.withFiles(forge.apply(it.files())))),
            versions.hot().stream().map(forge).toList()));
    seal(new Contents(old.state(), old.deltas(), tables, old.events(), old.serial()));
  }

  public void changeDeltas(UnaryOperator<DeltaRecord> change) throws IOException {
    List<Contents.Blob> deltas =
        old.deltas().stream()
            .map(
                it ->
                    place.putDeltas(
                        it.name() + "_00000000", place.deltas(it).stream().map(change).toList()))
            .toList();
    seal(new Contents(old.state(), deltas, old.tables(), old.events(), old.serial()));
  }

  public void changeState(UnaryOperator<CatalogState> change) throws IOException {
    seal(
        new Contents(
            change.apply(old.state()), old.deltas(), old.tables(), old.events(), old.serial()));
  }

  private ColdFile rewritten(Table table, ColdFile file, UnaryOperator<Batch> change) {
    ColdStore store = FolderStore.at(folder, CatalogState.UNFORMED.clusterId());
    ColdWriter writer =
        new ColdWriter(
            store,
            table.everyColumn(),
            table.schema().valueIds(),
            file.shard(),
            () -> file.name().replace(".parquet", "_00000000.parquet"),
            Integer.MAX_VALUE);
    new ColdReader(store).readBack(List.of(file)).map(change).forEach(writer::add);
    return writer.finish().getFirst();
  }

  private void seal(Contents forged) throws IOException {
    Files.delete(folder.resolve("seal"));
    Files.delete(folder.resolve("contents"));
    assertThat(place.tryToSeal(forged, "_00000000")).isTrue();
    place.tidy(forged);
    place.verify(place.contents());
  }
}
