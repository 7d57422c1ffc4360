package io.isochron.loader.load;

import io.isochron.client.Sql;
import io.isochron.loader.input.Folder;
import io.isochron.loader.input.Inputs;
import io.isochron.loader.input.Scratch;
import io.isochron.loader.input.Source;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What a load has for one table. */
record Portion(String tableName, Inputs inputs) {
  /** The table as SQL text. */
  String sql() {
    return Sql.table(tableName);
  }

  /** One for each table, in the order of their names. */
  static List<Portion> of(Load load, int streams, Scratch scratch, Consumer<String> notes) {
    if (!load.hasSeveralTables()) {
      return List.of(of(load.table(), load.files(), streams, scratch, notes));
    }
    List<Portion> portions = new ArrayList<>();
    for (Path folder : Folder.ofTables(load.files().getFirst(), notes)) {
      portions.add(
          of(String.valueOf(folder.getFileName()), List.of(folder), streams, scratch, notes));
    }
    return portions;
  }

  private static Portion of(
      String table, List<Path> named, int streams, Scratch scratch, Consumer<String> notes) {
    List<Source> sources = new ArrayList<>();
    for (Path file : Folder.files(named, notes)) {
      sources.add(Source.of(file, scratch));
    }
    return new Portion(Sql.tableName(table), new Inputs(sources, true, streams));
  }
}
