package io.isochron.cli;

import io.isochron.core.error.SqlState;
import io.isochron.feeds.ingest.Ingest;
import io.isochron.feeds.ingest.Ingester;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Stays running, and applies each record of a Kafka topic exactly once.")
final class IngestCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TABLE")
  String table = "";

  @Option(
      names = "--from",
      required = true,
      paramLabel = "kafka://host:port/topic",
      description = "The first run begins with its oldest records.")
  String url = "";

  @Mixin KafkaOptions kafka = new KafkaOptions();

  @Option(
      names = "--format",
      paramLabel = "json|csv|debezium",
      description = "The default is json.")
  Ingest.Format format = Ingest.Format.JSON;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "NAME",
      description =
          "A CSV record's columns, which may include sys_op. The default is all the table's.")
  List<String> columns = new ArrayList<>();

  @Option(names = "--ignore-unknown", description = "Leaves out fields that have no column.")
  boolean ignoresUnknown;

  @Option(
      names = "--decimals",
      paramLabel = "base64|text",
      description = "How Debezium writes decimals, for records with no schema.")
  Ingest.@Nullable DecimalSpelling decimals;

  @Option(
      names = "--bytes",
      paramLabel = "base64|hex",
      description = "How Debezium writes bytes, where no schema says.")
  Ingest.@Nullable ByteSpelling bytes;

  @Option(
      names = "--sends-nulls",
      description = "Says that Debezium's converter has replace.null.with.default=false.")
  boolean sendsNulls;

  @Option(
      names = "--flat-arrays",
      description = "Says that no array at Debezium's source has several dimensions.")
  boolean hasFlatArrays;

  @Option(
      names = "--immediate-keys",
      description = "Says that the primary key at Debezium's source is not deferrable.")
  boolean hasImmediateKeys;

  @Option(
      names = "--plain-identity",
      description = "Says that REPLICA IDENTITY at Debezium's source is DEFAULT or FULL.")
  boolean hasPlainIdentity;

  @Option(
      names = "--interval",
      paramLabel = "TIME",
      description = "How long a record waits for others to share its delta. The default is 500ms.")
  String interval = "500ms";

  @Option(
      names = "--max-records",
      paramLabel = "N",
      description = "The most records in one delta. The default is 500000.")
  int mostRecords = 500_000;

  @Option(
      names = "--skip",
      paramLabel = "PARTITION:OFFSET[-LAST]",
      description = "Passes over a bad record, or over ones that Kafka has deleted.")
  List<String> skips = new ArrayList<>();

  @Option(names = "--once", description = "Ends once it has applied what the topic holds.")
  boolean once;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws SQLException {
    if (mostRecords < 1) {
      throw SqlState.INVALID_PARAMETER.error("--max-records takes a number from 1 up");
    }
    if (!columns.isEmpty() && format != Ingest.Format.CSV) {
      throw SqlState.INVALID_PARAMETER.error("--columns is for --format csv");
    }
    Ingest ingest =
        new Ingest(
            table,
            kafka.topic(url),
            format,
            columns,
            ignoresUnknown,
            new Ingest.Connector(
                decimals, bytes, sendsNulls, hasFlatArrays, hasImmediateKeys, hasPlainIdentity),
            TimeSpan.parse(interval),
            mostRecords,
            skips.stream().map(Ingest.Skip::parse).toList(),
            once);
    new Ingester(ingest, target.settings(), System.out::println, Main::tell).run();
    return 0;
  }
}
