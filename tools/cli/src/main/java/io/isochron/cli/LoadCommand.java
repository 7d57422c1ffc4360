package io.isochron.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.ConnectionSettings;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Cores;
import io.isochron.loader.input.Dialect;
import io.isochron.loader.load.Check;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import io.isochron.loader.watch.Watcher;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * {@code isochron load}. It alone reads its own arguments: its start-up is part of every write's
 * time, and picocli, whose classes are too old for the JVM's class archive, would nearly double it.
 */
final class LoadCommand {
  static final String NAME = "load";
  static final String PURPOSE = "Loads CSV (plain, gzip or zstd) or Parquet files, as one write.";

  private static final String HELP =
      """
      Usage: isochron load TABLE FILE... [OPTION]...
             isochron load TABLE --watch FOLDER [OPTION]...
             isochron load --tables FOLDER [OPTION]...
      %s
        FILE...            For one key in two files, the later wins. - is standard input.
                           A folder stands for its files, and one named name=value for a column.
        --dir DIR          The cluster's folder. Without it, the PG variables count.
        --config FILE      Its cluster.yaml, in place of --dir.
        --watch FOLDER     Stays running. Each file, or folder of files, that is renamed into FOLDER
                           becomes one delta, in the order of their names and exactly once, and
                           moves to _loaded. A bad one moves to _failed, and later ones wait.
                           What no loader saw renamed in waits for an empty file NAME.done, unless
                           it is a Parquet file.
        --assume-whole     With --watch: nothing is ever written in place, so no file need wait.
        --tables FOLDER    Loads several tables as one delta. FOLDER has a folder for each,
                           named as the table.
        --check FILE.sql   Saves only if each query in the file finds no row. The queries see
                           the tables as they would be. May be given more than once.
        --dry-run          Does everything but save.
        --label L          A label commits at most once. The default is a new one.
        --wait TIME        How long to retry while the table is busy, such as 30s.
        --replace          Makes the table equal to the files, storing only the differences.
        --delta-size SIZE  Saves each SIZE of whole files, such as 20GB, as a delta of its own,
                           labelled L/1, L/2 and so on. A second run resumes.
        --streams N        How many connections send at once.
        --pack WHEN        always, never or auto: whether rows are parsed here and sent packed.
                           The default is to do so where it is faster, as behind a slow link.

      A file is refused, with the option to use, where it can be read in two ways:
        --no-header        The columns are the table's, unless --columns names them.
        --columns A,-,C    The file's columns, whatever its header says. - leaves one out.
        --skip N           Passes over the first N lines.
        --delimiter C      One character, or tab. The default is , ; tab or |, as fits.
        --quotes HOW       doubled for "" in a quoted cell, backslash for \\", or none.
        --encoding NAME    Such as windows-1252 or utf-16. The default is utf-8.
        --decimal MARK     point for 1,234.5, or comma for 1.234,5.
        --date-order O     dmy, mdy or ymd.
        --time-zone ZONE   Of a TIMESTAMPTZ that names none. The default is UTC.
        --null WORD        Stands for NULL, as an empty cell does.
        --empty AS         null or text: what "" is in a column of text.
        --trim, --no-trim  Whether blanks around unquoted text are dropped.
        --ignore-folders A,B  Folders named A=value or B=value stand for no column.
        --as-written       Loads what looks like a total, a second header or a rounded number,
                           and reads a doubtful local time as PostgreSQL does.

      Exits with 0 if saved, and then the last line is `delta N`; with 1 if nothing
      was saved; with 3 if the outcome is still unknown.
      """
          .formatted(PURPOSE);

  private final ArrayDeque<String> arguments;
  private final List<String> operands = new ArrayList<>();
  private final Target target = new Target();
  private @Nullable Path watched;
  private boolean assumesWhole;
  private @Nullable Path tables;
  private final List<Path> checkFiles = new ArrayList<>();
  private boolean isDryRun;
  private @Nullable String label;
  private int streams;
  private Load.Packing packing = Load.Packing.AUTO;
  private boolean replace;
  private long deltaBytes;
  private boolean header = true;
  private List<String> columns = List.of();
  private int skip;
  private Charset encoding = UTF_8;
  private @Nullable Character delimiter;
  private @Nullable Boolean trim;
  private @Nullable String nullText;
  private @Nullable Boolean emptyIsNull;
  private Dialect.@Nullable DecimalMark decimal;
  private Dialect.@Nullable DateOrder dateOrder;
  private ZoneId zone = ZoneOffset.UTC;
  private Duration patience = Duration.ZERO;
  private boolean asWritten;
  private Dialect.@Nullable Quotes quotes;
  private List<String> ignoredFolders = List.of();
  private boolean help;

  LoadCommand(List<String> given) {
    arguments = new ArrayDeque<>(given);
    while (!arguments.isEmpty()) {
      String argument = arguments.remove();
      if (argument.equals("--")) {
        operands.addAll(arguments);
        arguments.clear();
      } else if (argument.startsWith("-") && argument.length() > 1) {
        option(argument.split("=", 2));
      } else {
        operands.add(argument);
      }
    }
  }

  private void option(String[] parts) {
    switch (String.join("=", parts)) {
      case "--no-header" -> header = false;
      case "--replace" -> replace = true;
      case "--dry-run" -> isDryRun = true;
      case "--assume-whole" -> assumesWhole = true;
      case "--as-written" -> asWritten = true;
      case "--trim" -> trim = true;
      case "--no-trim" -> trim = false;
      case "-h", "--help" -> help = true;
      default -> optionWithValue(parts);
    }
  }

