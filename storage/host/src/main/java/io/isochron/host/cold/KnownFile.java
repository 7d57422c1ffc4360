package io.isochron.host.cold;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.cold.ColdReader;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cold file or a listing that a table has, and where its record is. */
sealed interface KnownFile {
  int table();

  ColdFile file();

  /** The command that notes what a scrub has found of it. */
  default Command mark(boolean damaged) {
    return new Command.MarkColdFile(table(), file().name(), damaged);
  }

  /** A file whose record is in the catalog. */
  record InCatalog(int table, ColdFile file) implements KnownFile {}

  record Listing(int table, ColdListing listing) implements KnownFile {
    @Override
    public ColdFile file() {
      return listing.asFile();
    }

    /** Reads it. */
    List<KnownFile> files(ColdReader reader) {
      List<ColdFile> files = listing.withMarks(reader.filesIn(listing));
      return IntStream.range(0, files.size())
          .<KnownFile>mapToObj(at -> new InListing(table, files.get(at), listing.name(), at))
          .toList();
    }
  }

  record InListing(int table, ColdFile file, String listing, int place) implements KnownFile {
    @Override
    public Command mark(boolean damaged) {
      return new Command.MarkListedFile(table, listing, place, damaged);
    }
  }

  /** Those whose records are in the catalog itself. */
  static Stream<KnownFile> of(Table table) {
    return table.history().stored().flatMap(range -> of(table.id(), range));
  }

  static Stream<KnownFile> of(int table, ColdRange range) {
    return Stream.concat(
        range.files().stream().map(file -> new InCatalog(table, file)),
        range.listings().stream().map(listing -> new Listing(table, listing)));
  }
}
