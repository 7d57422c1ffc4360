package io.isochron.loader.watch;

import io.isochron.config.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The last saved deliveries that may have been written in place. They are kept in a file, since a
 * writer may go on while no loader runs.
 */
record DoubtfulDeliveries(Path file) {
  private static final int MOST = 16;
  private static final Pattern ENTRY = Pattern.compile("(\\d{1,18}) (\\d{1,18}) ([^/]+)/");

  /** A delivery, and how many bytes it had when a delta saved it. */
  record Entry(long delta, long bytes, String name) {}

  List<Entry> all() {
    return ENTRY
        .matcher(Files.exists(file) ? TextFiles.read(file) : "")
        .results()
        .map(it -> new Entry(Long.parseLong(it.group(1)), Long.parseLong(it.group(2)), it.group(3)))
        .toList();
  }

  void add(Entry entry) {
    List<Entry> all = Stream.concat(except(entry.name()), Stream.of(entry)).toList();
    write(all.subList(Math.max(0, all.size() - MOST), all.size()));
  }

  void remove(String name) {
    write(except(name).toList());
  }

  private Stream<Entry> except(String name) {
    return all().stream().filter(it -> !it.name().equals(name));
  }

  private void write(List<Entry> entries) {
    if (!entries.equals(all())) {
      TextFiles.write(
          file,
          entries.stream()
              .map(it -> it.delta() + " " + it.bytes() + " " + it.name() + "/\n")
              .collect(Collectors.joining()));
    }
  }
}