  private void optionWithValue(String[] parts) {
    switch (parts[0]) {
      case "--dir" -> target.folder = Path.of(value(parts));
      case "--config" -> target.config = Path.of(value(parts));
      case "--watch" -> watched = Path.of(value(parts));
      case "--tables" -> tables = Path.of(value(parts));
      case "--check" -> checkFiles.add(Path.of(value(parts)));
      case "--label" -> label = value(parts);
      case "--wait" -> patience = TimeSpan.parse(value(parts));
      case "--streams" ->
          streams = Integer.parseInt(value(parts, "[1-9][0-9]{0,2}", "a number up to 999"));
      case "--pack" ->
          packing =
              Load.Packing.valueOf(
                  value(parts, "auto|always|never", "auto, always or never")
                      .toUpperCase(Locale.ROOT));
      case "--delta-size" ->
          deltaBytes =
              bytes(value(parts, "[1-9][0-9]{0,5}[kMGT]B", "a size such as 500MB or 20GB"));
      case "--columns" -> columns = List.of(value(parts).split(",", -1));
      case "--skip" -> skip = Integer.parseInt(value(parts, "[0-9]{1,9}", "a number"));
      case "--delimiter" ->
          delimiter =
              value(parts, "tab|\\\\t|[\\t -~&&[^\"]]", "one character, or tab")
                  .replaceFirst("tab|\\\\t", "\t")
                  .charAt(0);
      case "--encoding" -> encoding = encoding(value(parts));
      case "--decimal" ->
          decimal =
              Dialect.DecimalMark.valueOf(
                  value(parts, "point|comma", "point or comma").toUpperCase(Locale.ROOT));
      case "--date-order" ->
          dateOrder =
              Dialect.DateOrder.valueOf(
                  value(parts, "(?i)dmy|mdy|ymd", "dmy, mdy or ymd").toUpperCase(Locale.ROOT));
      case "--time-zone" ->
          zone = zone(value(parts, "UTC|\\w+/[-+\\w/]+", "a name such as Europe/Oslo"));
      case "--quotes" ->
          quotes =
              Dialect.Quotes.valueOf(
                  value(parts, "doubled|backslash|none", "doubled, backslash or none")
                      .toUpperCase(Locale.ROOT));
      case "--ignore-folders" -> ignoredFolders = List.of(value(parts).split(",", -1));
      case "--null" -> nullText = value(parts);
      case "--empty" -> emptyIsNull = value(parts, "null|text", "null or text").equals("null");
      default -> throw misuse(String.join("=", parts) + " is not an option");
    }
  }

  private String value(String[] option) {
    String value = option.length == 2 ? option[1] : arguments.poll();
    if (value == null || value.isEmpty()) {
      throw misuse(option[0] + " needs a value");
    }
    return value;
  }

  private String value(String[] option, String pattern, String wanted) {
    String value = value(option);
    if (!value.matches(pattern)) {
      throw misuse(option[0] + " takes " + wanted + ", not " + value);
    }
    return value;
  }

  private static long bytes(String size) {
    int unit = size.length() - 2;
    return Long.parseLong(size.substring(0, unit))
        * Math.powExact(1000L, 1 + "kMGT".indexOf(size.charAt(unit)));
  }

  private static Charset encoding(String name) {
    try {
      return Charset.forName(name);
    } catch (IllegalArgumentException e) {
      throw misuse("the encoding " + name + " is unknown");
    }
  }

  private static ZoneId zone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw misuse("the time zone " + name + " is unknown");
    }
  }

  private static IsochronException misuse(String problem) {
    return SqlState.INVALID_PARAMETER.error(problem + "; see `isochron load --help`");
  }

  Load load() {
    if (tables != null && (!operands.isEmpty() || watched != null || !columns.isEmpty())) {
      throw misuse(
          "--tables takes its tables and files from its folder, and goes with neither --watch nor --columns");
    }
    if (watched != null
        && (operands.size() != 1 || operands.getFirst().isEmpty() || deltaBytes > 0)) {
      throw misuse("--watch takes a table, and neither files nor --delta-size");
    }
    if (watched != null && isDryRun) {
      throw misuse("--dry-run cannot go with --watch");
    }
    if (watched == null && assumesWhole) {
      throw misuse("--assume-whole goes with --watch");
    }
    if (watched == null
        && tables == null
        && (operands.size() < 2 || operands.getFirst().isEmpty())) {
      throw misuse("name a table and at least one file");
    }
    List<Check> checks = new ArrayList<>();
    for (Path file : checkFiles) {
      checks.addAll(Check.read(file));
    }
    return new Load(
        tables != null ? Load.TABLES : operands.getFirst(),
        tables != null ? List.of(tables) : operands.stream().skip(1).map(Path::of).toList(),
        new Dialect(
            header,
            columns,
            skip,
            encoding,
            delimiter,
            trim,
            nullText,
            emptyIsNull,
            decimal,
            dateOrder,
            zone,
            asWritten,
            quotes,
            ignoredFolders),
        label,
        patience,
        streams,
        replace,
        deltaBytes,
        packing,
        checks,
        isDryRun);
  }

  void run() throws SQLException {
    if (help) {
      System.out.print(HELP);
      return;
    }
    Load load = load();
    ConnectionSettings settings = target.settings();
    String spared = settings.variables().getOrDefault(ConnectionSettings.SPARED_CORES, "");
    if (!spared.isEmpty()) {
      // The first system call is slow to link, and the load need not wait for it.
      Thread.ofPlatform().daemon().start(() -> Cores.keepOff(spared));
    }
    if (watched != null) {
      new Watcher(target::settings, watched, load, assumesWhole, System.out::println, Main::tell)
          .run();
    } else {
      long delta = Loader.load(settings, load, Main::tell);
      System.out.println(isDryRun ? "dry run: nothing was saved" : "delta " + delta);
    }
  }
}
