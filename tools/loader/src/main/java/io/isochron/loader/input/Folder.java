package io.isochron.loader.input;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder whose files are a table's rows, as Spark, Hive, Arrow and DuckDB write one. */
public final class Folder {
  /** The endings under which programs write a file before they rename it. */
  private static final Pattern UNFINISHED =
      Pattern.compile("(?is).*(?:\\.(?:tmp|temp|part|partial|filepart|crdownload|_copying_)|~)");

  /** What a job keeps its files in until it commits them. */
  private static final Pattern STAGING = Pattern.compile("_temporary|\\.(?:spark|hive)-staging.*");

  private static final Pattern BOOKKEEPING =
      Pattern.compile("\\..*|_SUCCESS|_(?:common_)?metadata|_(?:started|committed)_.*");

  private final Path root;
  private final Consumer<String> notes;
  private final List<Path> files = new ArrayList<>();

  private Folder(Path root, Consumer<String> notes) {
    this.root = root;
    this.notes = notes;
  }

  public static boolean isUnfinished(String name) {
    return UNFINISHED.matcher(name).matches();
  }

  /**
   * At least one file, in the order of their names, or an error unless they are all of its rows.
   *
   * @param notes is told of what is left out
   */
  private static List<Path> files(Path root, Consumer<String> notes) {
    Folder folder = new Folder(root, notes);
    folder.add(root, null);
    return folder.checked();
  }

  /**
   * The files of some files and folders. However they are named, none may be of a table with a log,
   * or of a job that has not finished.
   */
  public static List<Path> files(List<Path> named, Consumer<String> notes) {
    List<Path> files = new ArrayList<>();
    for (Path path : named) {
      files.addAll(Files.isDirectory(path) ? files(path, notes) : List.of(path));
    }
    files.stream()
        .filter(it -> !it.toString().equals("-") && Files.isRegularFile(it))
        .map(Partition::target)
        .collect(groupingBy(it -> it.resolve("..").normalize(), LinkedHashMap::new, toList()))
        .forEach(Folder::requireNothingAbove);
    return files;
  }

  /** The folders, each named as a table, that make up a folder. There is at least one. */
  public static List<Path> ofTables(Path root, Consumer<String> notes) {
    List<Path> tables = new ArrayList<>();
    for (Path entry : entries(root)) {
      String name = String.valueOf(entry.getFileName());
      if (STAGING.matcher(name).matches()) {
        throw refusal(
            entry, "shows that its job has not finished; wait for the job, or run it again");
      } else if (name.startsWith(".") || name.startsWith("_")) {
        if (!BOOKKEEPING.matcher(name).matches()) {
          notes.accept(entry + " is left out, since its name begins with _");
        }
      } else if (!Files.isDirectory(entry)) {
        throw refusal(
            entry, "is no folder; --tables takes one folder for each table, named as the table");
      } else {
        tables.add(entry);
      }
    }
    if (tables.isEmpty()) {
      throw refusal(root, "has no folder that is named as a table");
    }
    return tables;
  }

  private static void requireNothingAbove(Path folder, List<Path> files) {
    Path staging = null;
    File success = null;
    boolean isJobs = true;
    for (Path above = folder; above != null; above = above.getParent()) {
      Path parent = above.getParent();
      if (hasLog(above) || parent != null && above.endsWith("data") && isIceberg(parent)) {
        throw ofTable(files.getFirst());
      }
      if (STAGING.matcher(String.valueOf(above.getFileName())).matches()) {
        throw unfinished(above);
      }
      if (isJobs) {
        Path own = above.resolve("_SUCCESS");
        success = success == null && Files.exists(own) ? own.toFile() : success;
        staging =
            names(above)
                .filter(STAGING.asMatchPredicate())
                .map(above::resolve)
                .findFirst()
                .orElse(staging);
        isJobs = Partition.isOne(above);
      }
    }
    requireFinished(staging, success, files);
  }

  /**
   * @param outerSuccess the nearest _SUCCESS in the folders above
   */
  private void add(Path folder, @Nullable File outerSuccess) {
    if (hasLog(folder) || isIceberg(folder)) {
      throw ofTable(root);
    }
    File own = folder.resolve("_SUCCESS").toFile();
    File success = own.exists() ? own : outerSuccess;
    int first = files.size();
    Path staging = null;
    for (Path entry : entries(folder)) {
      String name = String.valueOf(entry.getFileName());
      boolean isPartition = Partition.isOne(entry) && Files.isDirectory(entry);
      if (STAGING.matcher(name).matches()) {
        staging = entry;
      } else if (name.startsWith(".") || name.startsWith("_") && !isPartition) {
        if (!BOOKKEEPING.matcher(name).matches()) {
          notes.accept(entry + " is left out, since its name begins with _");
        }
      } else if (isPartition) {
        add(entry, success);
      } else if (isUnfinished(name)) {
        throw refusal(
            entry, "is named as an unfinished file or a spare copy; rename it, or remove it");
      } else if (!Files.isRegularFile(entry)) {
        throw refusal(
            entry,
            "is neither a file nor a folder named as in region=north; move it away, or name what is to be loaded");
      } else if (success == null || entry.toFile().length() > 0) {
        files.add(entry);
      }
    }
    requireFinished(staging, success, files.subList(first, files.size()));
  }

  /** A job that appends leaves the _SUCCESS of the one before it. */
  private static void requireFinished(
      @Nullable Path staging, @Nullable File success, List<Path> files) {
    if (staging != null
        && (success == null
            || files.stream()
                .anyMatch(it -> it.toFile().lastModified() > success.lastModified()))) {
      throw unfinished(staging);
    }
  }

  private static IsochronException unfinished(Path staging) {
    return refusal(
        staging,
        "shows that its job has not finished, and no _SUCCESS came after the last file; wait for the job, or run it again");
  }

  private List<Path> checked() {
    if (files.isEmpty()) {
      throw refusal(root, "has no files to load");
    }
    List<String> names = Partition.of(files.getFirst()).names();
    for (Path file : files) {
      if (!Partition.of(file).names().equals(names)) {
        throw refusal(
            file,
            "lies in other name=value folders than %s; load them apart"
                .formatted(files.getFirst()));
      }
    }
    return files;
  }

  private static boolean hasLog(Path folder) {
    return Stream.of("_delta_log", ".hoodie", "_spark_metadata")
        .anyMatch(log -> Files.exists(folder.resolve(log)));
  }

  private static boolean isIceberg(Path folder) {
    return names(folder.resolve("metadata")).anyMatch(it -> it.contains(".metadata.json"));
  }

  /** Such a table keeps files whose rows it has deleted or replaced, or never committed. */
  private static IsochronException ofTable(Path path) {
    return refusal(
        path,
        "belongs to a table of Delta Lake, Iceberg, Hudi or a Spark stream, whose files are not its rows; read the table, and write it as plain Parquet outside its folder");
  }

  /** None if it is no folder, or one that this user may only pass through. */
  private static Stream<String> names(Path folder) {
    return Stream.ofNullable(folder.toFile().list()).flatMap(Arrays::stream);
  }

  private static List<Path> entries(Path folder) {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .sorted(Comparator.comparing(it -> it.toString().codePoints().toArray(), Arrays::compare))
          .toList();
    } catch (IOException e) {
      throw TextFiles.failure("list", folder, e);
    }
  }

  private static IsochronException refusal(Path path, String problem) {
    return SqlState.BAD_COPY_FORMAT.error(path + " " + problem);
  }
}
