package io.isochron.bench;

import picocli.CommandLine.Option;

/** The part of the command line for the long runs of history. */
final class HistoryOptions {
  @Option(names = "--by-policy", description = "Has hot_history make the move of --history.")
  boolean byPolicy;

  @Option(names = "--scrub", description = "Times instead the scrub, in a folder and in a bucket.")
  boolean scrub;

  @Option(
      names = "--day",
      description = "Times instead a day's deltas in a row, with both history policies.")
  boolean day;

  @Option(names = "--day-deltas", paramLabel = "N", description = "How many, with --day.")
  int dayDeltas = 720;

  @Option(
      names = "--years",
      description = "Times instead old reads and a restart after years of small deltas.")
  boolean years;

  @Option(names = "--weeks", paramLabel = "N", description = "How many, with --years.")
  int weeks = 365;

  @Option(
      names = "--week-deltas",
      paramLabel = "N",
      description = "A week's deltas. Twenty change every row, and the others one.")
  int weekDeltas = 5040;
}
